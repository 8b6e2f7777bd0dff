"""A compact form of sparse rows, with one byte for a typical count. See journal/prepare-sampling.md."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array

_ESCAPE = 15


class PackedRows(NamedTuple):
    """The form of a row does not depend on the other rows."""

    lengths: Array
    """int32[row]: the number of entries."""
    codes: Array
    """uint8[entry]. The low 4 bits hold the number of skipped features, and the high ones the value minus 1."""
    gaps: Array
    """int32: the numbers of skipped features whose code is `_ESCAPE`."""
    values: Array
    """float32: the values whose code is `_ESCAPE`."""

    def slice_rows(self, start: int, stop: int) -> "PackedRows":
        if start == 0 and stop >= len(self.lengths):
            return self
        ends = [self.lengths[:bound].sum() for bound in (start, stop)]
        gap_ends = (np.count_nonzero(self.codes[:end] & _ESCAPE == _ESCAPE) for end in ends)
        value_ends = (np.count_nonzero(self.codes[:end] >> 4 == _ESCAPE) for end in ends)
        return PackedRows(
            self.lengths[start:stop],
            self.codes[slice(*ends)],
            self.gaps[slice(*gap_ends)],
            self.values[slice(*value_ends)],
        )


@compile_borrowing
def _pack_entries(block: Block, rows: Array, codes: Array, gaps: Array, values: Array) -> tuple[int, int]:
    """Return the numbers of `gaps` and `values`. The loop has no branch, so it writes one past the last of each."""
    code_count = gap_count = value_count = np.uint64(0)
    for row in rows:
        previous = -1
        for entry in range(np.uint64(block.offsets[row]), np.uint64(block.offsets[row + 1])):
            gap, value = block.features[entry] - previous - 1, block.values[entry]
            previous = block.features[entry]
            is_small = (value >= 1) & (value <= _ESCAPE) & (value == np.rint(value))
            codes[code_count] = min(gap, _ESCAPE) | (np.int32(value if is_small else np.float32(_ESCAPE + 1)) - 1) << 4
            gaps[gap_count], values[value_count] = gap, value
            code_count += np.uint64(1)
            gap_count += np.uint64(gap >= _ESCAPE)
            value_count += np.uint64(not is_small)
    return int(gap_count), int(value_count)


def pack_rows(block: Block, rows: Array) -> PackedRows:
    """Pack the int64 `rows` of `block`."""
    lengths = (block.offsets[rows + 1] - block.offsets[rows]).astype(np.int32)
    count = int(lengths.sum())
    codes, gaps, values = np.empty(count, np.uint8), np.empty(count + 1, np.int32), np.empty(count + 1, np.float32)
    gap_count, value_count = _pack_entries(block, rows, codes, gaps, values)
    return PackedRows(lengths, codes, gaps[:gap_count].copy(), values[:value_count].copy())


@compile_borrowing
def _unpack_entries(packed: PackedRows, rows: Array, block: Block) -> None:
    """`packed.gaps` and `packed.values` have one further element, which the loop without a branch may read."""
    code_index = gap_index = value_index = np.uint64(0)
    for row in rows:
        feature = -1
        for entry in range(np.uint64(block.offsets[row]), np.uint64(block.offsets[row + 1])):
            gap, level = packed.codes[code_index] & _ESCAPE, packed.codes[code_index] >> 4
            feature += 1 + gap + (packed.gaps[gap_index] - _ESCAPE & -np.int64(gap == _ESCAPE))
            escaped, small = np.float32(packed.values[value_index]).view(np.int32), np.float32(level + 1).view(np.int32)
            block.features[entry] = feature
            block.values[entry] = np.int32(small ^ (small ^ escaped) & -np.int64(level == _ESCAPE)).view(np.float32)
            code_index += np.uint64(1)
            gap_index += np.uint64(gap == _ESCAPE)
            value_index += np.uint64(level == _ESCAPE)


def unpack_rows(parts: Sequence[PackedRows], rows: Array | None = None) -> Block:
    """Return the rows of all `parts`. The int64 permutation `rows` has the row of the result for each of them."""
    lengths = np.concatenate([part.lengths for part in parts])
    rows = np.arange(len(lengths)) if rows is None else rows
    lengths[rows] = lengths.copy()
    offsets, start = compute_offsets(lengths), 0
    block = Block(offsets, np.empty(offsets[-1], np.int32), np.empty(offsets[-1], np.float32))
    for part in parts:
        gaps, values = np.zeros(len(part.gaps) + 1, np.int32), np.zeros(len(part.values) + 1, np.float32)
        gaps[:-1], values[:-1] = part.gaps, part.values
        codes = freeze_array(part.codes, np.uint8)
        _unpack_entries(PackedRows(part.lengths, codes, gaps, values), rows[start : start + len(part.lengths)], block)
        start += len(part.lengths)
    return block


def _narrow_array(values: Array) -> Array:
    with np.errstate(invalid="ignore"):
        narrowed = values.astype(np.uint16) if values.itemsize > 2 else values
    return narrowed if np.array_equal(narrowed, values) else values


def encode_rows(packed: PackedRows) -> bytes:
    """Return a MessagePack list with the data type and the bytes of each array, which is uint16 if that is exact."""
    return msgspec.msgpack.encode([(array.dtype.str, array.data) for array in map(_narrow_array, packed)])


def decode_rows(data: bytes | memoryview) -> PackedRows:
    """Return read-only arrays. Their data types may be narrower than those of `pack_rows`."""
    items = msgspec.msgpack.decode(data, type=list[tuple[str, memoryview]])
    lengths, *others = (np.frombuffer(content.toreadonly(), data_type) for data_type, content in items)
    return PackedRows(lengths.astype(np.int32), *others)
