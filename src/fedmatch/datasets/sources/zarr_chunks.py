"""Detects an incomplete copy of a Zarr store. Zarr reads a missing chunk as zeros, and writes no chunk of zeros."""

import math
from collections.abc import Iterator, Sequence
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np

from fedmatch.datasets.sources.columns import MAX_USUAL_PANEL_SIZE
from fedmatch.errors import InputError

_MAX_ZERO_GENE_COUNT = 50
"""The number of adjacent genes that may all be zero in the cells of a chunk."""
_MAX_ZERO_ENTRY_COUNT = 5000
_BOUNDARY_ROW_COUNT = 64
"""The number of rows by which a run of fill values must extend beyond a missing chunk of a column."""


class MissingChunkError(InputError):
    """A chunk is absent that is unlikely to consist of zeros."""


def _find_missing_chunks(store_path: Path, array: Any) -> Iterator[tuple[Path, list[range]]]:
    """Yield the path and the index ranges of each chunk or shard of `array` that has no file."""
    chunk_shape = getattr(array, "shards", None) or array.chunks
    ranges = [
        [range(start, min(start + step, size)) for start in range(0, size, max(step, 1))]
        for size, step in zip(array.shape, chunk_shape, strict=True)
    ]
    for position in product(*(range(len(axis)) for axis in ranges)):
        if hasattr(array, "metadata"):
            keys = [array.metadata.encode_chunk_key(position)]
        else:  # Version 2 of the library does not expose the separator.
            keys = [separator.join(map(str, position)) for separator in "./"]
        if not any((store_path / array.path / key).exists() for key in keys):
            yield Path(array.path, keys[0]), [axis[index] for axis, index in zip(ranges, position, strict=True)]


def _create_error(path: Path, ranges: list[range]) -> MissingChunkError:
    return MissingChunkError(
        f"it lacks the chunk {path}, as after an interrupted copy; copy it again, or save it as h5ad if "
        f"those {math.prod(map(len, ranges)):,} values are all zero, empty or the first category"
    )


def check_chunks(store_path: Path, array: Any, column_indices: Sequence[int] | None = None) -> None:
    """Raise InputError if `array` lacks a chunk that cannot plausibly consist of zeros.

    It is a vector of a sparse matrix, an index, or a dense matrix of which `column_indices` are read.
    """
    has_genes = array.ndim == 2 and array.shape[1] > MAX_USUAL_PANEL_SIZE
    for path, ranges in _find_missing_chunks(store_path, array):
        if column_indices is not None and not any(index in ranges[-1] for index in column_indices):
            continue
        size = math.prod(map(len, ranges))
        if size > 1 and not (has_genes and (len(ranges[1]) <= _MAX_ZERO_GENE_COUNT or size <= _MAX_ZERO_ENTRY_COUNT)):
            raise _create_error(path, ranges)


def check_coordinate_chunks(store_path: Path, array: Any) -> None:
    """Raise InputError if the dense `array` lacks a chunk of x or y. A third axis may well be zero."""
    for path, ranges in _find_missing_chunks(store_path, array):
        if len(ranges[0]) > 1 and ranges[-1].start < 2:
            raise _create_error(path, ranges)


def check_column_chunks(store_path: Path, array: Any, may_be_constant: bool) -> None:
    """Raise InputError if the vector `array` lacks a chunk, unless the rows on both sides continue its fill value.

    A vector without any chunk is accepted only with `may_be_constant`.
    """
    missing_chunks = list(_find_missing_chunks(store_path, array))
    is_absent = sum(len(ranges[0]) for _, ranges in missing_chunks) == array.shape[0]
    for path, ranges in missing_chunks:
        rows = ranges[0]
        values = array[max(rows.start - _BOUNDARY_ROW_COUNT, 0) : rows.stop + _BOUNDARY_ROW_COUNT]
        if len(rows) > 1 and ((is_absent and not may_be_constant) or len(np.unique(values)) > 1):
            raise _create_error(path, ranges)
