"""Recursive 2-means, which divides int8 vectors of 16 axes into blocks of at most 128 nearby ones.

A vector is two int64 here, and arithmetic works on four 16-bit fields of an integer at a time.
"""

from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.products import BIAS, BLOCK_SIZE, Integer
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined

_SAMPLE_SIZE = 64
"""At most twice as many are sampled, so a sum of coordinates fits its field."""
_LLOYD_ITERATIONS = 3
_BYTE_MASK = 0x00FF00FF00FF00FF
_FIELD_BIAS = BIAS * 0x0001000100010001


@compile_inlined
def _get_fields(vectors: Array, row: Integer) -> Any:
    """Return the coordinates of one of the biased `vectors`, in four integers of four fields."""
    low, high = vectors[np.uint64(2 * row)], vectors[np.uint64(2 * row + 1)]
    return low & _BYTE_MASK, low >> 8 & _BYTE_MASK, high & _BYTE_MASK, high >> 8 & _BYTE_MASK


@compile_inlined
def _add_fields(first: Any, second: Any) -> Any:
    return first[0] + second[0], first[1] + second[1], first[2] + second[2], first[3] + second[3]


@compile_inlined
def _project_vector(fields: Any, normal: Any) -> int:
    """Return a dot product, which is the top field of a product if the signed fields of `normal` are reversed."""
    total = (fields[0] - _FIELD_BIAS) * normal[0] + (fields[1] - _FIELD_BIAS) * normal[1]
    total += (fields[2] - _FIELD_BIAS) * normal[2] + (fields[3] - _FIELD_BIAS) * normal[3]
    return int(total >> 48)


@compile_inlined
def _subtract_means(lower: int, upper: int, lower_factor: float, upper_factor: float) -> tuple[int, int]:
    """Return the reversed fields of the difference of two means, and its dot product with their sum."""
    normal = offset = 0
    for shift in range(0, 64, 16):
        first, second = (lower >> shift & 0xFFFF) * lower_factor, (upper >> shift & 0xFFFF) * upper_factor
        difference = int(np.rint(second - first))
        normal, offset = (normal << 16) + difference, offset + difference * (int(first + second) - 2 * BIAS)
    return normal, offset


@compile_inlined
def _bisect_means(lower: Any, upper: Any, lower_count: Integer, upper_count: Integer) -> tuple[Any, int]:
    """Return the normal and the offset of the plane between the means of two sums of fields."""
    factors = 1 / int(lower_count), 1 / int(upper_count)
    first, second = _subtract_means(lower[0], upper[0], *factors), _subtract_means(lower[1], upper[1], *factors)
    third, fourth = _subtract_means(lower[2], upper[2], *factors), _subtract_means(lower[3], upper[3], *factors)
    return (first[0], second[0], third[0], fourth[0]), (first[1] + second[1] + third[1] + fourth[1]) // 2


@compile_inlined
def _find_pole(vectors: Array, size: int, stride: int, reference: Any) -> Any:
    """Return the sampled vector with the lowest dot product with `reference`."""
    origin = np.int64(_FIELD_BIAS)
    normal, key = _bisect_means((origin, origin, origin, origin), reference, np.int64(1), np.int64(1))[0], 1 << 62
    for row in range(0, size, stride):
        key = min(key, _project_vector(_get_fields(vectors, row), normal) << 32 | row)
    return _get_fields(vectors, key & 0xFFFFFFFF)


@compile_inlined
def _fit_plane(vectors: Array, size: int) -> tuple[Any, int, int]:
    """Run 2-means on a sample. Return the normal, the plane's offset, and the distance of the means along it."""
    stride, zero = size // _SAMPLE_SIZE, np.int64(0)
    lower = _find_pole(vectors, size, stride, _get_fields(vectors, zero))
    upper = _find_pole(vectors, size, stride, lower)
    normal, offset = _bisect_means(lower, upper, np.int64(1), np.int64(1))
    separation = 0
    for _ in range(_LLOYD_ITERATIONS):
        lower = upper = (zero, zero, zero, zero)
        lower_count = upper_count = separation = 0
        for row in range(0, size, stride):
            fields = _get_fields(vectors, row)
            projection = _project_vector(fields, normal) - offset
            separation += abs(projection)
            if projection >= 0:
                upper, upper_count = _add_fields(upper, fields), upper_count + 1
            else:
                lower, lower_count = _add_fields(lower, fields), lower_count + 1
        separation = 2 * separation // (lower_count + upper_count)
        if lower_count and upper_count:
            normal, offset = _bisect_means(lower, upper, lower_count, upper_count)
    return normal, offset, separation


