"""An approximate search for the nearest of fixed keys. Its result for a point does not depend on the other points."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import compute_offsets, split_range
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.blas import limit_blas_threads
from fedmatch.numerics.kernels import compile_borrowing

_MAX_KEY_NORM, _MAX_POINT_NORM = 1400, 2800
"""These limits keep every partial sum of a score below 2**23, so float32 BLAS is exact."""
_COLUMN_BIT_COUNT, _DROPPED_BIT_COUNT, _LOWEST, _LANE_COUNT = 12, 4, 1 - 2**31, 64
"""A score and the index of its key share an int32."""
_SCORES_PER_PRODUCT = 2**16
"""This many scores fit into the L2 cache."""


@compile_borrowing
def _quantize_rows(points: Array, scale: float, vectors: Array) -> None:
    """Write the rounded `points * scale`, shortened to `_MAX_POINT_NORM`, and a last column of ones."""
    for row in range(len(points)):
        total = 0
        for column in range(points.shape[1]):
            total += np.int64(points[row, column]) * points[row, column]
        factor = np.float32(min(scale, _MAX_POINT_NORM / np.sqrt(total)))
        for column in range(points.shape[1]):
            vectors[row, column] = np.rint(points[row, column] * factor)
        vectors[row, points.shape[1]] = 1


@compile_borrowing
def _select_highest(scores: Array, packed: Array, columns: Array) -> None:
    """Write the `columns` of each row's highest `scores`. Packed with their columns, they reduce in SIMD registers.

    The length of `packed` is a multiple of `_LANE_COUNT`, and its elements after those of a row are `_LOWEST`.
    """
    for row in range(len(scores)):
        for column in range(scores.shape[1]):
            packed[column] = np.int32(scores[row, column]) >> _DROPPED_BIT_COUNT << _COLUMN_BIT_COUNT | column
        limit = np.int32(-_LOWEST)
        for rank in range(columns.shape[1]):
            highest = np.int32(_LOWEST)
            for column in range(len(packed)):
                highest = max(highest, packed[column] if packed[column] < limit else np.int32(_LOWEST))
            columns[row, rank], limit = highest & (1 << _COLUMN_BIT_COUNT) - 1, highest


def _find_nearest(vectors: Array, key_columns: Array, count: int) -> Array:
    if count > 1 and key_columns.shape[1] > 1 << _COLUMN_BIT_COUNT:
        raise ValueError(f"cannot rank {key_columns.shape[1]} keys; the limit is {1 << _COLUMN_BIT_COUNT}")
    nearest = np.empty((len(vectors), count), np.int32)
    packed = np.full(key_columns.shape[1] + -key_columns.shape[1] % _LANE_COUNT, _LOWEST, np.int32)
    for rows in split_range(len(vectors), _SCORES_PER_PRODUCT // len(packed) + 1):
        if count == 1:
            nearest[rows, 0] = (vectors[rows] @ key_columns).argmax(axis=1)
        else:
            _select_highest(vectors[rows] @ key_columns, packed, nearest[rows])
    return nearest


class KeyIndex:
    """Lists each of the int16 `keys` under its group's centre and its `listing_count` nearest centres.

    A search reads only the list of the point's nearest centre, which has at least `min_list_length` keys.
    """

    def __init__(self, keys: Array, center_count: int, listing_count: int, min_list_length: int = 1) -> None:
        self._scale = _MAX_KEY_NORM / np.sqrt(max(np.square(keys, dtype=np.int64).sum(axis=1).max(), 1))
        center_count = max(1, min(center_count, len(keys) // (2 * min_list_length)))
        groups = partition_cells(keys, center_count, min_list_length, Workers())
        self._center_columns = self._create_columns(np.rint(compute_centroids(keys, groups)).astype(np.int16))
        with limit_blas_threads():
            nearest = _find_nearest(self._quantize(keys), self._center_columns, min(listing_count, center_count))
        centers = np.column_stack([groups.get_metacells(len(keys)), nearest]).astype(np.int64)
        centers, members = np.divmod(np.unique(centers * len(keys) + np.arange(len(keys))[:, None]), len(keys))
        self._lists = np.split(members.astype(np.int32), np.cumsum(np.bincount(centers))[:-1])
        self._list_columns = [self._create_columns(keys[members]) for members in self._lists]

    def _quantize(self, points: Array) -> Array:
        vectors = np.empty((len(points), points.shape[1] + 1), np.float32)
        _quantize_rows(points, self._scale, vectors)
        return vectors

    def _create_columns(self, keys: Array) -> Array:
        """The product of a quantised point and a column is highest for the nearest key."""
        vectors = self._quantize(keys)
        vectors[:, -1] = -(np.square(vectors[:, :-1]).sum(axis=1) // 2)
        return vectors.T.copy()

    @limit_blas_threads()
    def find_keys(self, points: Array, count: int) -> Array:
        """Return the int32 indices of `count` keys near each of the int16 `points`, nearest first."""
        vectors, nearest = self._quantize(points), np.empty((len(points), count), np.int32)
        if len(self._lists) == 1:
            return _find_nearest(vectors, self._list_columns[0], count)
        centers = _find_nearest(vectors, self._center_columns, 1)[:, 0].astype(np.uint16)
        order, offsets = np.argsort(centers, kind="stable"), compute_offsets(np.bincount(centers))
        for center in np.flatnonzero(np.diff(offsets)).tolist():
            rows = order[offsets[center] : offsets[center + 1]]
            columns = _find_nearest(vectors.take(rows, axis=0), self._list_columns[center], count)
            nearest[rows] = self._lists[center][columns]
        return nearest


@compile_borrowing
def _add_squared_differences(points: Array, rows: Array, centroids: Array, indices: Array, sums: Array) -> None:
    for index in range(len(sums)):
        total = 0
        for column in range(points.shape[1]):
            difference = np.int64(points[rows[index], column]) - centroids[indices[index], column]
            total += difference * difference
        sums[index] = total


def measure_distances(points: Array, rows: Array, centroids: Array, indices: Array) -> Array:
    """Return the exact squared distance of each `points[rows[i]]` to `centroids[indices[i]]`; both are int16."""
    distances = np.empty(len(rows), np.int64)
    _add_squared_differences(points, rows, centroids, indices, distances)
    return distances
