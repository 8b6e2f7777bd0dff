"""Rows of 4-bit values. A row's levels divide the range from minus to plus its peak evenly.

In a row of `n` bytes, byte `i` holds column `i` in its lower half and column `n + i` in its upper half.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.wire import get_array
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array

MAX_PEAK = 255


@compile_borrowing
def _pack_rows(values: Array, level_count: int, levels: Array, codes: Array, peaks: Array) -> None:
    middle, upper_levels = np.float32(level_count / 2), levels[codes.shape[1] :]
    for row in range(len(values)):
        peak = np.int32(0)
        for column in range(values.shape[1]):
            peak = max(peak, abs(np.int32(values[row, column])))
        peaks[row] = min(peak, np.int32(MAX_PEAK))
        scale = middle / np.float32(max(peak, np.int32(1)))
        for column in range(values.shape[1]):
            level = np.int32(np.float32(values[row, column]) * scale + middle)
            levels[column] = min(level, np.int32(level_count - 1))
        for column in range(codes.shape[1]):
            codes[row, column] = levels[column] | upper_levels[column] << 4


@compile_borrowing
def _unpack_rows(codes: Array, peaks: Array, level_count: int, values: Array) -> None:
    middle = np.float32(level_count / 2)
    for row in range(len(codes)):
        step, lower, upper = np.float32(peaks[row]) / middle, values[row], values[row, codes.shape[1] :]
        for column in range(codes.shape[1]):
            lower[column] = (np.float32(np.int32(codes[row, column] & 15)) - (middle - np.float32(0.5))) * step
            upper[column] = (np.float32(np.int32(codes[row, column] >> 4)) - (middle - np.float32(0.5))) * step


def get_packed_rows(arrays: Arrays, name: str, row_count: int | None, byte_count: int) -> Arrays:
    """Return the received arrays `NAME_codes` and `NAME_peaks` after checking their types and shapes."""
    codes = get_array(arrays, f"{name}_codes", np.uint8, row_count, byte_count)
    return {f"{name}_codes": codes, f"{name}_peaks": get_array(arrays, f"{name}_peaks", np.uint8, len(codes))}


class RowCode(NamedTuple):
    """The encoding of a matrix as the arrays `NAME_codes` and `NAME_peaks`."""

    name: str
    level_count: int
    """The number of levels, at most 16. An odd count keeps zeros exact."""

    def count_row_bytes(self, column_count: int) -> int:
        return -(-column_count // 2)

    def pack_rows(self, values: Array) -> Arrays:
        """Encode the int16 `values`. A row above `MAX_PEAK` is scaled down."""
        byte_count = self.count_row_bytes(values.shape[1])
        codes, peaks = np.empty((len(values), byte_count), np.uint8), np.empty(len(values), np.uint8)
        levels = np.zeros(2 * byte_count, np.int32)
        _pack_rows(freeze_array(values, np.int16), self.level_count, levels, codes, peaks)
        return {f"{self.name}_codes": codes, f"{self.name}_peaks": peaks}

    def unpack_rows(self, arrays: Arrays, row_count: int | None, column_count: int) -> Array:
        """Return the float32 rows."""
        codes, peaks = get_packed_rows(arrays, self.name, row_count, self.count_row_bytes(column_count)).values()
        values = np.empty((len(codes), 2 * codes.shape[1]), np.float32)
        _unpack_rows(codes, peaks, self.level_count, values)
        return np.ascontiguousarray(values[:, :column_count])


# journal/wire-precision.md has the accuracy with other numbers of bits.
SCORE_CODE = RowCode("score", 15)
LINK_CODE = RowCode("link", 16)


@compile_borrowing
def _center_rows(values: Array, differences: Array, middles: Array) -> None:
    for row in range(len(values)):
        lowest = highest = values[row, 0]
        for column in range(values.shape[1]):
            lowest, highest = min(lowest, values[row, column]), max(highest, values[row, column])
        middles[row] = middle = (lowest + highest) >> 1
        for column in range(values.shape[1]):
            differences[row, column] = values[row, column] - middle


def pack_links(links: Array) -> Arrays:
    """Encode the int8 `links` as differences from the middle of each row's range."""
    differences, middles = np.empty(links.shape, np.int16), np.empty(len(links), np.int8)
    _center_rows(freeze_array(links, np.int8), differences, middles)
    return LINK_CODE.pack_rows(differences) | {"link_middles": middles}


def unpack_links(arrays: Arrays, link_count: int) -> Array:
    links = LINK_CODE.unpack_rows(arrays, None, link_count)
    links += arrays["link_middles"][:, None].astype(np.float32)
    return links
