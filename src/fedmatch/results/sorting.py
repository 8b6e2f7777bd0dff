"""Sorts values by row through a temporary file, in two passes and with one block of rows in memory."""

import os
import threading
from collections.abc import Sequence
from typing import IO

import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.numerics.kernels import compile_borrowing

_ROWS_PER_READ = 4096
"""This many rows fit into the L2 cache."""


@compile_borrowing
def _scatter_bytes(source: Array, indices: Array, target: Array) -> None:
    for row in range(len(source)):
        source_row, target_row = source[row], target[indices[row]]
        for column in range(len(source_row)):
            target_row[column] = source_row[column]


def _scatter_rows(source: Array, indices: Array, target: Array) -> Array:
    """Set `target[indices] = source`, and return `target`. It takes half as long as numpy's gather or scatter."""
    if len(source):
        source_bytes, target_bytes = (array.view(np.uint8).reshape(len(array), -1) for array in (source, target))
        _scatter_bytes(source_bytes, indices, target_bytes)
    return target


class RowSorter:
    """`file` has a region for each of `blocks`, which are equally long but for the last.

    The first region is at the end of the file, so that reading a block frees its space.
    """

    def __init__(self, file: IO[bytes], blocks: Sequence[slice], data_types: Sequence[np.dtype[np.generic]]) -> None:
        """Each of `data_types` describes one row of an array."""
        self._file, self._blocks, self._data_types = file, blocks, [np.dtype(np.int32), *data_types]
        self._item_offsets = np.cumsum([0, *(data_type.itemsize for data_type in self._data_types)]).tolist()
        self._row_counts, self._lock = [0] * len(blocks), threading.Lock()
        self._buffers = [np.empty(blocks[0].stop, data_type) for data_type in data_types]
        """For a sorted block. New memory would cost more than the sorting."""

    def _get_offset(self, block: slice, array_index: int) -> int:
        region_offset = (self._blocks[-1].stop - block.stop) * self._item_offsets[-1]
        return int(region_offset + (block.stop - block.start) * self._item_offsets[array_index])

    def add_rows(self, rows: Array, arrays: Sequence[Array]) -> None:
        """Each row must be added once. It is thread-safe."""
        block_indices = (rows // max(self._blocks[0].stop, 1)).astype(np.min_scalar_type(len(self._blocks)))
        order = np.argsort(block_indices, kind="stable")
        bounds = np.searchsorted(block_indices[order], np.arange(len(self._blocks) + 1)).tolist()
        positions = np.empty(len(rows), np.int32)
        positions[order] = np.arange(len(rows), dtype=np.int32)
        arrays = [_scatter_rows(array, positions, np.empty_like(array)) for array in arrays]
        arrays.insert(0, rows.astype(np.int32, copy=False).take(order))
        with self._lock:
            for index, block in enumerate(self._blocks):
                start, stop = bounds[index : index + 2]
                for array_index, array in enumerate(arrays if stop > start else ()):
                    added_bytes = self._row_counts[index] * self._data_types[array_index].itemsize
                    self._write_rows(array[start:stop], self._get_offset(block, array_index) + added_bytes)
                self._row_counts[index] += stop - start

    def pop_block(self, block: slice) -> list[Array]:
        """Return the arrays of `block`, which must be the first remaining one. The next call overwrites them."""
        row_count = block.stop - block.start
        self._file.seek(offset := self._get_offset(block, 0))
        rows = self._read_rows(np.empty(row_count, np.int32)) - np.int32(block.start)
        for target in (arrays := [buffer[:row_count] for buffer in self._buffers]):
            part = np.empty_like(target[:_ROWS_PER_READ])
            for span in list_ranges(row_count, _ROWS_PER_READ):
                _scatter_rows(self._read_rows(part[: span.stop - span.start]), rows[span], target)
        self._file.truncate(offset)
        return arrays

    def _write_rows(self, source: Array, offset: int) -> None:
        remaining = source.view(np.uint8).ravel().data
        while remaining:
            count = os.pwrite(self._file.fileno(), remaining, offset)
            remaining, offset = remaining[count:], offset + count

    def _read_rows(self, target: Array) -> Array:
        self._file.readinto(target.view(np.uint8).data)  # type: ignore[attr-defined]
        return target
