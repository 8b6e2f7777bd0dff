"""Coordinates for grouping cells: whitened by the local noise and smoothed on the graph of cells.

Only the partition and the meta-cell graph use them; the stored components are the plain principal components.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.graph import (
    NEIGHBOR_COUNT,
    TILE_SIZE,
    DonorPenalty,
    find_nearest_keys,
    find_neighbors,
)
from fedmatch.datasets.preparation.nearest import KeyIndex, measure_distances
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_kernel
from fedmatch.numerics.linear_algebra import decompose_symmetric, multiply_matrices

_POINT_WIDTH = 48
"""Components are padded or truncated to this multiple of the SIMD width."""
_MAX_WHITENING_CELLS = 4096
_SMOOTHING_STEP_COUNT = 3
_NEIGHBOR_WEIGHT = 0.75
_MAX_SHARD_CELLS = 20_480
_MAX_SMOOTHED_CELLS = 4 * _MAX_SHARD_CELLS
_LANDMARK_COUNT = 2048
_NEAREST_LANDMARK_COUNT = 6
_SEARCHED_TILE_COUNT = 12
_MAX_OUTLIER_CANDIDATES, _OUTLIER_SHARE, _OUTLIERS_PER_LANDMARK = 500_000, 0.02, 20
_CENTER_COUNT, _LISTING_COUNT = 112, 8
_CELLS_PER_CHUNK = 8192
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


@compile_borrowing
def _add_adjacent_rows(points: Array, neighbors: Array, sums: Array) -> None:
    """Add each end of every edge to the sum of the other end."""
    for row in range(len(points)):
        for rank in range(NEIGHBOR_COUNT):
            neighbor = neighbors[row, rank]
            for column in range(points.shape[1]):
                sums[row, column] += points[neighbor, column]
            for column in range(points.shape[1]):
                sums[neighbor, column] += points[row, column]


def _find_shard_neighbors(points: Array, penalty: DonorPenalty, workers: Workers, is_exact: bool) -> Array:
    if is_exact:
        return find_neighbors(points.astype(np.float32), workers, penalty=penalty)
    order = partition_cells(points, max(2 * len(points) // TILE_SIZE, 1), TILE_SIZE // 4, workers).order
    neighbors = np.empty((len(points), NEIGHBOR_COUNT), np.int32)
    neighbors[order] = order[
        find_neighbors(
            points[order].astype(np.float32),
            workers,
            searched_tile_count=_SEARCHED_TILE_COUNT,
            penalty=penalty.take_rows(order),
        )
    ]
    return neighbors


def _smooth_points(points: Array, neighbors: Array) -> Array:
    """Return the int16 `points` after smoothing on their symmetrised neighbour graph."""
    values = points.astype(np.float32)
    degrees = NEIGHBOR_COUNT + np.bincount(neighbors.ravel(), minlength=len(points))
    weights = (_NEIGHBOR_WEIGHT / degrees[:, None]).astype(np.float32)
    for _ in range(_SMOOTHING_STEP_COUNT):
        sums = np.zeros_like(values)
        _add_adjacent_rows(values, neighbors, sums)
        values = (1 - _NEIGHBOR_WEIGHT) * values + weights * sums
    return np.rint(values).astype(np.int16)


def _smooth_shards(
    points: Array, penalty: DonorPenalty, workers: Workers, is_exact: bool, stage: str | None = None
) -> Array:
    """Smooth representative shards of `points` independently, so that the cost is linear."""
    shards = np.array_split(np.arange(len(points)), -(-len(points) // _MAX_SHARD_CELLS))

    def smooth_shard(rows: Array) -> Array:
        shard_workers = workers.divide_threads(len(shards))
        neighbors = _find_shard_neighbors(points[rows], penalty.take_rows(rows), shard_workers, is_exact)
        return _smooth_points(points[rows], neighbors)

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
    """The centroids of groups of smoothed cells. With `is_exact` they are those of releases up to 0.4.0."""

    def __init__(self, points: Array, penalty: DonorPenalty, workers: Workers, is_exact: bool) -> None:
        def group_rows(rows: Array, count: int) -> tuple[Array, Array]:
            smoothed = _smooth_shards(members := points[rows], penalty.take_rows(rows), workers, is_exact)
            partition = partition_cells(smoothed, count, len(rows) // (4 * count), workers)
            targets = compute_centroids(smoothed, partition) * (_NEIGHBOR_WEIGHT / _NEAREST_LANDMARK_COUNT)
            return compute_centroids(members, partition).astype(np.float32), targets.astype(np.float32)

        self._keys, self._targets = group_rows(np.arange(_MAX_SMOOTHED_CELLS), _LANDMARK_COUNT)
        self._index = None
        if not is_exact:
            # A type with too few of those cells for a landmark of its own would be moved into another type.
            rows = self._find_outliers(points[:_MAX_OUTLIER_CANDIDATES], workers)
            keys, targets = group_rows(rows, len(rows) // _OUTLIERS_PER_LANDMARK)
            self._keys, self._targets = np.vstack([self._keys, keys]), np.vstack([self._targets, targets])
            self._index = self._create_index(_LISTING_COUNT)

    def _create_index(self, listing_count: int) -> KeyIndex:
        return KeyIndex(np.rint(self._keys).astype(np.int16), _CENTER_COUNT, listing_count, _NEAREST_LANDMARK_COUNT)

    def _find_outliers(self, points: Array, workers: Workers) -> Array:
        """Return the ascending rows that are farthest from their nearest landmark."""
        index, keys = self._create_index(_LISTING_COUNT // 2), np.rint(self._keys).astype(np.int16)

        def measure_rows(rows: slice) -> Array:
            return measure_distances(points, np.r_[rows], keys, index.find_keys(points[rows], 1)[:, 0].copy())

        distances = np.concatenate(list(workers.map_items(measure_rows, split_range(len(points), _CELLS_PER_CHUNK))))
        count = max(int(_OUTLIER_SHARE * len(points)), 2 * _OUTLIERS_PER_LANDMARK)
        return np.sort(np.argsort(-distances, kind="stable")[:count])

    def shrink_points(self, points: Array) -> None:
        """Move each of `points` in place towards its nearest landmarks."""
        if self._index:
            nearest = self._index.find_keys(points, _NEAREST_LANDMARK_COUNT)
        else:
            nearest = find_nearest_keys(points, self._keys, _NEAREST_LANDMARK_COUNT)
        _move_to_targets(points, nearest, self._targets)


@compile_kernel
def _whiten_rows(components: Array, whitening: Array, points: Array) -> None:
    """It has the operation order of `transform_rows`. The constant width keeps the sums in registers."""
    sums, count = np.empty(_POINT_WIDTH, np.float32), len(whitening)
    for row in range(len(points)):
        for column in range(_POINT_WIDTH):
            sums[column] = 0
        for group in range(np.uint64(count // 4)):
            i, j, k, m = 4 * group, 4 * group + 1, 4 * group + 2, 4 * group + 3
            a, b = np.float32(components[row, i]), np.float32(components[row, j])
            c, d = np.float32(components[row, k]), np.float32(components[row, m])
            for column in range(_POINT_WIDTH):
                sums[column] += (a * whitening[i, column] + b * whitening[j, column]) + (
                    c * whitening[k, column] + d * whitening[m, column]
                )
        for inner in range(count - count % 4, count):
            a = np.float32(components[row, inner])
            for column in range(_POINT_WIDTH):
                sums[column] += a * whitening[inner, column]
        for column in range(_POINT_WIDTH):
            points[row, column] = np.int32(np.rint(min(max(sums[column], np.float32(-32767)), np.float32(32767))))


def whiten_components(components: Array, whitening: Array) -> Array:
    """Return int16 coordinates, `_POINT_WIDTH` wide, of the int16 `components`."""
    points, padded = (
        np.empty((len(components), _POINT_WIDTH), np.int16),
        allocate_aligned((len(whitening), _POINT_WIDTH), np.float32),
    )
    padded[:, : len(whitening)], padded[:, len(whitening) :] = whitening, 0
    _whiten_rows(components, padded, points)
    return points


def denoise_cells(
    components: Array, whitening: Array, penalty: DonorPenalty, workers: Workers, *, is_exact: bool = False
) -> tuple[Array, Landmarks | None]:
    """Return the denoised result of `whiten_components`, and the landmarks if there are enough cells to need them.

    The rows of `components` are in pseudorandom order.
    """
    chunks = split_range(len(components), _CELLS_PER_CHUNK * (1 if is_exact else 4))
    points = np.concatenate(
        list(workers.map_items(lambda rows: whiten_components(components[rows], whitening), chunks))
    )
    if len(points) <= _MAX_SMOOTHED_CELLS:
        return _smooth_shards(points, penalty, workers, True, _STAGE), None
    landmarks = Landmarks(points, penalty, workers, is_exact)
    workers.run_items(lambda rows: landmarks.shrink_points(points[rows]), chunks, _STAGE)
    return points, landmarks