@compile_inlined
def _count_below(values: Array, limit: int) -> int:
    count = np.int32(0)
    for index in range(len(values)):
        count = np.int32(count + (values[index] < np.int16(limit)))
    return int(count)


@compile_inlined
def _split_rows(vectors: Array, order: Array, projections: Array, upper_rows: Array) -> int:
    """Partition `vectors` and `order` in place along a 2-means normal, and return the size of the first part."""
    size = len(order)
    normal, offset, separation = _fit_plane(vectors, size)
    pivot, high = 1 << 30, -(1 << 30)
    for row in range(size):
        projection = _project_vector(_get_fields(vectors, row), normal)
        projections[row], pivot, high = projection, min(pivot, projection), max(high, projection + 1)
    natural_size = _count_below(projections, offset)
    is_separable = 0 < natural_size < size
    block_count = ((natural_size if is_separable else size // 2) + BLOCK_SIZE // 2) // BLOCK_SIZE
    lower_size = min(max(block_count, 1), (size - 1) // BLOCK_SIZE) * BLOCK_SIZE
    while high - pivot > 1:
        middle = (pivot + high) >> 1
        pivot, high = (middle, high) if _count_below(projections, middle) <= lower_size else (pivot, middle)
    # Filling the last block from across a gap between clusters would make its radius useless; pad it instead.
    if is_separable and 3 * abs(pivot - offset) > separation:
        pivot, lower_size = offset, natural_size
    tie_count = lower_size - _count_below(projections, pivot)
    lower_count = 0
    for row in range(size):
        lower, upper, is_tie = np.uint64(lower_count), np.uint64(row - lower_count), projections[row] == pivot
        values = vectors[2 * row], vectors[2 * row + 1], order[row]
        vectors[np.uint64(2 * lower_count)], vectors[np.uint64(2 * lower_count + 1)], order[lower] = values
        upper_rows[upper, 0], upper_rows[upper, 1], upper_rows[upper, 2] = values
        lower_count += (projections[row] < pivot) | (is_tie & (tie_count > 0))
        tie_count -= is_tie
    for row in range(lower_size, size):
        source = upper_rows[np.uint64(row - lower_size)]
        vectors[2 * row], vectors[2 * row + 1], order[row] = source[0], source[1], source[2]
    return lower_size


@compile_borrowing
def _partition(vectors: Array, order: Array, projections: Array, upper_rows: Array, stops: Array, sizes: Array) -> int:
    """Bisect depth first; write the blocks' `sizes` and return their count."""
    start = depth = block_count = 0
    stops[0] = len(order)
    while depth >= 0:
        stop = stops[depth]
        if stop - start > BLOCK_SIZE:
            depth += 1
            rows = vectors[2 * start : 2 * stop], order[start:stop], projections[: stop - start]
            stops[depth] = start + _split_rows(*rows, upper_rows)
        else:
            sizes[block_count] = stop - start
            start, depth, block_count = stop, depth - 1, block_count + 1
    return block_count


def partition_vectors(vectors: Array) -> tuple[Array, Array]:
    """Return the rows of `vectors` in block order, and the size of each block."""
    size, biased = len(vectors), (vectors.view(np.uint8) ^ np.uint8(BIAS)).view(np.int64).ravel()
    order, (stops, sizes) = np.arange(size, dtype=np.int32), np.empty((2, size), np.int32)
    block_count = _partition(biased, order, np.empty(size, np.int16), np.empty((size, 3), np.int64), stops, sizes)
    return order, sizes[:block_count].copy()
