"""Copies an open source into the files of its partitions, one block of input rows at a time.

Each block adds segments to the partitions that have cells in it. Memory is therefore bounded however the donors are
interleaved, and a reader finds a block of the input order in whole segments.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import csr_array
from xxhash import xxh3_128

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, concatenate_blocks, map_blocks, read_block, split_range
from fedmatch.datasets.preparation.packing import PackedRows, pack_rows
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.text import resize_blocks
from fedmatch.datasets.store.files import FileWriter
from fedmatch.datasets.store.manifest import ANNOTATIONS_SUFFIX, VALUES_SUFFIX, Batch, Origin, Partition
from fedmatch.datasets.store.segments import (
    COLUMN_BLOCK_ROW_COUNT,
    COORDINATE_FIELDS,
    NAMES_FIELD,
    ROWS_FIELD,
    VALUES_FIELD,
    encode_array,
    encode_column,
    encode_row_numbers,
    encode_values,
    get_column_field,
)
from fedmatch.errors import InputError
from fedmatch.storage.files import sync_path

_BLOCK_ENTRY_COUNT, _BLOCK_ROW_COUNT = 2**20, 2**18
"""A block ends with the first read of the source that reaches either."""
_DONORS_PER_BLOCK, _MAX_BLOCK_MULTIPLE = 32, 8
"""A block of more donors takes a multiple of the entries, because each segment has a fixed cost."""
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
    files: Sequence[_File],
    field: str,
    arrays: Iterable[pa.Array],
    donors: Donors,
    workers: Workers,
    encode: Callable[[pa.Array], bytes] = encode_array,
) -> None:
    """`arrays` hold the consecutive input rows. A dictionary is resolved, so no file has another donor's values."""

    def encode_block(item: tuple[slice, pa.Array]) -> list[tuple[int, pa.Array, bytes]]:
        block, segments = item[1].dictionary_decode() if pa.types.is_dictionary(item[1].type) else item[1], []
        for donor, rows in _split_rows(donors, item[0]):
            segments.append((donor, (values := block.take(rows)), encode(values)))
        return segments

    ranges = split_range(len(donors.indices), COLUMN_BLOCK_ROW_COUNT)
    blocks = zip(ranges, resize_blocks(arrays, COLUMN_BLOCK_ROW_COUNT), strict=True)
    for donor, values, data in chain.from_iterable(workers.map_stream(encode_block, blocks)):
        files[donor].append_array(field, values, data)


def _group_blocks(
    source: CellSource, feature_names: tuple[str, ...], donors: Donors, workers: Workers
) -> Iterator[tuple[slice, list[Block]]]:
    """Yield the rows of each block of the store, and its parts with the features in the order of `feature_names`."""
    indices = (
        pd.Index(source.feature_names).get_indexer(feature_names) if feature_names != source.feature_names else None
    )

    def order_features(rows: slice, block: Block) -> tuple[slice, Block]:
        if indices is None:
            return rows, block
        matrix = csr_array(block[::-1], (block.row_count, len(indices)))[:, indices].sorted_indices()
        return rows, Block(matrix.indptr.astype(np.int64), matrix.indices.astype(np.int32), matrix.data)

    parts, start, entry_count, has_cells = [], 0, 0, np.zeros(len(donors.names) + 1, bool)
    for rows, part in map_blocks(source, order_features, workers, "Importing"):
        parts.append(part)
        entry_count, has_cells[donors.indices[rows]] = entry_count + len(part.values), True
        multiple = min(-(-int(has_cells.sum()) // _DONORS_PER_BLOCK), _MAX_BLOCK_MULTIPLE)
        is_full = entry_count >= multiple * _BLOCK_ENTRY_COUNT or rows.stop - start >= _BLOCK_ROW_COUNT
        if is_full or rows.stop == source.cell_count:
            yield slice(start, rows.stop), parts
            parts, start, entry_count, has_cells[:] = [], rows.stop, 0, False


def _write_values(
    source: CellSource, files: Sequence[_File], feature_names: tuple[str, ...], donors: Donors, workers: Workers
) -> tuple[int, ...]:
    """Return the row count of each block."""

    def encode_block(item: tuple[slice, list[Block]]) -> tuple[int, list[tuple[int, PackedRows, bytes]]]:
        block = concatenate_blocks(item[1])
        item[1].clear()
        parts = ((donor, pack_rows(block, rows)) for donor, rows in _split_rows(donors, item[0]))
        return block.row_count, [(donor, packed, encode_values(packed)) for donor, packed in parts]

    row_counts = []
    for row_count, segments in workers.map_stream(encode_block, _group_blocks(source, feature_names, donors, workers)):
        row_counts.append(row_count)
        for donor, packed, data in segments:
            files[donor].hash_arrays(VALUES_FIELD, **packed._asdict())
            files[donor].writer.append_segment(VALUES_FIELD, len(packed.lengths), data)
    return tuple(row_counts)


def _write_coordinates(source: CellSource, files: Sequence[_File], donors: Donors, workers: Workers) -> bool:
    """Return whether the source has any."""
    if (coordinates := source.read_coordinates()) is None:
        return False
    for field, axis in zip(COORDINATE_FIELDS, coordinates.T, strict=True):
        ranges = split_range(len(axis), COLUMN_BLOCK_ROW_COUNT)
        _write_field(files, field, (pa.array(axis[rows].astype(np.float32)) for rows in ranges), donors, workers)
    return True


def _write_annotations(
    source: CellSource, files: Sequence[_File], column_names: Sequence[str], donors: Donors, workers: Workers
) -> dict[str, str]:
    """Return the error of each unreadable column. One that nobody may ever use must not prevent the import."""
    ranges = split_range(len(donors.indices), COLUMN_BLOCK_ROW_COUNT)
    row_blocks = (pa.array(np.r_[rows], pa.int32()) for rows in ranges)
    _write_field(files, ROWS_FIELD, row_blocks, donors, workers, encode_row_numbers)
    source.prefetch_columns(column_names)
    errors = {}
    for name in column_names:
        try:
            column = source.read_column_values(name)
        except InputError as error:
            errors[name] = str(error)
            continue
        _write_field(files, get_column_field(name), column, donors, workers, encode_column)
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
    _write_field(values_files, NAMES_FIELD, source.iterate_cell_names(), donors, workers)
    has_coordinates = _write_coordinates(source, values_files, donors, workers)
    block_row_counts = _write_values(source, values_files, feature_names, donors, workers)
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
    cell_counts = count_codes(donors.indices, len(indices)).tolist()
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
    sample = concatenate_blocks([read_block(source, part) for part in rows])
    value_bytes = len(encode_values(pack_rows(sample, np.arange(sample.row_count)))) / sample.row_count
    cell_size = value_bytes + _ESTIMATED_NAME_BYTES + _ESTIMATED_COLUMN_BYTES * column_count
    return int(cell_size * source.cell_count)
