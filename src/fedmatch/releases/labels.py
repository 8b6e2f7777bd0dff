"""Label transfer: the label of each pair's meta-cell in one annotation column.

The array `labels` is int32[pair]: an index into `label_names`, or -1 if the label is suppressed.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array, decode_arrays, describe_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseRequest
from fedmatch.protocol.spec import Side
from fedmatch.releases.interfaces import (
    LabelField,
    Permissions,
    ReceivedRelease,
    ReceiverCells,
    ReleasedFields,
    ReleaseError,
    Sender,
    describe_refusal,
)
from fedmatch.releases.label_model import compute_label_probabilities

POLICY_KEYS: tuple[str, ...] = ("released_labels", "cell_columns")
IS_ORDERED = True
"""The newest column becomes `match_label`."""


class Request(msgspec.Struct, forbid_unknown_fields=True):
    sender: Side
    names: tuple[str]
    """The annotation column."""


def get_column(request: ReleaseRequest) -> str:
    return request.names[0]


def authorize_release(request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset) -> None:
    permissions.check_column(request.names[0])


def is_large(request: ReleaseRequest) -> bool:
    return False


def compute_release(
    request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, pair_metacells: Array
) -> ReleaseContent:
    column = sender.label_column(request.names[0])
    codes = column.metacell_codes[pair_metacells]
    is_released = (codes >= 0) & (codes < len(column.values))
    if not is_released.any():
        raise ReleaseError(describe_refusal(request.names[0]))
    labels = np.full(len(codes), -1, np.int32)
    released_codes, labels[is_released] = np.unique(codes[is_released], return_inverse=True)
    names = tuple(column.values[code] for code in released_codes)
    return ReleaseContent(encode_arrays({"labels": labels}), names, CONTENT_VERSION)


def is_valid_content(request: ReleaseRequest, content: ReleaseContent, pair_count: int) -> bool:
    arrays, names = decode_arrays(content.arrays), content.label_names
    return (
        describe_arrays(arrays) == {"labels": f"int32[{pair_count}]"}
        and len(set(names)) == len(names)
        and set(arrays["labels"].tolist()) - {-1} == set(range(len(names)))
    )


def _compute_agreement(codes: Array, cells: ReceiverCells) -> Array:
    """Return the share of each cell's label among the labelled cells of its meta-cell and that one's neighbours."""
    from scipy.sparse import csr_array  # A sender does not need it.

    metacell_count, is_labelled = len(cells.neighbors), codes >= 0
    metacells, agreement = cells.metacells[is_labelled], np.zeros(len(codes), np.float32)
    entries = np.ones(len(metacells), np.int32), (metacells, codes[is_labelled])
    counts = csr_array(entries, shape=(metacell_count, codes.max(initial=0) + 1))
    totals = sum((counts[column] for column in cells.neighbors.T), start=counts)
    if len(metacells):
        agreement[is_labelled] = totals[metacells, codes[is_labelled]] / totals.sum(axis=1)[metacells]
    return agreement


def _assign_labels(release: ReceivedRelease, cells: ReceiverCells) -> LabelField:
    """A cell takes its pair's label; other cells set only the score, as the content's version defines it."""
    content = release.read_content()
    arrays = decode_arrays(content.arrays)
    codes = np.append(arrays["labels"], np.int32(-1))[cells.pairs]
    if is_version_1 := "shares" in arrays:  # It also sent the label's share of the sender's pool, in percent.
        scores = np.append(arrays["shares"], np.uint8(0)).astype(np.float32)[cells.pairs] / 100 * cells.scores
    elif content.version < CONTENT_VERSION:
        scores = _compute_agreement(codes, cells) * cells.scores
    else:
        scores = np.sqrt(compute_label_probabilities(codes, cells) * cells.scores)
    return LabelField(content.label_names, codes, np.where(codes >= 0, scores, np.float32("nan")), is_version_1)


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
    fields.labels = {release.request.names[0]: _assign_labels(release, cells) for release in releases}
