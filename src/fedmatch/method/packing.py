"""Rows of an even number of 4-bit values. Each row has its own peak, its largest magnitude, which is 7.5 steps.

Byte `i` of a row of `n` bytes holds column `i` in its lower half and column `n + i` in its upper half.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.wire import get_array
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import freeze_array

MAX_PEAK = 255
_MAX_LEVEL = 7
_STEP_COUNT = np.float32(_MAX_LEVEL + 0.5)


def count_row_bytes(column_count: int) -> int:
    return column_count // 2


@compile_inlined
def _encode_level(value: int, scale: np.float32) -> np.int32:
    level = np.int32(np.rint(np.float32(value) * scale))
    return np.int32(min(max(level, np.int32(-_MAX_LEVEL)), np.int32(_MAX_LEVEL)) + _MAX_LEVEL)


@compile_borrowing
def _pack_rows(values: Array, levels: Array, codes: Array, peaks: Array) -> None:
    upper_levels = levels[codes.shape[1] :]
    for row in range(len(values)):
        peak = np.int32(0)
        for column in range(values.shape[1]):
            peak = max(peak, abs(np.int32(values[row, column])))
        peaks[row] = min(peak, np.int32(MAX_PEAK))
        scale = _STEP_COUNT / np.float32(max(peak, np.int32(1)))
        for column in range(values.shape[1]):
            levels[column] = _encode_level(values[row, column], scale)
        for column in range(codes.shape[1]):
            codes[row, column] = levels[column] | upper_levels[column] << 4


@compile_borrowing
def _unpack_rows(codes: Array, peaks: Array, values: Array) -> None:
    for row in range(len(codes)):
        step, lower, upper = np.float32(peaks[row]) / _STEP_COUNT, values[row], values[row, codes.shape[1] :]
        for column in range(codes.shape[1]):
            lower[column] = np.float32(np.int32((codes[row, column] & 15) - _MAX_LEVEL)) * step
            upper[column] = np.float32(np.int32((codes[row, column] >> 4) - _MAX_LEVEL)) * step


def pack_rows(name: str, values: Array) -> Arrays:
    """Return the arrays `NAME_codes` and `NAME_peaks` of the int16 `values`. A row above `MAX_PEAK` is scaled down."""
    byte_count = count_row_bytes(values.shape[1])
    codes, peaks = np.empty((len(values), byte_count), np.uint8), np.empty(len(values), np.uint8)
    _pack_rows(freeze_array(values, np.int16), np.zeros(2 * byte_count, np.int32), codes, peaks)
    return {f"{name}_codes": codes, f"{name}_peaks": peaks}


def get_packed_rows(arrays: Arrays, name: str, row_count: int | None, column_count: int) -> Arrays:
    """Return the two received arrays of `name` after checking their types and shapes."""
    codes = get_array(arrays, f"{name}_codes", np.uint8, row_count, count_row_bytes(column_count))
    return {f"{name}_codes": codes, f"{name}_peaks": get_array(arrays, f"{name}_peaks", np.uint8, len(codes))}


def unpack_rows(arrays: Arrays, name: str, column_count: int) -> Array:
    """Return the float32 rows that `pack_rows` has encoded under `name`."""
    codes, peaks = get_packed_rows(arrays, name, None, column_count).values()
    values = np.empty((len(codes), column_count), np.float32)
    _unpack_rows(codes, peaks, values)
    return values
