"""Samples in which rare populations weigh more, and abundant ones less, than their share of the cells."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.pls import compute_whitening
from fedmatch.numerics.vectors import transform_rows

_LEVERAGE_RIDGE = 0.05
_LEVERAGE_ITERATION_COUNT = 3


def compute_sampling_weights(components: Array) -> Array:
    """Return weights of mean 1 that are about proportional to the inverse square root of a row's population size.

    A row's statistical leverage is about inversely proportional to the size of its population. Reweighting by it
    repeatedly approaches the D-optimal design, in which all populations weigh the same. The square root goes half way:
    equal compositions at the two sites are evidence for a matching, but must not force one.
    """
    weights = np.full(len(components), 1 / len(components))
    for _ in range(_LEVERAGE_ITERATION_COUNT):
        centered = components - transform_rows(weights[None], components)
        whitening = compute_whitening(centered * np.sqrt(weights).astype(np.float32)[:, None], _LEVERAGE_RIDGE)
        weights = weights * (1 + np.square(transform_rows(centered, whitening)).sum(axis=1))
        weights /= weights.sum()
    weights = np.sqrt(weights)
    return weights / weights.mean()


def draw_sample(weights: Array, count: int, offset: float) -> Array:
    """Return the ascending rows of a systematic sample with replacement; `offset`, from 0 to 1, selects the sample."""
    ends = np.cumsum(weights, dtype=np.float64)
    return np.searchsorted(ends[:-1], (np.arange(count) + offset) * (ends[-1] / count), side="right")


def draw_uniform(seed: list[int], *shape: int) -> Array:
    """Return values from 0 to 1. Unlike the distributions of numpy, its raw stream is stable across versions."""
    bits = np.random.PCG64(seed).random_raw(shape)
    bits >>= 40
    return bits.astype(np.int32).astype(np.float32) / 2**24  # numpy converts uint64 to float several times slower.
