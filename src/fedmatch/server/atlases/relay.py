"""Relays a release that its receiver requests in the researcher's name."""

import msgspec

from fedmatch.errors import FedmatchError, NotFoundError
from fedmatch.protocol.messages import RelayRelease, ReleaseRelayed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.server.runs import RunTable
from fedmatch.server.writes import RunWriter


async def relay_for_site(runs: RunTable, writer: RunWriter, site: str, message: RelayRelease) -> ReleaseRelayed:
    """Both sites verify the researcher's signature, as they do for a client's request."""
    try:
        request = decode_release_request(message.signed_release)
        record = await runs.read_record(request.run_id)
        if record is None or record.request.get_partner(record.request.get_site(request.sender)) != site:
            raise NotFoundError(f"site {site} receives no release of run {request.run_id}")
        status = await writer.request_release(record.request.researcher, message.signed_release)
    except (FedmatchError, msgspec.DecodeError) as error:
        return ReleaseRelayed("unavailable", str(error))
    return ReleaseRelayed(status.state, status.reason)
