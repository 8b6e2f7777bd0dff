"""Hashes that identify cells by their exact values, and sets of cells by their names."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, get_block_ranges, read_block
from fedmatch.datasets.preparation.scan import encode_cell_names, hash_rows
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_kernel

MIN_VALUE_COUNT = 5
"""Cells of unrelated donors are often equal if they have fewer nonzero values."""
_NAME_BLOCK_SIZE = 2**20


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

    def hash_block(rows: slice) -> None:
        block = read_block(source, rows)
        features = indices[block.features]
        is_kept = features >= 0
        block = Block(compute_offsets(is_kept)[block.offsets], features[is_kept], block.values[is_kept])
        result.hashes[rows], result.is_informative[rows] = hash_rows(block), np.diff(block.offsets) >= MIN_VALUE_COUNT

    workers.run_items(hash_block, get_block_ranges(source), "Comparing")
    return result


@compile_kernel
def _add_name_hashes(offsets: Array, data: Array, donors: Array, sums: Array) -> None:
    """Add each name's FNV-1a hash, after the SplitMix64 finaliser, to the sum of its donor."""
    for row in range(len(donors)):
        state = np.uint64(0xCBF29CE484222325)
        for byte in data[offsets[row] : offsets[row + 1]]:
            state = (state ^ np.uint64(byte)) * np.uint64(0x100000001B3)
        state = (state ^ state >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ state >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
        if donors[row] >= 0:
            sums[donors[row]] += state ^ state >> np.uint64(31)


def compute_names_digests(cell_names: Any, donors: Array, donor_count: int) -> list[str]:
    """Return a digest of each donor's pyarrow `cell_names` that does not depend on their order. Donor -1 is skipped."""
    sums = np.zeros(donor_count, np.uint64)
    for start in range(0, len(donors), _NAME_BLOCK_SIZE):
        offsets, data = encode_cell_names(cell_names[start : start + _NAME_BLOCK_SIZE])
        _add_name_hashes(offsets, data.copy(), donors[start : start + _NAME_BLOCK_SIZE].astype(np.int32), sums)
    return [f"{total:016x}" for total in sums.tolist()]
