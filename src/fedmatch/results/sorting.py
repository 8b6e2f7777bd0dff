"""Sorts values by row through a temporary file, in two passes and with one block of rows in memory."""

import threading
from collections.abc import Sequence
from typing import IO

import numpy as np

from fedmatch.arrays import Array


class RowSorter:
    """`file` has a region for each of `blocks`, which are equally long but for the last.

    The first region is at the end of the file, so that reading a block frees its space.
    """

    def __init__(self, file: IO[bytes], blocks: Sequence[slice], data_types: Sequence[np.dtype[np.generic]]) -> None:
        """Each of `data_types` describes one row of an array."""
        self._file, self._blocks, self._data_types = file, blocks, [np.dtype(np.int32), *data_types]
        self._item_offsets = np.cumsum([0, *(data_type.itemsize for data_type in self._data_types)]).tolist()
        self._row_counts, self._lock = [0] * len(blocks), threading.Lock()
        self._buffers = [np.empty((2, blocks[0].stop), data_type) for data_type in self._data_types]
        """For a block before and after its sorting. New memory would cost more than the sorting."""

    def _get_offset(self, block: slice, array_index: int) -> int:
        region_offset = (self._blocks[-1].stop - block.stop) * self._item_offsets[-1]
        return int(region_offset + (block.stop - block.start) * self._item_offsets[array_index])

    def add_rows(self, rows: Array, arrays: Sequence[Array]) -> None:
        """Each row must be added once. It is thread-safe."""
        block_indices = (rows // max(self._blocks[0].stop, 1)).astype(np.min_scalar_type(len(self._blocks)))
        order = np.argsort(block_indices, kind="stable")
        bounds = np.searchsorted(block_indices[order], np.arange(len(self._blocks) + 1)).tolist()
        arrays = [array.take(order, axis=0) for array in (rows.astype(np.int32, copy=False), *arrays)]
        with self._lock:
            for index, block in enumerate(self._blocks):
                start, stop = bounds[index : index + 2]
                for array_index, array in enumerate(arrays if stop > start else ()):
                    added_bytes = self._row_counts[index] * self._data_types[array_index].itemsize
                    self._file.seek(self._get_offset(block, array_index) + added_bytes)
                    self._file.write(array[start:stop].view(np.uint8).data)
                self._row_counts[index] += stop - start

    def pop_block(self, block: slice) -> list[Array]:
        """Return the arrays of `block`, which must be the first remaining one. The next call overwrites them."""
        (rows, _), *arrays = buffers = [buffer[:, : block.stop - block.start] for buffer in self._buffers]
        self._file.seek(offset := self._get_offset(block, 0))
        for buffer, _ in buffers:
            self._file.readinto(buffer.view(np.uint8).data)  # type: ignore[attr-defined]
        self._file.truncate(offset)
        order = np.empty(len(rows), np.intp)
        order[rows - block.start] = np.arange(len(rows))
        return [array.take(order, axis=0, out=target, mode="clip") for array, target in arrays]
