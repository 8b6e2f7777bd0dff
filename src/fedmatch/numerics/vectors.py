"""Operations on rows of vectors. They replace numpy's reductions, whose order differs between its versions."""

from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

MIN_SCALE = 1e-12


def freeze_array(values: Array, data_type: type[np.generic]) -> Array:
    """Return a read-only C-ordered view or copy, so that memory maps and temporaries share one kernel signature."""
    view = np.ascontiguousarray(values, data_type).view()
    view.flags.writeable = False
    return view


def divide_safely(values: Array, scales: Array) -> Array:
    """Return `values / scales`, with 0 where the scale is negligible."""
    return values / np.where(scales > MIN_SCALE, scales, np.inf)


@compile_kernel
def _add_to_groups(values: Array, groups: Array, sums: Array) -> None:
    for row in range(len(values)):
        target = sums[groups[row]]
        for column in range(len(target)):
            target[column] += values[row, column]


def sum_groups(values: Array, groups: Array, group_count: int) -> Array:
    """Return the float64 sum of the float32 rows of each group, added in row order."""
    sums = np.zeros((group_count, values.shape[1]))
    _add_to_groups(freeze_array(values, np.float32), freeze_array(groups, np.uint32), sums)
    return sums


def average_groups(values: Array, groups: Array, group_count: int) -> Array:
    """Return the float32 mean row of each group; zeros for an empty group."""
    counts = np.maximum(np.bincount(groups, minlength=group_count), 1)
    return (sum_groups(values, groups, group_count) / counts[:, None]).astype(np.float32)


@compile_borrowing
def _average_columns(values: Array, sums: Array, means: Array) -> None:
    for row in range(len(values)):
        for column in range(len(sums)):
            sums[column] += values[row, column]
    for column in range(len(sums)):
        means[column] = sums[column] / max(len(values), 1)


def average_columns(values: Array) -> Array:
    """Return the float32 mean row, from a float64 sum in row order."""
    means = np.empty(values.shape[1], np.float32)
    _average_columns(freeze_array(values, np.float32), np.zeros(len(means)), means)
    return means


def compute_mean(values: Array) -> float:
    return float(average_columns(values.reshape(-1, 1))[0])


def compute_deviations(values: Array) -> Array:
    """Return the standard deviation of each column."""
    return np.sqrt(average_columns(np.square(values - average_columns(values))))


def correlate_columns(left: Array, right: Array) -> Array:
    """Return the Pearson correlation of each column of `left` with the same column of `right`."""
    covariances = average_columns((left - average_columns(left)) * (right - average_columns(right)))
    return divide_safely(covariances, compute_deviations(left) * compute_deviations(right))


@compile_kernel
def _add_products(left: Array, right: Array, sums: Array) -> None:
    for row in range(len(sums)):
        total = np.float32(0)
        for column in range(left.shape[1]):
            total += left[row, column] * right[row, column]
        sums[row] = total


def compute_row_dots(left: Array, right: Array) -> Array:
    """Return the float32 dot product of each row of `left` with the same row of `right`."""
    sums = np.empty(len(left), np.float32)
    _add_products(freeze_array(left, np.float32), freeze_array(right, np.float32), sums)
    return sums


def compute_norms(values: Array) -> Array:
    values = freeze_array(values, np.float32)
    return np.sqrt(compute_row_dots(values, values))


def normalize_rows(values: Array) -> Array:
    return divide_safely(values, compute_norms(values)[:, None])


