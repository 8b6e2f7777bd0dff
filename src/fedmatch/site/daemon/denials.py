"""Audits the requests that the site has refused, so that its steward learns what the policy lacks."""

import logging
from contextlib import suppress
from typing import Any

import msgspec

from fedmatch.errors import FedmatchError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.governance.audit import DENIAL_KIND, AuditEntry
from fedmatch.site.governance.message_rules import is_column_refusal
from fedmatch.site.state.log_segments import AuditLineEntry
from fedmatch.site.storage.segments import encode_line

_LOGGER = logging.getLogger(__name__)
_MAX_REMEMBERED_COUNT = 10_000


def _describe_request(message: messages.ServerToSite) -> tuple[str | None, dict[str, str]]:
    """Return the run id, and what else identifies the request."""
    with suppress(msgspec.DecodeError):
        match message:
            case messages.Open() | messages.Merge() | messages.Finish():
                return message.record.run_id, {"request": "run"}
            case messages.Step() | messages.Accept():
                return message.position.run_id, {"request": "run"}
            case messages.GetReleaseKey() | messages.ComputeRelease() | messages.Release():
                release = decode_release_request(message.signed_release)
                return release.run_id, {"request": release.kind}
            case messages.ComputeAtlasSummary():
                return None, {"request": "alignment", "atlas": message.key}
            case messages.ComputePopulations():
                table = msgspec.msgpack.decode(message.signed_request.body, type=PopulationRequest)
                return None, {"request": table.table, "atlas": table.key}
    return None, {"request": type(message).__name__}


def _is_repeated_automatically(message: messages.ServerToSite) -> bool:
    """Only an atlas signs a release before the run's version is known. Any other is a request of the researcher."""
    with suppress(msgspec.DecodeError):
        if isinstance(message, messages.GetReleaseKey | messages.ComputeRelease | messages.Release):
            return decode_release_request(message.signed_release).version is None
    return True


class DenialAuditor:
    """Paused runs and atlases retry by themselves, so a process audits each of their refusals once."""

    def __init__(self, host: SiteHost) -> None:
        self._host = host
        self._audited_digests: dict[str, None] = {}

    async def audit_reply(self, message: messages.ServerToSite, reply: object, server: str) -> None:
        """Nothing of a dataset leaves with `reply`, so it is sent even if its entry cannot be written."""
        rejection = reply.rejection if isinstance(reply, messages.Opened) else reply
        if not isinstance(rejection, messages.Rejected) or rejection.kind != "refused":
            return
        run_id, content = _describe_request(message)
        content["reason"] = rejection.reason
        digest = compute_digest(msgspec.json.encode([run_id, content]))
        if digest in self._audited_digests or is_column_refusal(rejection):  # The egress audits those.
            return
        if _is_repeated_automatically(message):
            self._audited_digests[digest] = None
        if len(self._audited_digests) > _MAX_REMEMBERED_COUNT:
            del self._audited_digests[next(iter(self._audited_digests))]
        try:
            record = getattr(message, "record", None)
            if record is None and run_id is not None:
                record = await self._host.state.call_disk(self._host.ledger.read_record, run_id)
            await self._write_entry(record, content, server=server, run_id=run_id, digest=digest)
        except (OSError, FedmatchError) as error:
            self._audited_digests.pop(digest, None)
            _LOGGER.error("cannot audit a refused request: %s", error)

    async def _write_entry(self, record: RunRecord | None, content: dict[str, str], **fields: Any) -> None:
        if record is not None:
            content["partner"] = record.request.get_partner(self._host.site)
            fields["researcher"] = record.request.researcher
        entry = AuditEntry(kind=DENIAL_KIND, recipient="researchers", content=content, byte_count=0, **fields)
        with self._host.state.open_transaction() as transaction:
            transaction.stage_entry(AuditLineEntry(entry.run_id or "", encode_line(entry)))
            await transaction.commit()
