"""A compact form of sparse rows, with one byte for a typical count. See journal/prepare-sampling.md."""

from collections.abc import Sequence
from itertools import starmap
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, compute_offsets
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import freeze_array

_ESCAPE = 15
_CODES = np.arange(_ESCAPE, dtype=np.uint8)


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


@compile_inlined
def _compute_level(value: np.float32) -> np.int32:
    level = np.int32(min(value, np.float32(_ESCAPE)) if value > np.float32(1) else np.float32(1))
    return np.int32(level - 1 if np.float32(level) == value else _ESCAPE)


@compile_borrowing
def _pack_entries(block: Block, rows: Array, codes: Array, gaps: Array, values: Array) -> tuple[int, int]:
    """Return the numbers of `gaps` and `values`. The loops have no branch, so they write one past the last of each."""
    code_count, gap_count, value_count = 0, np.uint64(0), np.uint64(0)
    for row in rows:
        features = block.features[block.offsets[row] : block.offsets[row + 1]]
        row_values, row_codes = block.values[block.offsets[row] : block.offsets[row + 1]], codes[code_count:]
        code_count, previous, max_level = code_count + len(features), -1, np.int32(0)
        for entry in range(len(features)):  # This one vectorises.
            level = _compute_level(row_values[entry])
            row_codes[entry], max_level = level << 4, max(max_level, level)
        if max_level == _ESCAPE:
            for entry in range(len(features)):
                values[value_count] = row_values[entry]
                value_count += np.uint64(row_codes[entry] == _ESCAPE << 4)
        for entry in range(len(features)):
            gaps[gap_count] = gap = features[entry] - previous - 1
            row_codes[entry] |= min(gap, _ESCAPE)
            previous, gap_count = features[entry], gap_count + np.uint64(gap >= _ESCAPE)
    return int(gap_count), int(value_count)


def pack_rows(block: Block, rows: Array) -> PackedRows:
    """Pack the int64 `rows` of `block`."""
    lengths = (block.offsets[rows + 1] - block.offsets[rows]).astype(np.int32)
    count = int(lengths.sum())
    codes, gaps, values = np.empty(count, np.uint8), np.empty(count + 1, np.int32), np.empty(count + 1, np.float32)
    gap_count, value_count = _pack_entries(block, rows, codes, gaps, values)
    return PackedRows(lengths, codes, gaps[:gap_count].copy(), values[:value_count].copy())


@compile_inlined
def _count_escapes(codes: Array) -> tuple[np.uint32, np.uint32]:
    gap_count = value_count = np.uint32(0)
    for index in range(len(codes)):  # This one vectorises.
        gap_count = np.uint32(gap_count + np.uint32(codes[index] & _ESCAPE == _ESCAPE))
        value_count = np.uint32(value_count + np.uint32(codes[index] >= _ESCAPE << 4))
    return gap_count, value_count


@compile_borrowing
def _unpack_entries(lengths: Array, codes: Array, steps: Array, values: Array, rows: Array, block: Block) -> None:
    """`steps` and `values` start with the meanings of the codes below `_ESCAPE`, so the loop needs no branch."""
    code_count, step_index, value_index = 0, np.uint64(0), np.uint64(0)
    for index in range(len(rows)):
        row_codes, feature = codes[code_count : code_count + lengths[index]], -1
        code_count += len(row_codes)
        if rows[index] < 0:
            gap_count, value_count = _count_escapes(row_codes)
            step_index, value_index = step_index + np.uint64(gap_count), value_index + np.uint64(value_count)
            continue
        features, row_values = block.features[block.offsets[rows[index]] :], block.values[block.offsets[rows[index]] :]
        for entry in range(len(row_codes)):
            gap, level = np.uint64(row_codes[entry] & _ESCAPE), np.uint64(row_codes[entry] >> 4)
            has_gap, has_value = np.uint64(gap == _ESCAPE), np.uint64(level == _ESCAPE)
            feature += steps[gap + has_gap * step_index]
            features[entry], row_values[entry] = feature, values[level + has_value * value_index]
            step_index, value_index = step_index + has_gap, value_index + has_value


def unpack_rows(parts: Sequence[PackedRows], rows: Array | None = None) -> Block:
    """Return the rows of all `parts`. The int64 `rows` has the row of the result for each of them, or -1 to skip it."""
    lengths = np.concatenate([part.lengths for part in parts])
    rows = np.arange(len(lengths)) if rows is None else rows
    ordered_lengths = np.empty(np.count_nonzero(rows >= 0) + 1, np.int32)  # The last one is for the skipped rows.
    ordered_lengths[rows] = lengths
    offsets, start = compute_offsets(ordered_lengths[:-1]), 0
    block = Block(offsets, np.empty(offsets[-1], np.int32), np.empty(offsets[-1], np.float32))
    for part in parts:
        steps = np.concatenate([_CODES, part.gaps], dtype=np.int32)
        steps += 1
        values, codes = np.concatenate([_CODES + 1, part.values], dtype=np.float32), freeze_array(part.codes, np.uint8)
        _unpack_entries(part.lengths, codes, steps, values, rows[start : start + len(part.lengths)], block)
        start += len(part.lengths)
    return block


def _encode_array(values: Array) -> tuple[str, memoryview]:
    """Return the narrowest exact data type, and the first byte of every element, then the second, and so on."""
    if values.itemsize > 2 and values.min(initial=0) >= 0 and (maximum := values.max(initial=0)) < 2**16:
        narrowed = values.astype(np.min_scalar_type(int(maximum)))
        values = narrowed if values.dtype.kind == "i" or np.array_equal(narrowed, values) else values
    return values.dtype.str, np.ascontiguousarray(values.view(np.uint8).reshape(-1, values.itemsize).T).ravel().data


def _decode_array(data_type: str, content: memoryview) -> Array:
    planes = np.frombuffer(content.toreadonly(), np.uint8).reshape(np.dtype(data_type).itemsize, -1)
    return (np.stack(list(planes), axis=1) if len(planes) > 1 else planes).ravel().view(data_type)


def encode_rows(packed: PackedRows) -> bytes:
    """Return a MessagePack list with the data type and the byte planes of each array."""
    return msgspec.msgpack.encode(list(map(_encode_array, packed)))


def decode_rows(data: bytes | memoryview) -> PackedRows:
    """The data types of the arrays may be narrower than those of `pack_rows`."""
    lengths, *others = starmap(_decode_array, msgspec.msgpack.decode(data, type=list[tuple[str, memoryview]]))
    return PackedRows(lengths.astype(np.int32), *others)
