"""Tells a release that has been lost or superseded from one that never arrived.

A run's record lists the releases that each site has stored. The servers and the partner hold it too, so it outlasts the
loss of the whole site.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from fedmatch.protocol.records import Delivery, RunRecord
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.protocol.spec import PARTNER_SIDES, Side
from fedmatch.site.storage.releases import ReleaseHeader


def add_deliveries(record: RunRecord, headers: Iterable[ReleaseHeader]) -> RunRecord:
    """Return a record that lists the stored releases `headers` when it is merged into the ledger's."""
    deliveries = {
        Delivery(PARTNER_SIDES[header.request.sender], header.request.kind, header.request.digest, header.received_at)
        for header in headers
    }
    return replace(record, deliveries=tuple(sorted(deliveries)))


def get_last_received_at(record: RunRecord, request: ReleaseRequest) -> float:
    digest = request.digest
    return max((item.received_at for item in record.deliveries if item.digest == digest), default=0.0)


def is_superseded(record: RunRecord, header: ReleaseHeader) -> bool:
    """Return whether the site has received other content for the request since, as after restoring an old backup."""
    return header.received_at < get_last_received_at(record, header.request)


def describe_lost_releases(record: RunRecord, side: Side, headers: Iterable[ReleaseHeader]) -> str | None:
    """Return what the site of `side` has received and `headers` lack, or None if nothing is missing."""
    digests = {header.request.digest for header in headers if not is_superseded(record, header)}
    counts = Counter(item.kind for item in record.deliveries if item.receiver == side and item.digest not in digests)
    if not counts:
        return None
    lost = " and ".join(f"{count} release(s) of {kind}" for kind, count in counts.items())
    return f"both copies of {lost} that run {record.run_id} delivered to this site are lost or corrupt, or outdated"
