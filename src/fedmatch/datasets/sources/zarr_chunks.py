"""Detects an incomplete copy of a Zarr store. Zarr reads a missing chunk as zeros, and writes no chunk of zeros."""

import math
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import Any

from fedmatch.datasets.sources.columns import MAX_USUAL_PANEL_SIZE
from fedmatch.errors import InputError

_MAX_ZERO_GENE_COUNT = 50
"""The number of adjacent genes that may all be zero in the cells of a chunk."""
_MAX_ZERO_ENTRY_COUNT = 5000


def _find_missing_chunks(store_path: Path, array: Any) -> Iterator[tuple[Path, list[int]]]:
    """Yield the path and the shape of each chunk or shard of `array` that has no file."""
    chunk_shape = getattr(array, "shards", None) or array.chunks
    sizes = [
        [min(step, size - start) for start in range(0, size, max(step, 1))]
        for size, step in zip(array.shape, chunk_shape, strict=True)
    ]
    for position in product(*(range(len(axis)) for axis in sizes)):
        if hasattr(array, "metadata"):
            keys = [array.metadata.encode_chunk_key(position)]
        else:  # Version 2 of the library does not expose the separator.
            keys = [separator.join(map(str, position)) for separator in "./"]
        if not any((store_path / array.path / key).exists() for key in keys):
            yield Path(array.path, keys[0]), [axis[index] for axis, index in zip(sizes, position, strict=True)]


def check_chunks(store_path: Path, array: Any) -> None:
    """Raise InputError if `array` lacks a chunk that cannot plausibly consist of zeros.

    It is a dense matrix, a vector of a sparse one, or an index.
    """
    has_genes = array.ndim == 2 and array.shape[1] > MAX_USUAL_PANEL_SIZE
    for path, shape in _find_missing_chunks(store_path, array):
        size = math.prod(shape)
        if size > 1 and not (has_genes and (shape[1] <= _MAX_ZERO_GENE_COUNT or size <= _MAX_ZERO_ENTRY_COUNT)):
            raise InputError(
                f"it lacks the chunk {path}, as after an interrupted copy; copy it again, or save it as h5ad if "
                f"those {size:,} values are all zero"
            )
