"""Reads a source once and provides it feature by feature, through an unnamed temporary file."""

import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets
from fedmatch.numerics.kernels import compile_kernel

_ENTRY = np.dtype([("row", np.int32), ("value", np.float32)])
_ENTRIES_PER_CHUNK = 2**24
_MAX_FILE_BYTES = 2**34
"""Features that do not fit into this, or into half of the free space, take a further pass over the source."""


class Column(NamedTuple):
    """The nonzero values of one feature."""

    rows: Array
    """int32, ascending."""
    values: Array

    @classmethod
    def compress_values(cls, values: Array) -> "Column":
        return _split_entries(np.rec.fromarrays([rows := np.flatnonzero(values), values[rows]], _ENTRY))

    def expand_values(self, row_count: int) -> Array:
        values = np.zeros(row_count, np.float32)
        values[self.rows] = self.values
        return values


def _split_entries(entries: Array) -> Column:
    return Column(entries["row"], entries["value"])


@compile_kernel
def _count_entries(features: Array, counts: Array) -> None:
    for feature in features:
        counts[np.uint32(feature)] += 1


@compile_kernel
def _scatter_entries(block: Block, first_row: int, ends: Array, entries: Array) -> None:
    """Append each entry of `block` to its feature, at the position in `ends`."""
    for row in range(len(block.offsets) - 1):
        for index in range(np.uint64(block.offsets[row]), np.uint64(block.offsets[row + 1])):
            feature = np.uint32(block.features[index])
            entry = entries[np.uint64(ends[feature])]
            entry["row"], entry["value"] = first_row + row, block.values[index]
            ends[feature] += 1


class ColumnFile:
    """The first `feature_count` features of some blocks. The file has chunks of rows, each sorted by feature."""

    def __init__(self, file: IO[bytes], feature_count: int, row_count: int, max_bytes: int) -> None:
        self.feature_count, self._file, self._row_count, self._max_bytes = feature_count, file, row_count, max_bytes
        self._offsets: list[Array] = []
        """For each chunk, the byte offsets of its features."""
        self._entry_counts = np.zeros(feature_count, np.int64)

    def write_blocks(self, blocks: Iterator[Block]) -> None:
        chunk, counts, buffer = [], np.zeros_like(self._entry_counts), np.empty(0, _ENTRY)
        rows = slice(0, 0)
        for block in blocks:
            rows = slice(rows.stop, rows.stop + block.row_count)
            chunk.append((rows.start, block))
            _count_entries(block.features, counts)
            if (entry_count := counts.sum()) >= _ENTRIES_PER_CHUNK or rows.stop == self._row_count:
                if entry_count > len(buffer):
                    buffer = np.empty(entry_count + entry_count // 8, _ENTRY)
                offsets = compute_offsets(counts)
                ends = offsets[:-1].copy()
                for first_row, member in chunk:
                    _scatter_entries(member, first_row, ends, buffer)
                self._write_chunk(buffer, offsets, rows.stop)
                chunk, counts = [], np.zeros_like(counts)
        self._file.flush()

    def _write_chunk(self, entries: Array, offsets: Array, row_stop: int) -> None:
        """Keep as many features as will fit, if the remaining rows resemble those before `row_stop`."""
        self._entry_counts += np.diff(offsets)
        needed_counts = offsets[1:] + np.cumsum(self._entry_counts) * (self._row_count / row_stop - 1)
        fitting_count = np.count_nonzero(self._file.tell() + needed_counts * _ENTRY.itemsize <= self._max_bytes)
        self.feature_count = min(self.feature_count, max(int(fitting_count), 1))
        self._offsets.append(self._file.tell() + offsets * _ENTRY.itemsize)
        self._file.write(entries[: offsets[self.feature_count]].view(np.uint8).data)

    def read_column(self, index: int) -> Column:
        entries, position = np.empty(self._entry_counts[index], _ENTRY), 0
        buffer = entries.view(np.uint8).data
        for offsets in self._offsets:
            start, stop = offsets[index : index + 2].tolist()
            position += os.preadv(self._file.fileno(), [buffer[position : position + stop - start]], start)
        if position != entries.nbytes:
            raise OSError(f"read {position} of the {entries.nbytes} bytes of a feature from its temporary file")
        return _split_entries(entries)


def generate_column_files(
    read_blocks: Callable[[Array], Iterator[Block]],
    feature_indices: Array,
    row_count: int,
    temporary_directory: Path,
) -> Iterator[tuple[int, ColumnFile]]:
    """Yield files that cover `feature_indices` in order, each with the position of its first feature in that array."""
    start = 0
    while start < len(feature_indices):
        max_bytes = min(_MAX_FILE_BYTES, shutil.disk_usage(temporary_directory).free // 2)
        with tempfile.TemporaryFile(dir=temporary_directory) as file:  # It has no name, so a kill leaves nothing.
            columns = ColumnFile(file, len(feature_indices) - start, row_count, max_bytes)
            columns.write_blocks(read_blocks(feature_indices[start:]))
            yield start, columns
        start += columns.feature_count
