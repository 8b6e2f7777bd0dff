"""What two sites tell each other of their lineages before the first summary."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK, encode_lineages
from fedmatch.lineages.stored import DatasetLineages
from fedmatch.method.parameters import METHOD
from fedmatch.method.wire import get_indices


class LineageHeader(NamedTuple):
    """The fields of `DatasetLineages` that may leave a site, with masks for the lists."""

    shared: int
    possible: int
    is_declared: int
    is_callable: int
    untestable: int
    """The part of `shared` for which the dataset has no features."""
    unconfirmed: int
    omitted: int
    local: int


def create_header(lineages: DatasetLineages) -> LineageHeader:
    masks = encode_lineages(lineages.shared), encode_lineages(lineages.possible)
    untestable = masks[0] & ~encode_lineages(lineages.testable)
    doubts = untestable, untestable | encode_lineages(lineages.unconfirmed), encode_lineages(lineages.omitted)
    return LineageHeader(*masks, lineages.is_declared, lineages.is_callable, *doubts, encode_lineages(lineages.local))


def encode_header(header: LineageHeader) -> Arrays:
    return {"lineage_header": np.array(header, np.uint16)}


def decode_header(arrays: Arrays) -> LineageHeader:
    return LineageHeader(*get_masks(arrays, "lineage_header", len(LineageHeader._fields)).tolist())


def has_too_few_metacells(lineage_counts: Array) -> bool:
    """`lineage_counts` begins with a row for the shared meta-cells, and one for those that the partner cannot match."""
    total, unshared_count = lineage_counts[:2].sum(axis=1)
    return bool(total - unshared_count < min(METHOD.min_metacell_count, total))


def get_masks(arrays: Arrays, name: str, length: int) -> Array:
    """Return the received lineage masks `name`."""
    return get_indices(arrays, name, FULL_MASK + 1, length, np.uint16)
