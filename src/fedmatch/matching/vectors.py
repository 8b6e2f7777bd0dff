"""Row-wise operations on meta-cell vectors: smoothing, standardisation and quantisation."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.solver import VECTOR_NORM
from fedmatch.numerics import compile_kernel

_MIN_SCALE = 1e-12


@compile_kernel
def _mix_neighbors(values: Array, neighbors: Array, own_weight: float, smoothed: Array) -> None:
    neighbor_weight = (1 - own_weight) / neighbors.shape[1]
    for row in range(values.shape[0]):
        for neighbor in neighbors[row]:
            for column in range(values.shape[1]):
                smoothed[row, column] += values[neighbor, column]
        for column in range(values.shape[1]):
            smoothed[row, column] = own_weight * values[row, column] + neighbor_weight * smoothed[row, column]


def smooth_rows(values: Array, neighbors: Array, own_weight: float) -> Array:
    """Return `own_weight` times each row plus `1 - own_weight` times the mean of its neighbours."""
    smoothed = np.zeros(values.shape)
    _mix_neighbors(np.array(values, np.float64, order="C"), np.array(neighbors, np.int32), own_weight, smoothed)
    return smoothed


def divide_safely(values: Array, scales: Array) -> Array:
    """Return `values / scales`, with 0 where the scale is negligible."""
    return values / np.where(scales > _MIN_SCALE, scales, np.inf)


def standardize_columns(values: Array) -> Array:
    centered = values - values.mean(axis=0)
    return divide_safely(centered, np.sqrt((centered * centered).mean(axis=0)))


def normalize_rows(values: Array) -> Array:
    return divide_safely(values, np.sqrt((values * values).sum(axis=1, keepdims=True)))


def quantize_rows(values: Array) -> Array:
    """Return int16 rows of norm VECTOR_NORM, up to rounding; zero rows stay zero."""
    return np.rint(normalize_rows(values) * VECTOR_NORM).astype(np.int16)


def quantize_block(values: Array) -> Array:
    """Return `values` as int16, with one scale for the whole block."""
    return np.rint(divide_safely(values, np.abs(values).max(initial=0.0)) * np.iinfo(np.int16).max).astype(np.int16)
