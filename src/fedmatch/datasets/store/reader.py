"""Reads the partitions of a manifest as one source, in the order of the imports' input rows."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from functools import cached_property
from itertools import pairwise
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import csr_array, vstack

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import concatenate_annotations
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.store.columns import MAX_VALUE_COUNT, collect_column
from fedmatch.datasets.store.files import FileReader
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.datasets.store.segments import (
    COLUMN_BLOCK_ROW_COUNT,
    COORDINATE_FIELDS,
    NAMES_FIELD,
    ROWS_FIELD,
    VALUES_FIELD,
    decode_array,
    decode_values,
    get_column_field,
    stack_values,
)
from fedmatch.errors import InputError

_MAX_READ_AHEAD_COUNT = 2
"""The blocks that threads decode while they would otherwise wait for another thread's block."""


def _read_cells(file: FileReader, field: str, start: int, stop: int) -> Iterator[pa.Array]:
    while start < stop:
        cell_start, data = file.read_segment(field, start)
        values = (decode_values if field == VALUES_FIELD else decode_array)(data)[
            start - cell_start : stop - cell_start
        ]
        start += len(values)
        yield values


class _BatchReader:
    """It holds the input row of each cell, and otherwise only the block that it is asked for."""

    def __init__(self, batch: Batch, directories: Sequence[Path]) -> None:
        def open_file(name: str) -> FileReader:
            return FileReader([directory / name for directory in directories])

        self.batch = batch
        self.values_files = [open_file(partition.values_name) for partition in batch.partitions]
        self.annotation_files = [open_file(partition.annotations_name) for partition in batch.partitions]
        self._rows = [
            np.concatenate([part.to_numpy() for part in _read_cells(file, ROWS_FIELD, 0, partition.cell_count)])
            for file, partition in zip(self.annotation_files, batch.partitions, strict=True)
        ]
        self.cell_count = sum(map(len, self._rows))

    def count_cells(self, row_counts: Sequence[int]) -> Array:
        """Return the number of stored cells in consecutive ranges of input rows with the lengths `row_counts`."""
        bounds = np.cumsum([0, *row_counts], dtype=np.int32)
        return np.diff(sum((np.searchsorted(rows, bounds) for rows in self._rows), np.zeros(len(bounds), np.int64)))

    def read_block(
        self, files: Sequence[FileReader], field: str, start: int, stop: int
    ) -> tuple[list[pa.Array], Array]:
        """Return the cells of the input rows `start` to `stop` by partition, and the indices that order them."""
        parts, part_rows, bounds = list[pa.Array](), [], np.array([start, stop], np.int32)
        for file, rows in zip(files, self._rows, strict=True):
            first, last = np.searchsorted(rows, bounds).tolist()
            parts += _read_cells(file, field, first, last)
            part_rows.append(rows[first:last])
        return parts, np.argsort(np.concatenate(part_rows), kind="stable")

    def iterate_field(self, files: Sequence[FileReader], field: str) -> Iterator[pa.Array]:
        for start in range(0, sum(self.batch.block_row_counts), COLUMN_BLOCK_ROW_COUNT):
            parts, order = self.read_block(files, field, start, start + COLUMN_BLOCK_ROW_COUNT)
            if parts:
                yield pa.concat_arrays(parts).take(order)

    def iterate_names(self) -> Iterator[pa.Array]:
        for names in self.iterate_field(self.values_files, NAMES_FIELD):
            yield pc.binary_join_element_wise(self.batch.name_prefix, names, "") if self.batch.name_prefix else names

    def _iterate_segments(self, field: str) -> Iterator[tuple[Array, pa.Array]]:
        for file, rows in zip(self.annotation_files, self._rows, strict=True):
            for texts in _read_cells(file, field, 0, len(rows)):
                yield rows[: len(texts)], texts
                rows = rows[len(texts) :]

    def read_column(self, name: str, max_value_count: int) -> pd.Categorical:
        if name not in self.batch.column_names:
            return pd.Categorical.from_codes(np.full(self.cell_count, -1, np.int8), pd.Index([], dtype=object))
        segments = self._iterate_segments(get_column_field(name))
        return collect_column(name, segments, sum(self.batch.block_row_counts), max_value_count)

    def read_coordinates(self) -> Array:
        coordinates = np.full((self.cell_count, 2), np.nan, np.float32)
        for axis, field in enumerate(COORDINATE_FIELDS if self.batch.has_coordinates else ()):
            coordinates[:, axis] = pa.chunked_array(list(self.iterate_field(self.values_files, field))).to_numpy()
        return coordinates

    def get_partition_indices(self) -> Array:
        indices = np.full(sum(self.batch.block_row_counts), -1, np.int32)
        for index, rows in enumerate(self._rows):
            indices[rows] = index
        return indices[indices >= 0]


class _BlockCache:
    """Shares decoded blocks between threads that read ascending rows. It keeps only those near the last one used."""

    def __init__(self, decode_block: Callable[[int], csr_array], block_count: int) -> None:
        self._decode_block, self._block_count = decode_block, block_count
        self._lock = threading.Lock()
        self._futures: dict[int, Future[csr_array]] = {}

    def _request_block(self, index: int) -> Future[csr_array]:
        """Decode the block on this thread, unless another one has started to."""
        with self._lock:
            future = self._futures.setdefault(index, new_future := Future[csr_array]())
        if future is new_future:
            try:
                future.set_result(self._decode_block(index))
            except BaseException as error:
                with self._lock:
                    self._futures.pop(index, None)
                future.set_exception(error)
        return future

    def get_block(self, index: int) -> csr_array:
        window = range(index - 1, index + 2 + _MAX_READ_AHEAD_COUNT)
        with self._lock:
            self._futures = {key: future for key, future in self._futures.items() if key in window}
        future = self._request_block(index)
        for next_index in range(index + 1, min(index + 1 + _MAX_READ_AHEAD_COUNT, self._block_count)):
            if not future.done():
                self._request_block(next_index)
        return future.result()


