"""The first pass over a source: validation, hashes and the sample.

Later steps take the cells in the order of their hashes, so no result depends on the order or the names of the rows.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import IO

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, map_blocks
from fedmatch.datasets.preparation.cells import DistinctCells, find_distinct_cells
from fedmatch.datasets.preparation.donors import RowDonors
from fedmatch.datasets.preparation.packing import PackedRows, encode_rows, pack_rows, unpack_rows
from fedmatch.datasets.preparation.sampling import EMPTY_HASH, SampledCells, Sampling
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import compile_kernel

_MAX_MODEL_CELLS = 150_000
_MAX_TRANSFORMED_VALUE = 1e12
"""No logarithm comes near it, and sums of its squares fit into a float32."""
_MAX_MODEL_ENTRIES = 48_000_000
_ENTRIES_PER_MODEL_BLOCK = 2**19


@dataclass(frozen=True)
class Sample:
    """The sample's rows are in the order of the source.

    Its cells are the distinct non-empty rows, ordered by their hashes.
    """

    source: SampledCells
    value_scale: ValueScale
    donor_names: tuple[str, ...]
    input_rows: Array
    """int32[row]: the row in the whole source."""
    row_hashes: Array
    """uint64[row]: a hash of the values, which is `EMPTY_HASH` if all are zero."""
    row_donors: Array
    model_rows: list[PackedRows]
    """The non-empty rows with the smallest hashes. The normalisation and the components are fitted on them."""
    model_hashes: Array

    @cached_property
    def distinct(self) -> DistinctCells:
        return find_distinct_cells(self.row_hashes, self.row_donors)

    @cached_property
    def row_cells(self) -> Array:
        """The cell of each row, or -1."""
        return self.distinct.get_indices()

    @cached_property
    def hashes(self) -> Array:
        return self.row_hashes[self.distinct.rows]

    @cached_property
    def donors(self) -> Array:
        return self.row_donors[self.distinct.rows]

    def select_model_cells(self, hashes: Array) -> list[Block]:
        """Return those of `model_rows` that have the ascending, distinct `hashes`, in that order."""
        model_hashes, rows = np.unique(self.model_hashes, return_index=True)
        rows = rows[hashes[np.minimum(np.searchsorted(hashes, model_hashes), len(hashes) - 1)] == model_hashes]
        ranks = np.full(len(self.model_hashes), len(rows))
        ranks[rows] = np.arange(len(rows))
        block = unpack_rows(self.model_rows, np.argsort(np.argsort(ranks, kind="stable")))
        block_indices = block.offsets[1 : len(rows) + 1] // _ENTRIES_PER_MODEL_BLOCK
        bounds = [0, *(np.flatnonzero(np.diff(block_indices)) + 1).tolist(), len(rows)]
        return [block.slice_rows(slice(*item)) for item in pairwise(bounds)]


@compile_kernel
def hash_rows(block: Block) -> Array:
    """Return each row's sum of the SplitMix64 finaliser over its pairs of feature and value."""
    hashes, bits = np.empty(len(block.offsets) - 1, np.uint64), block.values.view(np.uint32)
    for row in range(len(hashes)):
        features = block.features[block.offsets[row] : block.offsets[row + 1]]
        values, total = bits[block.offsets[row] : block.offsets[row + 1]], np.uint64(EMPTY_HASH)
        for entry in range(len(values)):
            state = np.uint64(features[entry]) << np.uint64(32) | np.uint64(values[entry])
            state = (state ^ state >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
            state = (state ^ state >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
            total += state ^ state >> np.uint64(31)
        hashes[row] = total
    return hashes


def _check_values(block: Block, first_row: int, source: CellSource, value_scale: ValueScale) -> None:
    if len(block.values) == 0:
        return
    minimum, maximum = block.values.min(), block.values.max()
    if not (np.isfinite(minimum) and np.isfinite(maximum)):
        entry, cause = np.argmin(np.isfinite(block.values)), "NaN or infinite values"
    elif value_scale == "counts" and minimum < 0:
        entry, cause = np.argmax(block.values < 0), "negative counts"
    elif value_scale in ("log", "scaled") and max(maximum, -minimum) > _MAX_TRANSFORMED_VALUE:
        entry, cause = np.argmax(np.abs(block.values)), f"values that are too large for the scale {value_scale}"
    else:
        return
    row = first_row + np.searchsorted(block.offsets, entry, side="right")
    raise InputError(
        f"the matrix contains {cause}: feature {source.feature_names[block.features[entry]]!r} "
        f"of cell {row} (counting from 1) is {block.values[entry]}"
    )


def _select_model_rows(block: Block, hashes: Array, rate: float) -> tuple[Block, Array]:
    rows = np.flatnonzero((hashes != EMPTY_HASH) & (hashes >> 32 < rate * 2**32))
    return block.take_rows(rows), hashes[rows]


def draw_sample(
    source: CellSource,
    value_scale: ValueScale,
    donors: RowDonors,
    sampling: Sampling,
    file: IO[bytes],
    workers: Workers,
) -> Sample:
    """Validate `source`, and copy the rows that `sampling` selects to the temporary `file`."""
    rate = min(1.0, _MAX_MODEL_CELLS / source.cell_count)

    def scan_block(rows: slice, block: Block) -> tuple[Array, Array, bytes, int, tuple[Block, Array]]:
        _check_values(block, rows.start, source, value_scale)
        hashes = hash_rows(block)
        is_sampled = sampling.select_cells(hashes, donors.indices[rows])
        packed = pack_rows(block, indices := np.flatnonzero(is_sampled))
        model_part = _select_model_rows(block, hashes * is_sampled, rate)
        return indices + rows.start, hashes[indices], encode_rows(packed), len(packed.codes), model_part

    cells, parts, model_parts, entry_count = SampledCells(source, file), [], [], 0
    for rows, hashes, data, size, model_part in map_blocks(source, scan_block, workers, "Reading"):
        cells.append_rows(data, len(rows), size)
        parts.append((rows.astype(np.int32), hashes))
        model_parts.append(_select_model_rows(*model_part, rate))  # `rate` may have fallen since the block was read.
        entry_count += len(model_parts[-1][0].values)
        while entry_count > _MAX_MODEL_ENTRIES:
            rate *= 0.8
            for index, item in enumerate(model_parts):
                model_parts[index] = _select_model_rows(*item, rate)
            entry_count = sum(len(block.values) for block, _ in model_parts)
    rows, hashes = map(np.concatenate, zip(*parts, strict=True))
    blocks, model_hashes = zip(*model_parts, strict=True)
    packed_blocks = workers.map_items(lambda block: pack_rows(block, np.arange(block.row_count)), blocks)
    model_cells = list(packed_blocks), np.concatenate(model_hashes)
    return Sample(cells, value_scale, donors.names, rows, hashes, donors.indices[rows], *model_cells)
