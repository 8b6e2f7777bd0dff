"""Hashes that identify cells by their exact values, and sets of cells by their names."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, map_blocks
from fedmatch.datasets.preparation.scan import hash_rows
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.cell_names import hash_names

MIN_VALUE_COUNT = 5
"""Cells of unrelated donors are often equal if they have fewer nonzero values."""


class CellHashes(NamedTuple):
    hashes: Array
    """uint64[row], as in `PreparedDataset.cell_hashes`; 0 for an empty cell."""
    is_informative: Array
    """Whether each row has `MIN_VALUE_COUNT` nonzero values."""


def hash_cells(source: CellSource, feature_names: Sequence[str], workers: Workers) -> CellHashes:
    """Return the hashes that the cells would have with the columns `feature_names`, of which absent ones are zero."""
    positions = {name: index for index, name in enumerate(feature_names)}
    indices = np.array([positions.get(name, -1) for name in source.feature_names], np.int32)
    result = CellHashes(np.empty(source.cell_count, np.uint64), np.empty(source.cell_count, bool))

    def hash_block(rows: slice, block: Block) -> None:
        features = indices[block.features]
        is_kept = features >= 0
        block = Block(compute_offsets(is_kept)[block.offsets], features[is_kept], block.values[is_kept])
        result.hashes[rows], result.is_informative[rows] = hash_rows(block), np.diff(block.offsets) >= MIN_VALUE_COUNT

    list(map_blocks(source, hash_block, workers, "Comparing"))
    return result


def sum_name_hashes(name_hashes: Array, donors: Array, donor_count: int) -> Array:
    """Return the sum for each donor. Donor -1 is skipped."""
    sums = np.zeros(donor_count + 1, np.uint64)
    np.add.at(sums, donors, name_hashes)
    return sums[:-1]


def format_names_digests(sums: Array) -> list[str]:
    return [f"{total:016x}" for total in sums.tolist()]


def compute_names_digests(name_blocks: Iterable[Any], donors: Array, donor_count: int) -> list[str]:
    """Return a digest of each donor's names, which does not depend on their order. Donor -1 is skipped.

    `name_blocks` are consecutive pyarrow arrays.
    """
    sums, start = np.zeros(donor_count, np.uint64), 0
    for names in name_blocks:
        sums += sum_name_hashes(hash_names(names), donors[start : start + len(names)], donor_count)
        start += len(names)
    return format_names_digests(sums)
