"""Label transfer: the label of each pair's meta-cell in one annotation column.

The array `labels` is int32[pair]: an index into `label_names`, or -1 if the label is suppressed.
"""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, describe_arrays, encode_arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.protocol.releases import CONTENT_VERSION, ReleaseContent, ReleaseRequest, RequestedName
from fedmatch.protocol.spec import Side
from fedmatch.releases.interfaces import (
    CellChunk,
    LabelField,
    Permissions,
    ReceivedRelease,
    ReceiverCells,
    ReleasedFields,
    ReleaseError,
    Sender,
    describe_refusal,
)
from fedmatch.releases.label_model import compute_probabilities, fit_label_model

POLICY_KEYS: tuple[str, ...] = ("released_labels", "cell_columns")
IS_ORDERED = True
_MIN_MODEL_VERSION = 4
"""The first content version whose scores come from `label_model`."""
"""The newest column becomes `match_label`."""


class Request(msgspec.Struct, forbid_unknown_fields=True):
    sender: Side
    names: tuple[RequestedName]
    """The annotation column."""


def get_column(request: ReleaseRequest) -> str:
    return request.names[0]


def authorize_release(request: ReleaseRequest, permissions: Permissions, dataset: PreparedDataset) -> ReleaseRequest:
    permissions.check_column(request.names[0])
    return request


def is_large(request: ReleaseRequest) -> bool:
    return False


def compute_release(
    request: ReleaseRequest, sender: Sender, dataset: PreparedDataset, result: Arrays
) -> ReleaseContent:
    column = sender.label_column(request.names[0])
    codes = column.metacell_codes[result["pair_metacells"]]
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
        and not content.feature_names
        and set(arrays["labels"].tolist()) - {-1} == set(range(len(names)))
    )


_Scorer = Callable[[CellChunk, Array], Array]
"""Maps cells and their codes to a float32 for each, which is arbitrary for the code -1."""


def _fit_agreement(pair_codes: Array, cells: ReceiverCells) -> _Scorer:
    """Score the share of a cell's label among the labelled cells of its meta-cell and that one's neighbours."""
    from scipy.sparse import csr_array  # A sender does not need it.

    counts = csr_array((len(cells.neighbors), pair_codes.max() + 2), dtype=np.int32)
    for chunk in cells.iterate_chunks():
        is_labelled = (codes := pair_codes[chunk.pairs]) >= 0
        entries = np.ones(np.count_nonzero(is_labelled), np.int32), (chunk.metacells[is_labelled], codes[is_labelled])
        counts += csr_array(entries, shape=counts.shape)
    totals = sum((counts[column] for column in cells.neighbors.T), start=counts)
    sums = np.maximum(totals.sum(axis=1), 1)

    def compute_agreement(chunk: CellChunk, codes: Array) -> Array:
        shares = totals[chunk.metacells, codes] / sums[chunk.metacells] if len(codes) else codes
        return shares.astype(np.float32) * chunk.scores

    return compute_agreement


def _create_scorer(version: int, arrays: Arrays, pair_codes: Array, cells: ReceiverCells) -> _Scorer:
    if "shares" in arrays:  # Version 1 also sent the label's share of the sender's pool, in percent.
        shares = np.append(arrays["shares"], np.uint8(0)).astype(np.float32)
        return lambda chunk, _: shares[chunk.pairs] / 100 * chunk.scores
    if version < _MIN_MODEL_VERSION:
        return _fit_agreement(pair_codes, cells)
    coefficients = fit_label_model(pair_codes, cells)
    return lambda chunk, codes: np.sqrt(compute_probabilities(coefficients, chunk.embedding, codes) * chunk.scores)


def _assign_labels(release: ReceivedRelease, cells: ReceiverCells) -> LabelField:
    """A cell takes its pair's label; other cells set only the score, as the content's version defines it."""
    content = release.read_content()
    arrays = decode_arrays(content.arrays)
    pair_codes = np.append(arrays["labels"], np.int32(-1))
    score_cells = _create_scorer(content.version, arrays, pair_codes, cells)

    def read_codes(chunk: CellChunk) -> Array:
        return pair_codes.take(chunk.pairs)

    def compute_scores(chunk: CellChunk) -> Array:
        codes = read_codes(chunk)
        return np.where(codes >= 0, score_cells(chunk, codes), np.float32("nan"))

    return LabelField(content.label_names, read_codes, compute_scores, "shares" in arrays)


def apply_releases(releases: Sequence[ReceivedRelease], cells: ReceiverCells, fields: ReleasedFields) -> None:
    fields.labels = {release.request.names[0]: _assign_labels(release, cells) for release in releases}
