"""The first pass over a source: validation, hashes and a sample of cells.

Later steps take the cells in the order of their hashes, so no result depends on the order or the names of the rows.
"""

import hashlib
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import (
    Block,
    compute_offsets,
    concatenate_blocks,
    get_block_ranges,
    read_block,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import compile_kernel

_MAX_SAMPLE_CELLS = 150_000
_MAX_SAMPLE_ENTRIES = 48_000_000
_ENTRIES_PER_SAMPLE_BLOCK = 2**19
EMPTY_HASH = 0


class SourceScan(NamedTuple):
    source_hash: bytes
    """The SHA-256 of the feature names, the cell names and the values, in the order of the source."""
    cell_hashes: Array
    """uint64[input row]: a hash of the cell's values, which is `EMPTY_HASH` if all are zero."""
    sample: Block
    """The non-empty cells with the smallest hashes, in the order of the source."""
    sample_hashes: Array

    def select_sample(self, hashes: Array) -> list[Block]:
        """Return the sampled cells among those with the ascending, distinct `hashes`, in that order."""
        sample_hashes, rows = np.unique(self.sample_hashes, return_index=True)
        rows = rows[np.isin(sample_hashes, hashes, assume_unique=True)]
        block_indices = np.cumsum(np.diff(self.sample.offsets)[rows]) // _ENTRIES_PER_SAMPLE_BLOCK
        return [self.sample.take_rows(part) for part in np.split(rows, np.flatnonzero(np.diff(block_indices)) + 1)]


def encode_cell_names(cell_names: Any) -> tuple[Array, Array]:
    """Return the int64 offsets and the UTF-8 bytes of a pyarrow string array."""
    offsets = compute_offsets(pc.binary_length(cell_names).to_numpy())
    names = pa.chunked_array([cell_names]).cast(pa.large_string()).combine_chunks()
    start = np.frombuffer(names.buffers()[1], np.int64)[names.offset]
    return offsets, np.frombuffer(names.buffers()[2], np.uint8)[start : start + offsets[-1]]


@compile_kernel
def hash_rows(block: Block) -> Array:
    """Return each row's sum of the SplitMix64 finaliser over its pairs of feature and value."""
    hashes, bits = np.empty(len(block.offsets) - 1, np.uint64), block.values.view(np.uint32)
    for row in range(len(hashes)):
        features = block.features[block.offsets[row] : block.offsets[row + 1]]
        values, total = bits[block.offsets[row] : block.offsets[row + 1]], np.uint64(EMPTY_HASH)
        for entry in range(len(values)):
            state = np.uint64(features[entry]) << np.uint64(32) | np.uint64(values[entry])
            state = (state ^ state >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
            state = (state ^ state >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
            total += state ^ state >> np.uint64(31)
        hashes[row] = total
    return hashes


def _check_values(block: Block, first_row: int, source: CellSource, value_scale: ValueScale) -> None:
    if len(block.values) == 0:
        return
    minimum, maximum = block.values.min(), block.values.max()
    if not (np.isfinite(minimum) and np.isfinite(maximum)):
        entry, cause = np.argmin(np.isfinite(block.values)), "NaN or infinite values"
    elif value_scale == "counts" and minimum < 0:
        entry, cause = np.argmax(block.values < 0), "negative counts"
    else:
        return
    row = first_row + np.searchsorted(block.offsets, entry, side="right")
    raise InputError(
        f"the matrix contains {cause}: feature {source.feature_names[block.features[entry]]!r} "
        f"of cell {row} (counting from 1) is {block.values[entry]}"
    )


def _hash_arrays(*arrays: Array) -> bytes:
    digest = hashlib.sha256()
    for array in arrays:
        digest.update(array.data)
    return digest.digest()


def scan_source(source: CellSource, cell_names: Any, value_scale: ValueScale, workers: Workers) -> SourceScan:
    """Validate, hash and sample `source`. The hash covers the feature names, `cell_names` and the values."""
    pa.default_memory_pool().release_unused()  # Reading 5 million names leaves over 1 GB of freed pages in the pool.
    initial_rate = min(1.0, _MAX_SAMPLE_CELLS / source.cell_count)
    cell_hashes = np.empty(source.cell_count, np.uint64)

    def subsample_block(block: Block, hashes: Array, rate: float) -> tuple[Block, Array]:
        is_sampled = (hashes != EMPTY_HASH) & (hashes >> 32 < rate * 2**32)
        return block.select_rows(is_sampled), hashes[is_sampled]

    def scan_block(rows: slice) -> tuple[bytes, Block, Array]:
        block = read_block(source, rows)
        _check_values(block, rows.start, source, value_scale)
        cell_hashes[rows] = hash_rows(block)
        return _hash_arrays(*block), *subsample_block(block, cell_hashes[rows], initial_rate)

    digest = hashlib.sha256(msgspec.json.encode([source.cell_count, source.feature_names]))
    digest.update(_hash_arrays(*encode_cell_names(cell_names)))
    sample: list[tuple[Block, Array]] = []
    rate, entry_count = initial_rate, 0
    for block_hash, block, hashes in workers.map_items(scan_block, get_block_ranges(source), "Reading"):
        digest.update(block_hash)
        sample.append(subsample_block(block, hashes, rate))
        entry_count += len(sample[-1][0].values)
        while entry_count > _MAX_SAMPLE_ENTRIES:
            rate *= 0.8
            for index, item in enumerate(sample):
                sample[index] = subsample_block(*item, rate)
            entry_count = sum(len(block.values) for block, _ in sample)
    blocks, sample_hashes = zip(*sample, strict=True)
    return SourceScan(digest.digest(), cell_hashes, concatenate_blocks(list(blocks)), np.concatenate(sample_hashes))