@compile_inlined
def prefetch_rows(matrix: Array, rows: Array) -> Any:
    """Load `rows` of `matrix` into the cache. The caller must store the result, or LLVM removes the loads.

    The loop is so short that the CPU overlaps many misses; a kernel that works on each row would wait for each.
    """
    total = matrix.dtype.type(0)
    for column in range(0, matrix.shape[1], 64 // matrix.itemsize):
        for index in range(len(rows)):
            total = max(total, matrix[np.uint32(rows[index]), np.uint64(column)])
    return total


@compile_inlined
def _get_four(values: Array, start: int, stride: Any) -> Any:
    first, second = values[np.uint64(start)], values[np.uint64(start + stride)]
    return first, second, values[np.uint64(start + 2 * stride)], values[np.uint64(start + 3 * stride)]


@compile_inlined
def _add_four(total: Any, left: Any, right: Any) -> Any:
    return total + ((left[0] * right[0] + left[1] * right[1]) + (left[2] * right[2] + left[3] * right[3]))


@compile_inlined
def _add_tiles(left: Array, right: Array, product: Array, row_count: int, inner_count: int, width: int) -> None:
    """Add the whole tiles of two rows and four terms. The arrays are flat, which saves most alias checks."""
    one = np.int64(1)
    for row in range(0, row_count - 1, 2):
        for inner in range(0, inner_count - 3, 4):
            start = row * inner_count + inner
            upper, lower = _get_four(left, start, one), _get_four(left, start + inner_count, one)
            for column in range(width):
                terms = _get_four(right, inner * width + column, width)
                above, below = np.uint64(row * width + column), np.uint64((row + 1) * width + column)
                product[above], product[below] = (
                    _add_four(product[above], upper, terms),
                    _add_four(product[below], lower, terms),
                )


@compile_borrowing
def add_product(left: Array, right: Array, product: Array) -> None:
    """Add `left @ right` to `product`; all are C-ordered float32. Four terms at a time save loads and stores."""
    inner_count, width = right.shape
    _add_tiles(left.reshape(-1), right.reshape(-1), product.reshape(-1), len(left), inner_count, width)
    for row in range(len(left)):
        target, start = product[row], inner_count if row < len(left) - len(left) % 2 else 0
        for inner in range(start, inner_count - 3, 4):
            a, b, c, d = left[row, inner], left[row, inner + 1], left[row, inner + 2], left[row, inner + 3]
            first, second, third, fourth = right[inner], right[inner + 1], right[inner + 2], right[inner + 3]
            for column in range(len(target)):
                target[column] += (a * first[column] + b * second[column]) + (c * third[column] + d * fourth[column])
        for inner in range(inner_count - inner_count % 4, inner_count):
            for column in range(len(target)):
                target[column] += left[row, inner] * right[inner, column]


def transform_rows(rows: Array, matrix: Array) -> Array:
    """Return `rows @ matrix` in float32, with a fixed operation order."""
    product = np.zeros((len(rows), matrix.shape[1]), np.float32)
    add_product(freeze_array(rows, np.float32), freeze_array(matrix, np.float32), product)
    return product


@compile_borrowing
def _add_transposed_product(left: Array, right: Array, product: Array) -> None:
    (height, width), whole_count = product.shape, len(left) - len(left) % 4
    factors, values, sums = left.reshape(-1), right.reshape(-1), product.reshape(-1)
    for inner in range(0, whole_count, 4):
        for row in range(0, height - 1, 2):
            upper, lower = (
                _get_four(factors, inner * height + row, height),
                _get_four(factors, inner * height + row + 1, height),
            )
            for column in range(width):
                terms = _get_four(values, inner * width + column, width)
                above, below = np.uint64(row * width + column), np.uint64((row + 1) * width + column)
                sums[above], sums[below] = _add_four(sums[above], upper, terms), _add_four(sums[below], lower, terms)
        for column in range(width * (height % 2)):
            last, terms = (
                _get_four(factors, (inner + 1) * height - 1, height),
                _get_four(values, inner * width + column, width),
            )
            product[-1, column] = _add_four(product[-1, column], last, terms)
    for inner in range(whole_count, len(left)):
        for row in range(height):
            for column in range(width):
                product[row, column] += left[inner, row] * right[inner, column]


def multiply_columns(left: Array, right: Array) -> Array:
    """Return `transform_rows(left.T, right)`, in one pass over the rows and without a transposed copy."""
    product = np.zeros((left.shape[1], right.shape[1]), np.float32)
    _add_transposed_product(freeze_array(left, np.float32), freeze_array(right, np.float32), product)
    return product
