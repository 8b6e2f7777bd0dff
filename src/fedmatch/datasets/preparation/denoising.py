"""Coordinates for grouping cells: whitened by the local noise and smoothed on the graph of cells.

Only the partition and the meta-cell graph use them; the stored components are the plain principal components.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.graph import (
    NEIGHBOR_COUNT,
    DonorPenalty,
    find_nearest_keys,
    find_neighbors,
)
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import decompose_symmetric, multiply_matrices
from fedmatch.numerics.vectors import transform_rows

_POINT_WIDTH = 48
"""Components are padded or truncated to this multiple of the SIMD width."""
_MAX_WHITENING_CELLS = 4096
_SMOOTHING_STEP_COUNT = 3
_NEIGHBOR_WEIGHT = 0.75
_MAX_SHARD_CELLS = 20_480
_MAX_SMOOTHED_CELLS = 4 * _MAX_SHARD_CELLS
_LANDMARK_COUNT = 2048
_NEAREST_LANDMARK_COUNT = 6
_CELLS_PER_CHUNK = 8192
_STAGE = "Denoising"


def _fit_whitening(sample: Array, workers: Workers) -> Array:
    """Return a map that shrinks the directions in which neighbouring cells differ most. It lengthens no vector."""
    differences = sample.astype(np.float64) - sample[find_neighbors(sample, workers)[:, 2]]
    variances, axes = decompose_symmetric(multiply_matrices(differences.T, differences))
    # The offset bounds the gain of directions without noise, such as one that separates duplicate cells.
    variances = variances + 0.05 * np.median(variances) + 1e-4 * variances[0] + 1
    eighth_roots = np.sqrt(np.sqrt(np.sqrt(variances[-1] / variances)))
    return axes * (eighth_roots * eighth_roots * eighth_roots)


@compile_kernel
def _add_adjacent_rows(points: Array, neighbors: Array, sums: Array) -> None:
    """Add each end of every edge to the sum of the other end."""
    for row in range(len(points)):
        for rank in range(NEIGHBOR_COUNT):
            neighbor = neighbors[row, rank]
            for column in range(points.shape[1]):
                sums[row, column] += points[neighbor, column]
            for column in range(points.shape[1]):
                sums[neighbor, column] += points[row, column]


def _smooth_points(points: Array, penalty: DonorPenalty, workers: Workers) -> Array:
    """Return the int16 `points` after smoothing on their symmetrised neighbour graph."""
    values = points.astype(np.float32)
    neighbors = find_neighbors(values, workers, penalty=penalty)
    degrees = NEIGHBOR_COUNT + np.bincount(neighbors.ravel(), minlength=len(points))
    weights = (_NEIGHBOR_WEIGHT / degrees[:, None]).astype(np.float32)
    for _ in range(_SMOOTHING_STEP_COUNT):
        sums = np.zeros_like(values)
        _add_adjacent_rows(values, neighbors, sums)
        values = (1 - _NEIGHBOR_WEIGHT) * values + weights * sums
    return np.rint(values).astype(np.int16)


def _smooth_shards(points: Array, penalty: DonorPenalty, workers: Workers, stage: str | None) -> Array:
    """Smooth representative shards of `points` independently, so that the cost is linear."""
    shards = np.array_split(np.arange(len(points)), -(-len(points) // _MAX_SHARD_CELLS))

    def smooth_shard(rows: Array) -> Array:
        return _smooth_points(points[rows], penalty.take_rows(rows), workers.divide_threads(len(shards)))

    return np.concatenate(list(workers.map_items(smooth_shard, shards, stage)))


def _shrink_to_landmarks(points: Array, penalty: DonorPenalty, workers: Workers) -> None:
    """Move each of `points` towards its nearest landmarks, which are the centroids of groups of a smoothed sample."""
    sample = np.arange(_MAX_SMOOTHED_CELLS)
    smoothed = _smooth_shards(points[sample], penalty.take_rows(sample), workers, None)
    partition = partition_cells(smoothed, _LANDMARK_COUNT, len(sample) // (4 * _LANDMARK_COUNT), workers)
    keys = compute_centroids(points, partition).astype(np.float32)
    targets = (compute_centroids(smoothed, partition) * (_NEIGHBOR_WEIGHT / _NEAREST_LANDMARK_COUNT)).astype(np.float32)

    def shrink_rows(rows: slice) -> None:
        values = points[rows] * np.float32(1 - _NEIGHBOR_WEIGHT)
        for nearest in find_nearest_keys(points[rows], keys, _NEAREST_LANDMARK_COUNT).T:
            values += targets.take(nearest, axis=0)
        points[rows] = np.rint(values)

    workers.run_items(shrink_rows, split_range(len(points), _CELLS_PER_CHUNK), _STAGE)


def denoise_cells(components: Array, penalty: DonorPenalty, workers: Workers) -> Array:
    """Return int16 coordinates, `_POINT_WIDTH` wide, for `components`, whose rows are in pseudorandom order."""
    components = components[:, :_POINT_WIDTH]
    whitening = _fit_whitening(components[:_MAX_WHITENING_CELLS], workers)
    points = np.zeros((len(components), _POINT_WIDTH), np.int16)

    def whiten_rows(rows: slice) -> None:
        whitened = np.clip(transform_rows(components[rows], whitening), -32767, 32767)
        points[rows, : components.shape[1]] = np.rint(whitened)

    workers.run_items(whiten_rows, split_range(len(points), _CELLS_PER_CHUNK))
    if len(points) <= _MAX_SMOOTHED_CELLS:
        return _smooth_shards(points, penalty, workers, _STAGE)
    _shrink_to_landmarks(points, penalty, workers)
    return points
