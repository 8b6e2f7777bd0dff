"""Reads the partitions of a manifest as one source, in the order of the imports' input rows."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, PackedSource
from fedmatch.datasets.preparation.packing import unpack_rows
from fedmatch.datasets.sources.annotations import concatenate_annotations
from fedmatch.datasets.sources.matrices import collect_rows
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
    decode_row_numbers,
    decode_values,
    get_column_field,
)
from fedmatch.errors import InputError


def _read_cells(file: FileReader, field: str, start: int, stop: int) -> Iterator[Any]:
    """Yield the cells `start` to `stop` of a partition, as Arrow arrays or, for the values, as `PackedRows`."""
    while start < stop:
        cell_start, data = file.read_segment(field, start)
        if field == VALUES_FIELD:
            yield (rows := decode_values(data).slice_rows(start - cell_start, stop - cell_start))
            start += len(rows.lengths)
        else:
            yield (values := decode_array(data)[start - cell_start : stop - cell_start])
            start += len(values)


class _BatchReader:
    """It holds the input row of each cell, and otherwise only the block that it is asked for."""

    def __init__(self, batch: Batch, directories: Sequence[Path]) -> None:
        def open_file(name: str) -> FileReader:
            return FileReader([directory / name for directory in directories])

        self.batch = batch
        self.values_files = [open_file(partition.values_name) for partition in batch.partitions]
        self.annotation_files = [open_file(partition.annotations_name) for partition in batch.partitions]
        self._rows = [
            np.concatenate(list(map(decode_row_numbers, _read_cells(file, ROWS_FIELD, 0, partition.cell_count))))
            for file, partition in zip(self.annotation_files, batch.partitions, strict=True)
        ]
        self.cell_count = sum(map(len, self._rows))

    def count_cells(self, row_counts: Sequence[int]) -> Array:
        """Return the number of stored cells in consecutive ranges of input rows with the lengths `row_counts`."""
        bounds = np.cumsum([0, *row_counts], dtype=np.int32)
        return np.diff(sum((np.searchsorted(rows, bounds) for rows in self._rows), np.zeros(len(bounds), np.int64)))

    def read_block(self, files: Sequence[FileReader], field: str, start: int, stop: int) -> tuple[list[Any], Array]:
        """Return the cells of the input rows `start` to `stop` by partition, and the indices that order them."""
        parts, part_rows, bounds = list[Any](), [], np.array([start, stop], np.int32)
        for file, rows in zip(files, self._rows, strict=True):
            first, last = rows.searchsorted(bounds).tolist()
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

    def iterate_coordinates(self) -> Iterator[Array]:
        if not self.batch.has_coordinates:
            yield np.full((self.cell_count, 2), np.nan, np.float32)
            return
        yield from map(
            np.column_stack,
            zip(*(self.iterate_field(self.values_files, axis) for axis in COORDINATE_FIELDS), strict=True),
        )

    def expand_partitions(self, values: Array) -> Array:
        """Return for each cell the element of the non-negative `values` that belongs to its partition."""
        expanded = np.full(sum(self.batch.block_row_counts), -1, values.dtype)
        for value, rows in zip(values, self._rows, strict=True):
            expanded[rows] = value
        return expanded if len(expanded) == self.cell_count else expanded[expanded >= 0]


class StoredCells(PackedSource):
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
        self._group_offsets: list[int] = np.cumsum(cell_counts).tolist()

    @property
    def group_offsets(self) -> Sequence[int]:
        return self._group_offsets

    def read_group(self, index: int) -> Block:
        return self.read_selected_rows(
            index, np.ones(self._group_offsets[index + 1] - self._group_offsets[index], bool)
        )

    def read_selected_rows(self, index: int, is_selected: Array) -> Block:
        reader, start, stop = self._blocks[index]
        parts, order = reader.read_block(reader.values_files, VALUES_FIELD, start, stop)
        rows = np.empty_like(order)
        rows[order] = np.where(is_selected, np.cumsum(is_selected) - 1, -1)
        return unpack_rows(parts, rows)

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        for reader in self._batches:
            yield from reader.iterate_names()

    def read_cell_names(self) -> pa.Array:
        return pa.chunked_array(list(self.iterate_cell_names()), pa.string()).combine_chunks()

    def get_partition_indices(self) -> Array:
        """Return each cell's int32 index into `manifest.partitions`."""
        return self._expand_partitions(np.arange(len(self.manifest.partitions), dtype=np.int32))

    def _expand_partitions(self, values: Array) -> Array:
        """Return for each cell the element of `values` that belongs to its partition."""
        batch_values = np.split(values, np.cumsum([len(batch.partitions) for batch in self.manifest.batches]))
        return np.concatenate([values[:0], *map(_BatchReader.expand_partitions, self._batches, batch_values)])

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
            return pd.Categorical.from_codes(self._expand_partitions(keys.codes), keys.categories)
        parts = [reader.read_column(name, max_value_count) for reader in self._batches]
        return parts[0] if len(parts) == 1 else concatenate_annotations(parts)

    def read_coordinates(self) -> Array | None:
        if not any(batch.has_coordinates for batch in self.manifest.batches):
            return None
        blocks = (block for reader in self._batches for block in reader.iterate_coordinates())
        return collect_rows(blocks, (self.cell_count, 2), np.float32)

    def get_file_rows(self) -> dict[str, range]:
        paths, cell_counts = [], [0]
        for reader in self._batches:
            batch, origin = reader.batch, reader.batch.origin
            paths += [str(Path(origin.path or "", item.path)) for item in origin.options.samples] or [origin.path or ""]
            cell_counts += reader.count_cells(batch.file_row_counts or [sum(batch.block_row_counts)]).tolist()
        return {path: range(*rows) for path, rows in zip(paths, pairwise(np.cumsum(cell_counts).tolist()), strict=True)}
