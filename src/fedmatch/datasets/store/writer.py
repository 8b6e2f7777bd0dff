"""Copies an open source into the files of its partitions, one block of input rows at a time.

Each block adds segments to the partitions that have cells in it. Memory is therefore bounded however the donors are
interleaved, and a reader finds a block of the input order in whole segments.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import csr_array, vstack
from xxhash import xxh3_128

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import get_block_ranges, read_block, split_range
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.store.files import FileWriter
from fedmatch.datasets.store.manifest import ANNOTATIONS_SUFFIX, VALUES_SUFFIX, Batch, Origin, Partition
from fedmatch.datasets.store.segments import (
    COLUMN_BLOCK_ROW_COUNT,
    COORDINATE_FIELDS,
    NAMES_FIELD,
    ROWS_FIELD,
    VALUES_FIELD,
    encode_array,
    encode_values,
    get_column_field,
)
from fedmatch.errors import InputError
from fedmatch.storage.files import sync_path

_BLOCK_ENTRY_COUNT, _BLOCK_ROW_COUNT = 2**22, 2**18
"""A block ends with the first read of the source that reaches either."""
_SEGMENT_ENTRY_COUNT = 2**19
_SAMPLE_COUNT, _SAMPLE_ROW_COUNT = 16, 128
_ESTIMATED_NAME_BYTES, _ESTIMATED_COLUMN_BYTES = 24, 3


class Donors(NamedTuple):
    names: Sequence[str | None]
    indices: Array
    """For each input row, an index into `names`, or -1 to omit the cell."""


class _File:
    """A file and the digest of its content. Each array has its own hash, so that segment boundaries have no effect."""

    def __init__(self, directories: Sequence[Path], suffix: str, index: int, header: object) -> None:
        self.writer = FileWriter([directory / f"{index}{suffix}" for directory in directories])
        self._suffix, self._header = suffix, header
        self._hashes: defaultdict[tuple[str, str], xxh3_128] = defaultdict(xxh3_128)

    def hash_arrays(self, field: str, **arrays: Array) -> None:
        for name, array in arrays.items():
            self._hashes[field, name].update(np.ascontiguousarray(array).data)

    def append_array(self, field: str, values: pa.Array, data: bytes) -> None:
        if pa.types.is_string(values.type):
            offsets = np.frombuffer(values.buffers()[1], np.int32)[values.offset : values.offset + len(values) + 1]
            text = np.frombuffer(values.buffers()[2] or b"", np.uint8)[offsets[0] : offsets[-1]]
            self.hash_arrays(field, lengths=pc.binary_length(values).fill_null(-1).to_numpy(), text=text)
        else:
            numbers = values.drop_null().to_numpy(zero_copy_only=False)
            self.hash_arrays(field, is_valid=np.asarray(values.is_valid()), **{numbers.dtype.name: numbers})
        self.writer.append_segment(field, len(values), data)

    def finish_file(self) -> tuple[str, list[Path]]:
        hashes = sorted((key, item.hexdigest()) for key, item in self._hashes.items())
        digest = xxh3_128(msgspec.json.encode([self._header, hashes])).hexdigest()
        return digest, self.writer.finish_file(digest + self._suffix)


def _split_rows(donors: Donors, rows: slice) -> Iterator[tuple[int, Array]]:
    """Yield each donor that has some of `rows`, with those rows counted from `rows.start`."""
    indices = donors.indices[rows].astype(np.min_scalar_type(-len(donors.names) - 1))  # Short integers sort faster.
    order = np.argsort(indices, kind="stable")
    bounds = np.searchsorted(indices[order], np.arange(len(donors.names) + 1))
    for donor in np.flatnonzero(np.diff(bounds)).tolist():
        yield donor, order[bounds[donor] : bounds[donor + 1]]


def _write_field(
    files: Sequence[_File], field: str, take_rows: Callable[[Array], pa.Array], donors: Donors, workers: Workers
) -> None:
    def encode_rows(rows: Array) -> tuple[pa.Array, bytes]:
        return (values := take_rows(rows)), encode_array(values)

    for block in split_range(len(donors.indices), COLUMN_BLOCK_ROW_COUNT):
        parts = dict(_split_rows(donors, block))
        segments = workers.map_items(encode_rows, [rows + block.start for rows in parts.values()])
        for donor, segment in zip(parts, segments, strict=True):
            files[donor].append_array(field, *segment)


def _read_matrix(source: CellSource, rows: slice, feature_indices: Array | None) -> csr_array:
    offsets, features, values = read_block(source, rows)
    matrix = csr_array((values, features, offsets.astype(np.int32)), (len(offsets) - 1, len(source.feature_names)))
    return matrix if feature_indices is None else matrix[:, feature_indices].sorted_indices()


def _read_blocks(source: CellSource, feature_names: tuple[str, ...], workers: Workers) -> Iterator[csr_array]:
    indices = (
        None if feature_names == source.feature_names else pd.Index(source.feature_names).get_indexer(feature_names)
    )
    parts, entry_count, row_count = [], 0, 0
    for part in workers.map_items(
        lambda rows: _read_matrix(source, rows, indices), get_block_ranges(source), "Importing"
    ):
        parts.append(part)
        entry_count, row_count = entry_count + part.nnz, row_count + part.shape[0]
        if entry_count >= _BLOCK_ENTRY_COUNT or row_count >= _BLOCK_ROW_COUNT:
            yield vstack(parts, "csr")
            parts, entry_count, row_count = [], 0, 0
    if parts:
        yield vstack(parts, "csr")


def _encode_matrix(matrix: csr_array) -> bytes:
    return encode_values(matrix.indptr, matrix.indices, matrix.data, matrix.shape[1])


def _write_block(files: Sequence[_File], block: csr_array, start: int, donors: Donors, workers: Workers) -> None:
    def encode_rows(item: tuple[int, Array]) -> tuple[csr_array, bytes]:
        return (matrix := block[item[1]]), _encode_matrix(matrix)

    lengths = np.diff(block.indptr)
    items = [
        (donor, part)
        for donor, rows in _split_rows(donors, slice(start, start + block.shape[0]))
        for part in np.split(rows, np.flatnonzero(np.diff(np.cumsum(lengths[rows]) // _SEGMENT_ENTRY_COUNT)) + 1)
    ]
    for (donor, rows), (matrix, data) in zip(items, workers.map_items(encode_rows, items), strict=True):
        features = matrix.indices.astype(np.int32, copy=False)
        files[donor].hash_arrays(
            VALUES_FIELD, lengths=lengths[rows].astype(np.int32), features=features, values=matrix.data
        )
        files[donor].writer.append_segment(VALUES_FIELD, len(rows), data)


def _write_values(
    source: CellSource, files: Sequence[_File], feature_names: tuple[str, ...], donors: Donors, workers: Workers
) -> tuple[tuple[int, ...], bool]:
    """Return the row count of each block, and whether the source has coordinates."""
    _write_field(files, NAMES_FIELD, source.read_cell_names().cast(pa.string()).take, donors, workers)
    if (coordinates := source.read_coordinates()) is not None:
        for field, axis in zip(COORDINATE_FIELDS, coordinates.T, strict=True):
            _write_field(files, field, pa.array(np.ascontiguousarray(axis, np.float32)).take, donors, workers)
    bounds = [0]
    for block in _read_blocks(source, feature_names, workers):
        _write_block(files, block, bounds[-1], donors, workers)
        bounds.append(bounds[-1] + block.shape[0])
    return tuple(np.diff(bounds).tolist()), coordinates is not None


def _write_annotations(
    source: CellSource, files: Sequence[_File], column_names: Sequence[str], donors: Donors, workers: Workers
) -> dict[str, str]:
    """Return the error of each unreadable column. One that nobody may ever use must not prevent the import."""
    _write_field(files, ROWS_FIELD, lambda rows: pa.array(rows, pa.int32()), donors, workers)
    source.prefetch_columns(column_names)
    errors = {}
    for name in column_names:
        try:
            column = source.read_column_values(name)
        except InputError as error:
            errors[name] = str(error)
            continue
        _write_field(files, get_column_field(name), column.take, donors, workers)
    return errors


def write_batch(
    source: CellSource,
    origin: Origin,
    donors: Donors,
    directories: Sequence[Path],
    workers: Workers,
    *,
    feature_names: tuple[str, ...],
    column_names: Sequence[str],
) -> Batch:
    """Write the files of each donor durably to each of `directories`. `feature_names` orders the source's features."""
    indices, features_digest = range(len(donors.names)), xxh3_128(msgspec.json.encode(feature_names)).hexdigest()
    values_files = [_File(directories, VALUES_SUFFIX, index, features_digest) for index in indices]
    annotation_files = [_File(directories, ANNOTATIONS_SUFFIX, index, None) for index in indices]
    block_row_counts, has_coordinates = _write_values(source, values_files, feature_names, donors, workers)
    errors = _write_annotations(source, annotation_files, column_names, donors, workers)
    written_names = tuple(name for name in column_names if name not in errors)
    finished_files = [
        (first.finish_file(), second.finish_file())
        for first, second in zip(values_files, annotation_files, strict=True)
    ]
    workers.run_items(sync_path, [path for files in finished_files for _, paths in files for path in paths])

    file_row_counts = tuple(map(len, source.get_file_rows().values())) if origin.options.samples else ()
    sample_paths: defaultdict[int, list[str]] = defaultdict(list)
    for sample, bounds in zip(origin.options.samples, pairwise(np.cumsum([0, *file_row_counts])), strict=True):
        for donor in np.unique(donors.indices[slice(*bounds)]).tolist():
            sample_paths[donor].append(sample.path)
    cell_counts = np.bincount(donors.indices + 1, minlength=len(indices) + 1)[1:].tolist()
    partitions = tuple(
        Partition(donors.names[index], cell_counts[index], values[0], annotations[0], tuple(sample_paths[index]))
        for index, (values, annotations) in enumerate(finished_files)
    )
    return Batch(
        origin,
        partitions,
        block_row_counts,
        written_names,
        has_coordinates,
        file_row_counts,
        errors,
        has_positional_names=source.has_positional_names,
    )


def estimate_batch_size(source: CellSource, column_count: int) -> int:
    """Return about the bytes that `write_batch` writes to each directory, from a sample of the rows."""
    step = max(_SAMPLE_ROW_COUNT, source.cell_count // _SAMPLE_COUNT)
    rows = (
        slice(part.start, min(part.stop, part.start + _SAMPLE_ROW_COUNT))
        for part in split_range(source.cell_count, step)
    )
    sample = vstack([_read_matrix(source, part, None) for part in rows], "csr")
    cell_size = (
        len(_encode_matrix(sample)) / sample.shape[0] + _ESTIMATED_NAME_BYTES + _ESTIMATED_COLUMN_BYTES * column_count
    )
    return int(cell_size * source.cell_count)
