"""Dense scans. Every partial sum is an integer below 2**24, so float32 arithmetic is exact."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics import compile_kernel


@compile_kernel
def score_row(vector: Array, transposed: Array, prices: Array, dots: Array, scores: Array) -> None:
    """Write `dot - price` of every column to `scores`."""
    for column in range(len(dots)):
        dots[column] = 0
    for axis in range(len(vector)):
        factor = vector[axis]
        for column in range(len(dots)):
            dots[column] += factor * transposed[axis, column]
    for column in range(len(dots)):
        scores[column] = np.int32(dots[column]) - prices[column]


def compute_maxima(vectors: Array, transposed: Array, prices: Array) -> Array:
    """Return the maximum of `dot - price` for each of `vectors`."""
    maxima = np.empty(len(vectors), np.int32)
    for start in range(0, len(vectors), 32):
        maxima[start : start + 32] = ((vectors[start : start + 32] @ transposed).astype(np.int32) - prices).max(axis=1)
    return maxima
