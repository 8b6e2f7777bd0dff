"""The kinds of release. A new kind is a module that implements `Kind`, and a row here.

Delivery, encryption, the egress check, the audit entry, the dry run, storage and erasure read only this registry. The
kind's policy key is also a field of the policy file's format. tests/releases/test_kinds.py checks every row.
"""

from collections.abc import Sequence
from typing import get_args, get_type_hints

import msgspec

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseKind, ReleaseRequest
from fedmatch.releases import gene_profiles, genes, labels, marker_profiles
from fedmatch.releases.interfaces import Kind, ReceivedRelease, ReceiverCells, ReleasedFields
from fedmatch.releases.selection import NO_SELECTION, FeatureSelection

KINDS: dict[ReleaseKind, Kind] = {
    "labels": labels,
    "genes": genes,
    "gene_profiles": gene_profiles,
    "marker_profiles": marker_profiles,
}
_COMMON_FIELDS = "type", "run_id", "version", "kind", "annotation_digest"


def validate_request(request: ReleaseRequest) -> None:
    """Raise `RejectionError` unless the kind of `request` is known and accepts its fields."""
    if request.kind not in KINDS:
        raise RejectionError("failed", f"{request.kind} is no kind of release; this site knows {', '.join(KINDS)}")
    fields = {name: value for name, value in msgspec.to_builtins(request).items() if name not in _COMMON_FIELDS}
    if request.sender not in get_args(get_type_hints(KINDS[request.kind].Request)["sender"]):
        raise RejectionError("failed", f"the {request.sender} site of a run sends no {request.kind}")
    try:
        msgspec.convert(fields, KINDS[request.kind].Request)
    except msgspec.ValidationError as error:
        raise RejectionError("failed", f"invalid request for {request.kind}: {error}") from error


def validate_content(request: ReleaseRequest, content: ReleaseContent, record: RunRecord) -> None:
    """Raise `RejectionError` unless `content` has exactly the form of the requested release."""
    pair_count = record.commits[-1].report.pair_count
    if content.version != CONTENT_VERSION or not KINDS[request.kind].is_valid_content(request, content, pair_count):
        raise RejectionError("failed", f"the release does not hold {request.kind} for the run's {pair_count} pairs")


def apply_releases(
    releases: Sequence[ReceivedRelease], cells: ReceiverCells, selection: FeatureSelection = NO_SELECTION
) -> ReleasedFields:
    """Return the fields of `releases`, which are ordered newest first."""
    fields = ReleasedFields(selection)
    for name, kind in KINDS.items():
        kind.apply_releases([release for release in releases if release.request.kind == name], cells, fields)
    return fields
