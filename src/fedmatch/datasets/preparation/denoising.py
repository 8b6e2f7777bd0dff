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
from fedmatch.datasets.preparation.nearest import KeyIndex
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel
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
_CENTER_COUNT, _LISTING_COUNT = 64, 4
_CELLS_PER_CHUNK, _CELLS_PER_PRODUCT = 8192, 2048
_STAGE = "Denoising"


def fit_whitening(components: Array, workers: Workers) -> Array:
    """Return a map that shrinks the directions in which neighbouring cells differ most. It lengthens no vector."""
    sample = components[:_MAX_WHITENING_CELLS, :_POINT_WIDTH]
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


@compile_borrowing
def _move_to_targets(points: Array, nearest: Array, targets: Array) -> None:
    for row in range(len(points)):
        for column in range(_POINT_WIDTH):
            value = points[row, column] * np.float32(1 - _NEIGHBOR_WEIGHT)
            for rank in range(_NEAREST_LANDMARK_COUNT):
                value += targets[np.uint32(nearest[row, rank]), column]
            points[row, column] = np.rint(value)


class Landmarks:
    """The centroids of groups of a smoothed sample of the int16 `points`."""

    def __init__(self, points: Array, penalty: DonorPenalty, workers: Workers, is_exhaustive: bool) -> None:
        sample = np.arange(_MAX_SMOOTHED_CELLS)
        smoothed = _smooth_shards(points[sample], penalty.take_rows(sample), workers, None)
        partition = partition_cells(smoothed, _LANDMARK_COUNT, len(sample) // (4 * _LANDMARK_COUNT), workers)
        self._keys, self._index = compute_centroids(points, partition).astype(np.float32), None
        weight = _NEIGHBOR_WEIGHT / _NEAREST_LANDMARK_COUNT
        self._targets = (compute_centroids(smoothed, partition) * weight).astype(np.float32)
        if not is_exhaustive:
            keys = np.rint(self._keys).astype(np.int16)
            self._index = KeyIndex(keys, _CENTER_COUNT, _LISTING_COUNT, _NEAREST_LANDMARK_COUNT)

    def shrink_points(self, points: Array) -> None:
        """Move each of `points` in place towards its nearest landmarks."""
        if self._index:
            nearest = self._index.find_keys(points, _NEAREST_LANDMARK_COUNT)
        else:
            nearest = find_nearest_keys(points, self._keys, _NEAREST_LANDMARK_COUNT)
        _move_to_targets(points, nearest, self._targets)


def whiten_components(components: Array, whitening: Array) -> Array:
    """Return int16 coordinates, `_POINT_WIDTH` wide."""
    points = np.zeros((len(components), _POINT_WIDTH), np.int16)
    for rows in split_range(len(points), _CELLS_PER_PRODUCT):
        whitened = transform_rows(components[rows, :_POINT_WIDTH], whitening)
        points[rows, : len(whitening)] = np.rint(np.clip(whitened, -32767, 32767, out=whitened), out=whitened)
    return points


def denoise_cells(
    components: Array, whitening: Array, penalty: DonorPenalty, workers: Workers, *, is_exhaustive: bool = False
) -> tuple[Array, Landmarks | None]:
    """Return the denoised result of `whiten_components`, and the landmarks if there are enough cells to need them.

    The rows of `components` are in pseudorandom order.
    With `is_exhaustive`, every landmark is compared with every cell, as releases up to 0.4.0 did.
    """
    chunks = split_range(len(components), _CELLS_PER_CHUNK)
    points = np.concatenate(
        list(workers.map_items(lambda rows: whiten_components(components[rows], whitening), chunks))
    )
    if len(points) <= _MAX_SMOOTHED_CELLS:
        return _smooth_shards(points, penalty, workers, _STAGE), None
    landmarks = Landmarks(points, penalty, workers, is_exhaustive)
    workers.run_items(lambda rows: landmarks.shrink_points(points[rows]), chunks, _STAGE)
    return points, landmarks
