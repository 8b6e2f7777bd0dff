"""Seeded samples that are the same with every version of numpy."""

import numpy as np

from fedmatch.arrays import Array


def draw_sample(weights: Array, count: int, offset: float) -> Array:
    """Return the ascending rows of a systematic sample with replacement; `offset`, from 0 to 1, selects the sample."""
    ends = np.cumsum(weights, dtype=np.float64)
    return np.searchsorted(ends[:-1], (np.arange(count) + offset) * (ends[-1] / count), side="right")


def draw_uniform(seed: list[int], *shape: int) -> Array:
    """Return values from 0 to 1. Unlike the distributions of numpy, its raw stream is stable across versions."""
    bits = np.random.PCG64(seed).random_raw(shape)
    bits >>= 40
    return bits.astype(np.int32).astype(np.float32) / 2**24  # numpy converts uint64 to float several times slower.
