"""The first pass over a source: validation, the content hash and a sample of cells."""

import hashlib
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, get_block_ranges, read_block
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.scale import ValueScale
from fedmatch.errors import InputError

_MAX_SAMPLE_CELLS = 150_000
_MAX_SAMPLE_ENTRIES = 48_000_000
_GOLDEN_RATIO_FRACTION = 0.6180339887498949


class SourceScan(NamedTuple):
    content_hash: bytes
    is_empty: Array
    """bool[cell]: every value of the cell is zero."""
    sample: list[Block]
    """Non-empty cells, spread evenly over the file."""


def encode_cell_names(cell_names: Any) -> tuple[Array, Array]:
    """Return the int64 offsets and the UTF-8 bytes of a pyarrow string array."""
    offsets = compute_offsets(pc.binary_length(cell_names).to_numpy())
    names = pa.chunked_array([cell_names]).cast(pa.large_string()).combine_chunks()
    start = np.frombuffer(names.buffers()[1], np.int64)[names.offset]
    return offsets, np.frombuffer(names.buffers()[2], np.uint8)[start : start + offsets[-1]]


def compute_priorities(rows: slice) -> Array:
    """Return a number in [0, 1) for each row. Those below any rate cover sorted and periodic inputs evenly."""
    return np.arange(rows.start, rows.stop) * _GOLDEN_RATIO_FRACTION % 1.0


def select_sample(cells: Array, sample_size: int) -> Array:
    """Return about `sample_size` evenly spread elements of `cells`, or all of them if there are fewer."""
    return cells[compute_priorities(slice(0, len(cells))) < sample_size / len(cells)]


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
    is_empty = np.empty(source.cell_count, bool)

    def scan_block(rows: slice) -> tuple[bytes, Block, Array]:
        block = read_block(source, rows)
        _check_values(block, rows.start, source, value_scale)
        is_empty[rows] = np.diff(block.offsets) == 0
        priorities = compute_priorities(rows)
        is_sampled = (priorities < initial_rate) & ~is_empty[rows]
        return _hash_arrays(*block), block.select_rows(is_sampled), priorities[is_sampled]

    digest = hashlib.sha256(msgspec.json.encode([source.cell_count, source.feature_names]))
    digest.update(_hash_arrays(*encode_cell_names(cell_names)))
    sample: list[tuple[Block, Array]] = []
    rate, entry_count = initial_rate, 0

    def subsample_block(block: Block, priorities: Array) -> tuple[Block, Array]:
        return block.select_rows(priorities < rate), priorities[priorities < rate]

    for block_hash, block, priorities in workers.map_items(scan_block, get_block_ranges(source), "Reading"):
        digest.update(block_hash)
        sample.append(subsample_block(block, priorities))
        entry_count += len(sample[-1][0].values)
        while entry_count > _MAX_SAMPLE_ENTRIES:
            rate *= 0.8
            for index, item in enumerate(sample):
                sample[index] = subsample_block(*item)
            entry_count = sum(len(block.values) for block, _ in sample)
    return SourceScan(digest.digest(), is_empty, _merge_blocks([block for block, _ in sample]))


def _merge_blocks(blocks: list[Block], min_entry_count: int = 2**19) -> list[Block]:
    """Concatenate consecutive `blocks` until each has `min_entry_count` entries."""
    merged, group = [], []
    for index, block in enumerate(blocks):
        group.append(block)
        if index == len(blocks) - 1 or sum(len(member.values) for member in group) >= min_entry_count:
            offsets, features, values = zip(*group, strict=True)
            lengths = np.concatenate([np.diff(member) for member in offsets])
            merged.append(Block(compute_offsets(lengths), np.concatenate(features), np.concatenate(values)))
            group = []
    return merged
