"""The sample from which the meta-cells are built. See journal/prepare-sampling.md."""

from collections.abc import Callable, Sequence
from typing import IO, NamedTuple, NoReturn

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import Block, PackedSource, map_blocks
from fedmatch.datasets.preparation.packing import decode_rows, encode_rows, pack_rows, unpack_rows
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.matrices import StoredArray, TemporaryArrays

EMPTY_HASH = 0
_MIN_SAMPLE_SIZE = 500_000
_SAMPLED_CELLS_PER_FLOOR = 2
"""The sample gives each meta-cell this multiple of the fewest cells that it may have."""
_RESERVED_SHARE = 0.25
"""The reserved share of the sample's size. Each donor keeps at least an equal part of it, or else all its cells."""
_ENTRIES_PER_GROUP = 2**19


def get_sample_size(options: PrepareOptions) -> int:
    min_size = max(options.min_metacell_size, options.min_metacell_donors)
    return max(_MIN_SAMPLE_SIZE, _SAMPLED_CELLS_PER_FLOOR * min_size * options.metacell_count)


class Sampling(NamedTuple):
    """Selects cells by their values and donors alone, so that neither the order nor the names of the rows matter."""

    rates: Array | None
    """The sampled share of each donor's cells. None selects every cell, also the empty ones."""

    def select_cells(self, hashes: Array, donors: Array) -> Array:
        if self.rates is None:
            return np.ones(len(hashes), bool)
        return np.asarray((hashes != EMPTY_HASH) & (hashes >> 32 < self.rates[donors] * 2**32))


def plan_sampling(donor_sizes: Array, sample_size: int) -> Sampling:
    """`donor_sizes` has the number of cells of each donor."""
    if (cell_count := int(donor_sizes.sum())) <= sample_size:
        return Sampling(None)
    return Sampling(
        np.maximum(sample_size / cell_count, _RESERVED_SHARE * sample_size / len(donor_sizes) / donor_sizes)
    )


class SampledCells(PackedSource):
    """The values of some rows of `source`, in the temporary `file`. Reading them is cheaper than any other source."""

    def __init__(self, source: CellSource, file: IO[bytes]) -> None:
        super().__init__()
        self.side, self.feature_names, self.column_names = source.side, source.feature_names, ()
        self.cell_count, self._file, self._arrays = 0, file, TemporaryArrays(file)
        self._groups: list[list[tuple[StoredArray, int]]] = []
        self._offsets, self._entry_count = [0], _ENTRIES_PER_GROUP

    @property
    def group_offsets(self) -> Sequence[int]:
        return self._offsets

    def append_rows(self, data: bytes, row_count: int, entry_count: int) -> None:
        """`data` is a result of `encode_rows`."""
        if row_count == 0:
            return
        if self._entry_count >= _ENTRIES_PER_GROUP:
            self._groups.append([])
            self._offsets.append(0)
            self._entry_count = 0
        self._groups[-1].append((self._arrays.append(np.frombuffer(data, np.uint8)), len(data)))
        self._entry_count += entry_count
        self._offsets[-1] = self.cell_count = self.cell_count + row_count

    def transform_rows(self, function: Callable[[Block], Block], workers: Workers, stage: str) -> "SampledCells":
        """Return the results of `function`, which are appended to the same file."""

        def encode_block(_: slice, block: Block) -> tuple[bytes, int, int]:
            packed = pack_rows(function(block), np.arange(block.row_count))
            return encode_rows(packed), block.row_count, len(packed.codes)

        cells = SampledCells(self, self._file)
        for part in map_blocks(self, encode_block, workers, stage):
            cells.append_rows(*part)
        return cells

    def read_group(self, index: int) -> Block:
        return unpack_rows(
            [decode_rows(self._arrays.read(stored, 0, size).data) for stored, size in self._groups[index]]
        )

    def read_cell_names(self) -> NoReturn:
        raise TypeError("a sample has no cell names")

    def read_column(self, name: str) -> NoReturn:
        raise TypeError("a sample has no annotations")

    def read_coordinates(self) -> None:
        return None
