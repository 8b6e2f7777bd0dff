"""Seeded samples that are the same with every version of numpy."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array


@compile_borrowing
def _draw_rows(weights: Array, offset: float, rows: Array) -> None:
    total = 0.0
    for index in range(len(weights)):
        total += weights[index]
    row, end, step = 0, weights[0], total / len(rows)
    for index in range(len(rows)):
        while end <= (index + offset) * step and row < len(weights) - 1:
            row += 1
            end += weights[row]
        rows[index] = row


def draw_sample(weights: Array, count: int, offset: float) -> Array:
    """Return the ascending rows of a systematic sample with replacement; `offset`, from 0 to 1, selects the sample."""
    rows = np.empty(count, np.intp)
    _draw_rows(freeze_array(weights, np.float64), offset, rows)
    return rows


def draw_uniform(seed: list[int], *shape: int) -> Array:
    """Return values from 0 to 1. Unlike the distributions of numpy, its raw stream is stable across versions."""
    bits = np.random.PCG64(seed).random_raw(shape)
    bits >>= 40
    return bits.astype(np.int32).astype(np.float32) / 2**24  # numpy converts uint64 to float several times slower.
