"""Tells a release that has been lost from one that never arrived.

A run's record lists the releases that each site has stored. The servers and the partner hold it too, so it outlasts the
loss of the whole site.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from fedmatch.protocol.records import Delivery, RunRecord
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import PARTNER_SIDES, Side


def add_deliveries(record: RunRecord, requests: Iterable[ReleaseRequest]) -> RunRecord:
    """Return a record that lists the stored `requests` when it is merged into the ledger's."""
    deliveries = {Delivery(PARTNER_SIDES[request.sender], request.kind, request.digest) for request in requests}
    return replace(record, deliveries=tuple(sorted(deliveries)))


def describe_lost_releases(record: RunRecord, side: Side, stored_requests: Iterable[ReleaseRequest]) -> str | None:
    """Return what the site of `side` has received and no longer holds, or None if nothing is missing."""
    digests = {request.digest for request in stored_requests}
    counts = Counter(item.kind for item in record.deliveries if item.receiver == side and item.digest not in digests)
    if not counts:
        return None
    lost = " and ".join(f"{count} release(s) of {kind}" for kind, count in counts.items())
    return f"both copies of {lost} that run {record.run_id} delivered to this site are lost or corrupt"
