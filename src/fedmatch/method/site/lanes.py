"""The arithmetic that the kernels of the cell-level result share.

A kernel keeps its factors and its scratch memory in one record, so that LLVM knows every shape and offset. It maps the
last axis, the lanes, to vector registers. Every sum runs over rows in a fixed order, so their width affects no result.

A word is the int32 `low + 65536 * high`. The upper half of the wrapping product of the words `(a, b)` and `(d, c)` is
`a * c + b * d`, so one multiplication yields two terms of a dot product. A sum of such products holds the dot product
within 1, as long as that and the sum of `a * d` fit into an int16.

A change to a loop's shape can make it ten times slower without changing a result; see journal/speed-candidates.md.
"""

import threading
from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.numerics.kernels import allocate_aligned, compile_expanded, compile_inlined

Record = Any
"""An element of a structured array. In a kernel, its fields are attributes."""
TERM_COUNT = 12
"""Rows in each pass of `multiply_rows`, which needs a multiple of it. That many factors stay in registers."""
DIRECTION_WORD_COUNT = CHOICE_DIMENSION_COUNT // 2
DIRECTION_NORM = 176
"""The integer length of a unit vector; the dot product of two rounded ones fits into an int16."""
MIN_NORM = np.float32(1e-12)


def allocate_zeros(count: int, data_type: Any) -> Array:
    """Return an aligned array. numpy would release the GIL to fill it, and regaining that takes far longer."""
    array = allocate_aligned((count,), data_type)
    np.frombuffer(array, np.uint8).data[:] = bytes(array.nbytes)
    return array


class Scratch(threading.local):
    """Each of `fields` fills the first rows and columns of its field in a record of zeros. Each thread has its own."""

    def __init__(self, data_type: np.dtype[Any], **fields: Any) -> None:
        self.records = allocate_zeros(1, data_type)
        for name, values in fields.items():
            self.records[name][tuple(slice(length) for length in (1, *np.shape(values)))] = values


@compile_expanded
def _get_four(values: Array, start: int) -> Any:
    return values[start], values[start + 1], values[start + 2], values[start + 3]


@compile_expanded
def _add_four(factors: Any, rows: Array, start: int, lane: int) -> Any:
    convert = rows.dtype.type
    first = convert(factors[0] * rows[start, lane] + factors[1] * rows[start + 1, lane])
    return convert(first + convert(factors[2] * rows[start + 2, lane] + factors[3] * rows[start + 3, lane]))


@compile_expanded
def multiply_rows(factors: Array, rows: Array, origin: Any, sums: Array) -> None:
    """Write `origin + factors @ rows` to `sums`. All are float32, or all are int32, which wraps around."""
    for step in range(len(rows) // TERM_COUNT):
        start = step * TERM_COUNT
        first, second, third = _get_four(factors, start), _get_four(factors, start + 4), _get_four(factors, start + 8)
        for lane in range(rows.shape[1]):
            total = sums[lane] if step else sums.dtype.type(origin)
            total = total + _add_four(first, rows, start, lane) + _add_four(second, rows, start + 4, lane)
            sums[lane] = total + _add_four(third, rows, start + 8, lane)


@compile_inlined
def pack_word(low: Any, high: Any) -> np.int32:
    """Return the word of two float32 values, rounded."""
    return np.int32(np.int32(np.rint(low)) + (np.int32(np.rint(high)) << 16))


def pack_columns(values: Array) -> Array:
    """Return the words of each two columns of `values`, rounded, with the even column in the lower half."""
    integers = np.rint(values).astype(np.int32)
    return integers[:, ::2] + (integers[:, 1::2] << 16)


def pack_swapped_columns(values: Array) -> Array:
    """Return the words whose products with those of `pack_columns` are dot products."""
    return pack_columns(values[:, ::-1])[:, ::-1]


@compile_inlined
def unpack_word(word: Any) -> tuple[np.int32, np.int32]:
    return np.int32(np.int16(word)), np.int32(np.int32(word + 0x8000) >> 16)


@compile_inlined
def swap_halves(word: Any) -> np.int32:
    low, high = unpack_word(word)
    return np.int32(high + (low << 16))
