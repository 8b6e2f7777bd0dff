"""Deterministic operations on rows of vectors."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel

_MIN_SCALE = 1e-12
_SIMILARITY_SCALE = 1400


def freeze_array(values: Array, data_type: type[np.generic]) -> Array:
    """Return a read-only C-ordered view or copy, so that memory maps and temporaries share one kernel signature."""
    view = np.ascontiguousarray(values, data_type).view()
    view.flags.writeable = False
    return view


def divide_safely(values: Array, scales: Array) -> Array:
    """Return `values / scales`, with 0 where the scale is negligible."""
    return values / np.where(scales > _MIN_SCALE, scales, np.inf)


def standardize_columns(values: Array, reference: Array | None = None) -> Array:
    """Centre and scale `values` by the column means and standard deviations of `reference` (default: `values`)."""
    reference = values if reference is None else reference
    return divide_safely(values - reference.mean(axis=0, dtype=np.float64), reference.std(axis=0, dtype=np.float64))


def correlate_columns(left: Array, right: Array) -> Array:
    """Return the Pearson correlation of each column of `left` with the same column of `right`."""
    return (standardize_columns(left) * standardize_columns(right)).mean(axis=0)


def compute_norms(values: Array) -> Array:
    return np.sqrt((values * values).sum(axis=1))


def normalize_rows(values: Array) -> Array:
    return divide_safely(values, compute_norms(values)[:, None])


def compute_similarities(left: Array, right: Array) -> Array:
    """Return the dot products of unit vectors. Rounding them first makes the float32 product exact on any BLAS."""
    left, right = (np.rint(vectors * _SIMILARITY_SCALE).astype(np.float32) for vectors in (left, right))
    similarities = left @ right.T
    similarities /= _SIMILARITY_SCALE**2
    return similarities


def compute_logarithm(values: Array) -> Array:
    """Approximate `log(values)` by square roots, which every CPU rounds alike; within 3% from 0.02 to 50."""
    root = np.sqrt(np.sqrt(np.sqrt(np.sqrt(values))))
    return 8 * (root - 1 / root)


@compile_kernel
def _multiply_rows(left: Array, right: Array, product: Array) -> None:
    """Add `left @ right` to `product`; all are C-ordered float32. Four terms at a time save loads and stores."""
    inner_count = len(right)
    for row in range(len(left)):
        target = product[row]
        for inner in range(0, inner_count - 3, 4):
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
    _multiply_rows(freeze_array(rows, np.float32), freeze_array(matrix, np.float32), product)
    return product
