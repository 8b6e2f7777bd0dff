"""The arithmetic that the kernels of the cell-level result share.

A tile is a flat array in which element `row * LANE_COUNT + lane` belongs to the cell or meta-cell `lane`. LLVM maps the
lanes to vector registers, and every sum runs over rows in a fixed order, so the vector width affects no result.

A word is the int32 `low + 65536 * high`. The upper half of the wrapping product of the words `(a, b)` and `(d, c)` is
`a * c + b * d`, so one multiplication yields two terms of a dot product. A sum of such products holds the dot product
within 1, as long as that and the sum of `a * d` fit into an int16.

A change to a loop's shape can make it ten times slower without changing a result; see journal/speed-cells.md.
"""

from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

LANE_COUNT = 128
TERM_COUNT = 12
"""Terms in each pass of `multiply_tile`; two rows of that many factors stay in registers."""
DIRECTION_WORD_COUNT = CHOICE_DIMENSION_COUNT // 2
DIRECTION_NORM = 176
"""The integer length of a unit vector; the dot product of two rounded ones fits into an int16."""
MIN_NORM = np.float32(1e-12)


def allocate_zeros(count: int, data_type: type) -> Array:
    """Return an aligned array. numpy would release the GIL to fill it, and regaining that takes far longer."""
    array = allocate_aligned((count,), data_type)
    array.data.cast("B")[:] = bytes(array.nbytes)
    return array


def allocate_parts(counts: Sequence[int], data_type: type) -> list[Array]:
    """Return a zeroed array for each of `counts`, which are multiples of a cache line, from one allocation."""
    array = allocate_zeros(sum(counts), data_type)
    return [array[start:stop] for start, stop in pairwise(accumulate(counts, initial=0))]


def pad_factors(matrix: Array, data_type: type) -> Array:
    """Return `matrix` with the zero rows and columns that `multiply_tile` requires."""
    row_count, column_count = matrix.shape
    padded: Array = np.zeros((row_count + row_count % 2, column_count + -column_count % TERM_COUNT), data_type)
    padded[:row_count, :column_count] = matrix
    return padded


@compile_borrowing
def multiply_tile(factors: Array, tile: Array, products: Array) -> None:
    """Write `factors @ tile` to the tile `products`. All are float32, or all are int32, which wraps around."""
    convert = products.dtype.type
    for start in range(0, factors.shape[1], TERM_COUNT):
        terms = tile[start * LANE_COUNT :]
        for row in range(0, len(factors), 2):
            first_factors, second_factors = factors[row, start:], factors[row + 1, start:]
            sums = products[row * LANE_COUNT :]
            for lane in range(LANE_COUNT):
                first = sums[lane] if start else convert(0)
                second = sums[LANE_COUNT + lane] if start else convert(0)
                for term in range(TERM_COUNT):
                    first = convert(first + terms[term * LANE_COUNT + lane] * first_factors[term])
                    second = convert(second + terms[term * LANE_COUNT + lane] * second_factors[term])
                sums[lane], sums[LANE_COUNT + lane] = first, second


@compile_inlined
def pack_word(low: Any, high: Any) -> np.int32:
    """Return the word of two float32 values, rounded."""
    return np.int32(np.int32(np.rint(low)) + (np.int32(np.rint(high)) << 16))


@compile_inlined
def unpack_word(word: Any) -> tuple[np.int32, np.int32]:
    return np.int32(np.int16(word)), np.int32(np.int32(word + 0x8000) >> 16)