class StoredCells(CellSource):
    """The cells of `manifest`, from the first intact copy in `directories`. The donor column has the persons' keys.

    Any read raises `DamagedPartitionError` if it finds no intact copy.
    """

    def __init__(self, manifest: Manifest, directories: Sequence[Path]) -> None:
        super().__init__()
        self.manifest, self.side, self.feature_names = manifest, manifest.side, manifest.feature_names
        self.cell_count, self.has_positional_names = manifest.cell_count, manifest.has_positional_names
        names = [manifest.donor_column or "", *(name for batch in manifest.batches for name in batch.column_names)]
        unusable_names = {""}.union(*(batch.unreadable_columns for batch in manifest.batches))
        self.column_names = tuple(name for name in dict.fromkeys(names) if name not in unusable_names)
        self._batches = [_BatchReader(batch, directories) for batch in manifest.batches]
        self._blocks: list[tuple[_BatchReader, int, int]] = []
        """The batch and the range of input rows of each block that has a cell."""
        cell_counts = [0]
        for reader in self._batches:
            row_counts = reader.batch.block_row_counts
            for rows, count in zip(
                pairwise(np.cumsum([0, *row_counts]).tolist()), reader.count_cells(row_counts), strict=True
            ):
                if count:
                    self._blocks.append((reader, *rows))
                    cell_counts.append(count)
        self._block_offsets = np.cumsum(cell_counts)
        self.resources.callback(lambda: vars(self).pop("_cache", None))

    @cached_property
    def _cache(self) -> _BlockCache:
        return _BlockCache(self._decode_block, len(self._blocks))

    def _decode_block(self, index: int) -> csr_array:
        reader, start, stop = self._blocks[index]
        parts, order = reader.read_block(reader.values_files, VALUES_FIELD, start, stop)
        matrix = stack_values(parts, len(self.feature_names))
        return matrix[order] if (np.diff(order) < 0).any() else matrix

    def read_rows(self, start: int, stop: int) -> csr_array:
        parts, stop = [], min(stop, self.cell_count)
        while start < stop:
            index = int(np.searchsorted(self._block_offsets, start, side="right")) - 1
            block, offset = self._cache.get_block(index), self._block_offsets[index]
            offsets = block.indptr[start - offset : stop - offset + 1]
            entries, shape = slice(offsets[0], offsets[-1]), (len(offsets) - 1, block.shape[1])
            parts.append(
                csr_array((block.data[entries], block.indices[entries], offsets - offsets[0]), shape, copy=True)
            )
            start += shape[0]
        matrix = (
            parts[0]
            if len(parts) == 1
            else vstack(parts or [csr_array((0, len(self.feature_names)))], "csr", np.float32)
        )
        matrix.has_canonical_format = True
        return matrix

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        """Yield the names in blocks of bounded size."""
        for reader in self._batches:
            yield from reader.iterate_names()

    def read_cell_names(self) -> pa.Array:
        return pa.chunked_array(list(self.iterate_cell_names()), pa.string()).combine_chunks()

    def get_partition_indices(self) -> Array:
        """Return each cell's int32 index into `manifest.partitions`."""
        parts, first_index = [np.zeros(0, np.int32)], 0
        for reader in self._batches:
            parts.append(reader.get_partition_indices() + first_index)
            first_index += len(reader.batch.partitions)
        return np.concatenate(parts)

    def read_column(self, name: str, max_value_count: int = MAX_VALUE_COUNT) -> pd.Categorical:
        """Raise `TooManyValuesError` if a batch has more than `max_value_count` distinct values."""
        for batch in self.manifest.batches:
            if name in batch.unreadable_columns:
                raise InputError(f"column {name!r} was not imported: {batch.unreadable_columns[name]}")
        if name not in self.column_names:
            available = ", ".join(map(repr, self.column_names)) or "none"
            raise InputError(f"the dataset has no annotation column {name!r}; available columns: {available}")
        if name == self.manifest.donor_column:
            keys = pd.Categorical([item.person for item in self.manifest.partitions])
            return keys.take(self.get_partition_indices())
        parts = [reader.read_column(name, max_value_count) for reader in self._batches]
        return parts[0] if len(parts) == 1 else concatenate_annotations(parts)

    def read_coordinates(self) -> Array | None:
        if not any(batch.has_coordinates for batch in self.manifest.batches):
            return None
        return np.concatenate([reader.read_coordinates() for reader in self._batches])

    def get_file_rows(self) -> dict[str, range]:
        paths, cell_counts = [], [0]
        for reader in self._batches:
            batch, origin = reader.batch, reader.batch.origin
            paths += [str(Path(origin.path or "", item.path)) for item in origin.options.samples] or [origin.path or ""]
            cell_counts += reader.count_cells(batch.file_row_counts or [sum(batch.block_row_counts)]).tolist()
        return {path: range(*rows) for path, rows in zip(paths, pairwise(np.cumsum(cell_counts).tolist()), strict=True)}
