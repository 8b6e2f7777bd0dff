"""Finds the cells of a prepared dataset in its source, from which rows or files may have been deleted since."""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.donor_cells import find_repeated_hashes
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, get_block_ranges, read_block
from fedmatch.datasets.preparation.scan import hash_rows
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, Sample, SourceOptions
from fedmatch.system import count_cores

_FILE_COLUMN = "fedmatch:file"


def hash_source(source: CellSource, feature_names: Sequence[str]) -> Array:
    """Return the `cell_hashes` that `source` would have with the columns `feature_names`; absent ones are zero."""
    positions = {name: index for index, name in enumerate(feature_names)}
    indices = np.array([positions.get(name, -1) for name in source.feature_names], np.int32)

    def hash_block(rows: slice) -> Array:
        block = read_block(source, rows)
        features = indices[block.features]
        is_kept = features >= 0
        return hash_rows(Block(compute_offsets(is_kept)[block.offsets], features[is_kept], block.values[is_kept]))

    return np.concatenate(list(Workers(count_cores()).map_items(hash_block, get_block_ranges(source))))


def pair_names(names: pa.Array, other_names: pa.Array) -> Array:
    """Return the index of each of `names` in `other_names`; -1 if it is absent there, or has been erased."""
    indices = pc.index_in(names, value_set=other_names).fill_null(-1).to_numpy()
    return np.where(pc.binary_length(names).to_numpy() > 0, indices, -1)


def locate_cells(hashes: Array, source_hashes: Array, name_rows: Array) -> Array:
    """Return the source row of each cell, or -1: `name_rows` if that has its values, or else the only row that does."""
    order = np.argsort(source_hashes)
    rows = order[np.minimum(np.searchsorted(source_hashes[order], hashes), len(order) - 1)]
    is_unique = (hashes != 0) & ~find_repeated_hashes(hashes) & ~find_repeated_hashes(source_hashes)[rows]
    rows = np.where(is_unique & (source_hashes[rows] == hashes), rows, -1)
    if (rows != name_rows)[(rows >= 0) & (name_rows >= 0)].any():  # Row numbers change when rows are deleted.
        return rows
    return np.where((name_rows >= 0) & (source_hashes[name_rows] == hashes), name_rows, rows)


def add_file_column(options: SourceOptions) -> SourceOptions:
    """Return the options with which a source has to be opened for `read_cell_files`."""
    samples = (replace(item, annotations=item.annotations | {_FILE_COLUMN: item.path}) for item in options.samples)
    return replace(options, samples=tuple(samples))


def read_ids(source: CellSource, column: str) -> tuple[Array, tuple[str, ...]]:
    """Return each row's index into the values of `column`, or -1, and those values."""
    codes, values = source.read_column(column).factorize()
    return codes, tuple(map(str, values))


def read_cell_files(source: CellSource) -> tuple[Array, tuple[str, ...]]:
    """Like `read_ids`, for the `Sample.path` of each row. It is empty in a source without samples."""
    if _FILE_COLUMN not in source.column_names:
        return np.zeros(source.cell_count, np.int32), ("",)
    return read_ids(source, _FILE_COLUMN)


def _create_prefix_pattern(samples: Sequence[Sample]) -> str:
    names = sorted((sample.name for sample in samples), key=len, reverse=True)
    return f"^(?P<sample>{'|'.join(map(re.escape, names))})_"


def split_sample_prefixes(samples: Sequence[Sample], cell_names: pa.Array) -> tuple[Array, pa.Array]:
    """Return an index for the file of each of `cell_names`, and its name there. Different files may repeat a name."""
    if len(samples) < 2:
        return np.zeros(len(cell_names), int), cell_names
    pattern = _create_prefix_pattern(samples)
    prefixes = pc.struct_field(pc.extract_regex(cell_names, pattern), 0).fill_null("")
    return pair_names(prefixes, pc.unique(prefixes)), pc.replace_substring_regex(cell_names, pattern, "")


def find_sample_indices(samples: Sequence[Sample], cell_names: pa.Array) -> Array:
    """Return the index into `samples` of the file of each of `cell_names`, or -1."""
    if len(samples) < 2:
        return np.full(len(cell_names), len(samples) - 1)
    prefixes = pc.struct_field(pc.extract_regex(cell_names, _create_prefix_pattern(samples)), 0)
    return np.asarray(pc.index_in(prefixes, pa.array([sample.name for sample in samples], prefixes.type)).fill_null(-1))


def list_sample_names(samples: Sequence[Sample], cell_names: pa.Array) -> set[str]:
    """Return the names of the `samples` with one of `cell_names`, which start with them if there are several."""
    return {samples[index].name for index in np.unique(find_sample_indices(samples, cell_names)) if index >= 0}
