"""The rows of an export: the input rows of a dataset without the withdrawn ones."""

from collections.abc import Iterator
from functools import cached_property

import numpy as np
import pyarrow as pa

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import open_array

BLOCK_ROW_COUNT = 2**18


class ExportedRows:
    """Names and coordinates are read by block. Only `cell_rows` has an element for each cell."""

    def __init__(self, dataset: PreparedDataset, withdrawn_rows: Array) -> None:
        self._dataset, self._withdrawn_rows = dataset, withdrawn_rows
        self._gaps = withdrawn_rows - np.arange(len(withdrawn_rows), dtype=np.int32)
        """For each withdrawn row, the exported row that follows it."""
        self.count = dataset.cell_count - len(withdrawn_rows)
        self.blocks = list_ranges(self.count, BLOCK_ROW_COUNT) or [slice(0, 0)]

    @cached_property
    def cell_rows(self) -> Array:
        """int32[cell] in stored order: its exported row, or -1."""
        order = open_array(self._dataset, "cell_order")
        if not len(self._withdrawn_rows):
            return order[:]
        rows = np.ones(len(order), np.int32)
        rows[self._withdrawn_rows] = 0
        np.cumsum(rows, out=rows)
        rows[self._withdrawn_rows] = 0
        cell_rows = np.empty_like(rows)
        for cells in list_ranges(len(rows), BLOCK_ROW_COUNT):
            cell_rows[cells] = rows[order[cells]] - 1
        return cell_rows

    @property
    def has_coordinates(self) -> bool:
        return open_array(self._dataset, "coordinates") is not None

    @property
    def name_bytes(self) -> int:
        return len(open_array(self._dataset, "cell_name_bytes"))

    def _iterate_input_rows(self, block: slice) -> Iterator[tuple[slice, Array]]:
        """Yield ranges of input rows of bounded length, each with the mask of its rows in `block`."""
        bounds = np.array([block.start, block.stop - 1], np.int32)
        first, last = (bounds + np.searchsorted(self._gaps, bounds, "right")).tolist()
        for start in range(first, last + 1, BLOCK_ROW_COUNT):
            bounds = np.array([start, min(start + BLOCK_ROW_COUNT, last + 1)], self._withdrawn_rows.dtype)
            is_kept = np.ones(bounds[1] - start, bool)
            is_kept[self._withdrawn_rows[slice(*np.searchsorted(self._withdrawn_rows, bounds))] - start] = False
            yield slice(*bounds.tolist()), is_kept

    def read_names(self, block: slice) -> pa.Array:
        parts = [pa.array([], pa.string())]
        for rows, is_kept in self._iterate_input_rows(block):
            names = self._dataset.read_cell_names(rows)
            parts.append(names if is_kept.all() else names.filter(is_kept))
        return pa.concat_arrays(parts)

    def read_coordinates(self, block: slice) -> Array:
        coordinates = open_array(self._dataset, "coordinates")
        parts = (coordinates[rows].compress(is_kept, axis=0) for rows, is_kept in self._iterate_input_rows(block))
        return np.concatenate([np.zeros((0, 2), np.float32), *parts])

    def are_names_row_numbers(self) -> bool:
        """Return whether each name is its input row, counted from 0 or from 1."""

        def are_numbers(block: slice, first_number: int) -> bool:
            parts = [rows.start + np.flatnonzero(is_kept) for rows, is_kept in self._iterate_input_rows(block)]
            return bool(self.read_names(block).equals(pa.array(np.concatenate(parts) + first_number).cast(pa.string())))

        blocks = [slice(0, 1), *self.blocks]  # The first name usually decides it.
        return self.count > 0 and any(all(are_numbers(block, number) for block in blocks) for number in (0, 1))
