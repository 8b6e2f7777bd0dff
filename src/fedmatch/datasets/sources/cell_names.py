"""Cell names in blocks. Their hashes show whether they are unique, with 8 bytes of memory for each."""

from collections.abc import Sequence

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from anndata.utils import make_index_unique

from fedmatch.arrays import Array
from fedmatch.datasets.sources.matrices import TemporaryArrays, collect_rows
from fedmatch.datasets.sources.text import TemporaryText, Text, resize_blocks
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.storage.limits import check_memory

_FNV_OFFSET = 0xCBF29CE484222325
_BYTES_PER_PYTHON_NAME = 250
_NAMES_PER_JOIN = 2**18


def encode_cell_names(cell_names: pa.Array) -> tuple[Array, Array]:
    """Return the int64 offsets, which start at 0, and the read-only UTF-8 bytes of a string array."""
    names = pa.chunked_array([cell_names]).cast(pa.large_string()).combine_chunks()
    _, offset_buffer, text_buffer = names.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64)[names.offset : names.offset + len(names) + 1]
    text = np.frombuffer(memoryview(text_buffer or b"").toreadonly(), np.uint8)
    return offsets - offsets[0], text[offsets[0] : offsets[-1]]


@compile_borrowing
def _hash_texts(offsets: Array, data: Array, seed: np.uint64, hashes: Array) -> None:
    for row in range(len(hashes)):
        state = seed
        for index in range(np.uint64(offsets[row]), np.uint64(offsets[row + 1])):
            state = (state ^ np.uint64(data[index])) * np.uint64(0x100000001B3)
        state = (state ^ state >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ state >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
        hashes[row] = state ^ state >> np.uint64(31)


def hash_names(names: pa.Array, seed: int = _FNV_OFFSET) -> Array:
    """Return the FNV-1a hash of each name, after the SplitMix64 finaliser."""
    hashes = np.empty(len(names), np.uint64)
    _hash_texts(*encode_cell_names(names), np.uint64(seed), hashes)
    return hashes


def _count_repeats(hashes: Array) -> int:
    """Sort `hashes` in place, and return how many equal an earlier one."""
    hashes.sort()
    return int(np.count_nonzero(hashes[1:] == hashes[:-1]))


def _hash_text(text: TemporaryText, seed: int = _FNV_OFFSET) -> Array:
    return collect_rows((hash_names(names, seed) for names in text), (text.value_count,), np.uint64)


def has_duplicates(text: TemporaryText) -> bool:
    """A missing name counts as one. Two independent hashes do not both collide."""
    has_nulls = any(names.null_count for names in text)
    return has_nulls or all(_count_repeats(_hash_text(text, seed)) for seed in (_FNV_OFFSET, 1))


def join_texts(texts: Sequence[Text], arrays: TemporaryArrays) -> TemporaryText:
    """Return each cell's values in `texts` with underscores between them."""
    result = TemporaryText(arrays)
    for blocks in zip(*(resize_blocks(text, _NAMES_PER_JOIN) for text in texts), strict=True):
        result.append_values(pc.binary_join_element_wise(*blocks, "_"))
    return result


def _count_earlier_copies(hashes: Array) -> Array:
    order = np.argsort(hashes, kind="stable").astype(np.int32)
    hashes.sort()
    ranks = np.arange(len(hashes), dtype=np.int32)
    ranks[1:] -= np.maximum.accumulate(ranks[1:] * (hashes[1:] != hashes[:-1]))
    counts = np.empty_like(ranks)
    counts[order] = ranks
    return counts


def _append_suffixes(text: TemporaryText, arrays: TemporaryArrays) -> TemporaryText:
    counts, result = _count_earlier_copies(_hash_text(text)), TemporaryText(arrays)
    for names in text:
        numbers = pa.array(counts[result.value_count : result.value_count + len(names)])
        suffixed = pc.binary_join_element_wise(names, numbers.cast(pa.string()), "-")
        result.append_values(pc.if_else(pc.greater(numbers, 0), suffixed, names))
    return result


def make_names_unique(text: TemporaryText, arrays: TemporaryArrays) -> TemporaryText:
    """Return `text` itself if it has no repeated name, and otherwise the names of `make_index_unique`."""
    has_nulls = any(names.null_count for names in text)
    if not has_nulls:
        if not (repeat_count := _count_repeats(_hash_text(text))):
            return text
        has_collision = repeat_count != _count_repeats(_hash_text(text, 1))
        if not (has_collision or _count_repeats(_hash_text(result := _append_suffixes(text, arrays)))):
            return result
    cell_count = text.value_count
    check_memory(_BYTES_PER_PYTHON_NAME * cell_count, f"numbering the repeated names of {cell_count:,} cells")
    index, result = pd.Index(pa.chunked_array(text, pa.string()).to_pandas()), TemporaryText(arrays)
    result.append_values(pa.array(make_index_unique(index), pa.string()))
    return result if has_nulls or not index.is_unique else text
