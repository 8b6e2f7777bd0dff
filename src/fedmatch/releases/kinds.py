"""The kinds of release. A new kind is a module that implements `Kind`, a name in `ReleaseKind` and a row here."""

from collections.abc import Sequence

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseKind, ReleaseRequest
from fedmatch.releases import genes, labels
from fedmatch.releases.interfaces import Kind, ReceivedRelease, ReceiverCells, ReleasedFields

KINDS: dict[ReleaseKind, Kind] = {"labels": labels, "genes": genes}


def validate_content(request: ReleaseRequest, content: ReleaseContent, record: RunRecord) -> None:
    """Raise `RejectionError` unless `content` has exactly the form of the requested release."""
    pair_count = record.commits[-1].report.pair_count
    if content.version != CONTENT_VERSION or not KINDS[request.kind].is_valid_content(request, content, pair_count):
        raise RejectionError("failed", f"the release does not hold {request.kind} for the run's {pair_count} pairs")


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells) -> ReleasedFields:
    """Return the fields of `releases`, which are ordered newest first."""
    fields = ReleasedFields()
    for name, kind in KINDS.items():
        kind.apply_releases([release for release in releases if release.request.kind == name], cells, fields)
    return fields
