"""Rows of values with a few bits each. A row's levels divide the range from minus to plus its peak evenly.

In a row of `n` bytes, byte `i` holds the columns `i`, `n + i` and so on, from its lowest bits.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.wire import get_array
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array

MAX_PEAK = 255


@compile_borrowing
def _pack_rows(values: Array, bit_count: int, level_count: int, levels: Array, codes: Array, peaks: Array) -> None:
    middle, byte_count = np.float32(level_count / 2), codes.shape[1]
    for row in range(len(values)):
        peak = np.int32(0)
        for column in range(values.shape[1]):
            peak = max(peak, abs(np.int32(values[row, column])))
        peaks[row] = min(peak, np.int32(MAX_PEAK))
        scale = middle / np.float32(max(peak, np.int32(1)))
        for column in range(values.shape[1]):
            level = np.int32(np.float32(values[row, column]) * scale + middle)
            levels[column] = min(level, np.int32(level_count - 1))
        for part in range(8 // bit_count):
            part_levels = levels[part * byte_count :]
            for column in range(byte_count):
                codes[row, column] |= part_levels[column] << part * bit_count


@compile_borrowing
def _unpack_rows(codes: Array, peaks: Array, bit_count: int, level_count: int, values: Array) -> None:
    middle, mask, byte_count = np.float32(level_count / 2), (1 << bit_count) - 1, codes.shape[1]
    for row in range(len(codes)):
        step = np.float32(peaks[row]) / middle
        for part in range(8 // bit_count):
            part_values = values[row, part * byte_count :]
            for column in range(byte_count):
                level = np.int32(codes[row, column] >> part * bit_count & mask)
                part_values[column] = (np.float32(level) - (middle - np.float32(0.5))) * step


class RowCode(NamedTuple):
    """The encoding of a matrix as the arrays `NAME_codes` and `NAME_peaks`."""

    name: str
    level_count: int
    """At most 16. An odd count keeps zeros exact."""

    @property
    def bit_count(self) -> int:
        return 2 if self.level_count <= 4 else 4

    def count_row_bytes(self, column_count: int) -> int:
        return -(-column_count * self.bit_count // 8)

    def pack_rows(self, values: Array) -> Arrays:
        """Encode the int16 `values`. A row above `MAX_PEAK` is scaled down."""
        byte_count = self.count_row_bytes(values.shape[1])
        codes, peaks = np.zeros((len(values), byte_count), np.uint8), np.empty(len(values), np.uint8)
        levels = np.zeros(8 // self.bit_count * byte_count, np.int32)
        _pack_rows(freeze_array(values, np.int16), self.bit_count, self.level_count, levels, codes, peaks)
        return {f"{self.name}_codes": codes, f"{self.name}_peaks": peaks}

    def get_arrays(self, arrays: Arrays, row_count: int | None, column_count: int) -> Arrays:
        """Return the two received arrays after checking their types and shapes."""
        codes = get_array(arrays, f"{self.name}_codes", np.uint8, row_count, self.count_row_bytes(column_count))
        peaks = get_array(arrays, f"{self.name}_peaks", np.uint8, len(codes))
        return {f"{self.name}_codes": codes, f"{self.name}_peaks": peaks}

    def unpack_rows(self, arrays: Arrays, row_count: int | None, column_count: int) -> Array:
        """Return the float32 rows."""
        codes, peaks = self.get_arrays(arrays, row_count, column_count).values()
        values = np.empty((len(codes), 8 // self.bit_count * codes.shape[1]), np.float32)
        _unpack_rows(codes, peaks, self.bit_count, self.level_count, values)
        return np.ascontiguousarray(values[:, :column_count])


# journal/wire-precision.md has the accuracy with other numbers of bits.
SCORE_CODE = RowCode("score", 15)
LINK_CODE = RowCode("link", 16)
DIRECTION_CODE = RowCode("direction", 4)


def pack_links(links: Array) -> Arrays:
    """Encode the int8 `links` as differences from the middle of each row's range."""
    columns = np.ascontiguousarray(links.T, np.int16)
    middles = (columns.min(axis=0) + columns.max(axis=0)) // 2
    return LINK_CODE.pack_rows(links - middles[:, None]) | {"link_middles": middles.astype(np.int8)}


def unpack_links(arrays: Arrays, link_count: int) -> Array:
    links = LINK_CODE.unpack_rows(arrays, None, link_count)
    links += arrays["link_middles"][:, None].astype(np.float32)
    return links
