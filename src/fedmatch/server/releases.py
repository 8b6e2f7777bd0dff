"""Relays a release from one site of a run to the other. The server sees only its ciphertext."""

from fedmatch.errors import UnavailableError
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import RunRecord, Signed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.server.sites import SiteRegistry


async def relay_release(sites: SiteRegistry, record: RunRecord, signed_release: Signed) -> api.ReleaseStatus:
    """Pass the receiver's key to the sender and, if the release is ready, deliver it. The sites verify everything."""
    sender = record.request.get_site(decode_release_request(signed_release).sender)
    receiver = record.request.get_partner(sender)
    for site in (sender, receiver):
        if sites.get_status(site) is None:
            raise UnavailableError(f"site {site} is not connected to this server")
        sites.check_version(site)
    sender_connection, receiver_connection = sites.links[sender].connection, sites.links[receiver].connection
    site, reply = receiver, await receiver_connection.call(messages.GetReleaseKey(signed_release))
    if isinstance(reply, messages.ReleaseKey):
        site, reply = sender, await sender_connection.call(messages.ComputeRelease(signed_release, reply.signed_key))
        if isinstance(reply, messages.Release):
            release = messages.Release(signed_release, reply.ciphertext, reply.signature)
            site, reply = receiver, await receiver_connection.call(release)
    match reply:
        case messages.ReleaseStored() if site == receiver:
            return api.ReleaseStatus("delivered", sender, receiver, 1.0)
        case messages.ReleasePending():
            return api.ReleaseStatus("pending", sender, receiver, reply.progress)
        case messages.Rejected(kind="busy"):
            return api.ReleaseStatus("pending", sender, receiver, 0.0)
        case messages.Rejected(kind="refused" | "failed" as kind):
            return api.ReleaseStatus(kind, sender, receiver, 0.0, f"site {site}: {reply.reason}")
    reason = reply.reason if isinstance(reply, messages.Rejected) else f"unexpected reply {type(reply).__name__}"
    raise UnavailableError(f"site {site}: {reason}")
