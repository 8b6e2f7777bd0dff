"""A tree of 2-means boundaries, which finds a near key for a denoised point with about 40 dot products.

It was tried in place of `KeyIndex` for the cells outside the sample, and lost rare types. See prepare-speed.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.partition import fit_hyperplane, project_point, select_smallest
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel

_MAX_LEAF_SIZE = 32


class _Nodes(NamedTuple):
    bounds: Array
    """int64[node, 2]: the range of its keys."""
    children: Array
    """The first of its two children, or 0 for a leaf."""
    directions: Array
    thresholds: Array


@compile_kernel
def _split_keys(keys: Array, order: Array, nodes: _Nodes, max_leaf_size: int) -> int:
    """Split the root recursively, and return the number of nodes."""
    sums, projections = np.empty((2, keys.shape[1]), np.int64), np.empty(len(keys), np.int64)
    node, node_count = 0, 1
    while node < node_count:
        start, stop = nodes.bounds[node, 0], nodes.bounds[node, 1]
        if stop - start > max_leaf_size:
            nodes.thresholds[node] = fit_hyperplane(keys, order[start:stop], nodes.directions[node], sums)
            middle = start
            for index in range(start, stop):
                projections[index] = project_point(keys, order[index], nodes.directions[node])
                middle += projections[index] <= nodes.thresholds[node]
            if start < middle < stop:
                select_smallest(projections[start:stop], order[start:stop], middle - start)
                nodes.bounds[node_count, 0], nodes.bounds[node_count, 1] = start, middle
                nodes.bounds[node_count + 1, 0], nodes.bounds[node_count + 1, 1] = middle, stop
                nodes.children[node], node_count = node_count, node_count + 2
        node += 1
    return node_count


@compile_borrowing
def _find_leaves(points: Array, nodes: _Nodes, leaves: Array) -> None:
    for row in range(len(points)):
        node = 0
        while nodes.children[node]:
            node = nodes.children[node] + (project_point(points, row, nodes.directions[node]) > nodes.thresholds[node])
        leaves[row] = node


@compile_borrowing
def _search_leaves(points: Array, rows: Array, bounds: Array, keys: Array, half_norms: Array, nearest: Array) -> None:
    for row in rows:
        min_distance = np.iinfo(np.int64).max
        for key in range(bounds[row, 0], bounds[row, 1]):
            distance = half_norms[key] - project_point(keys, key, points[row])
            nearest[row], min_distance = key if distance < min_distance else nearest[row], min(distance, min_distance)


class KeyTree:
    """An index of int16 `keys`. Its result for a point does not depend on the other points."""

    def __init__(self, keys: Array) -> None:
        self._order, capacity = np.arange(len(keys), dtype=np.int32), 2 * len(keys)
        directions = np.zeros((capacity, keys.shape[1]), np.int16)
        nodes = _Nodes(np.zeros((capacity, 2), np.int64), np.zeros(capacity, np.int64), directions, np.zeros(capacity))
        nodes.bounds[0, 1] = len(keys)
        node_count = _split_keys(keys, self._order, nodes, _MAX_LEAF_SIZE)
        self._nodes, self._keys = _Nodes(*(array[:node_count].copy() for array in nodes)), keys[self._order]
        self._half_norms = np.square(self._keys, dtype=np.int64).sum(axis=1) // 2

    def find_keys(self, points: Array) -> Array:
        """Return the int32 index of the nearest key in the leaf of each of the int16 `points`."""
        leaves, nearest = np.empty((2, len(points)), np.int64)
        _find_leaves(points, self._nodes, leaves)
        rows = np.argsort(leaves.astype(np.min_scalar_type(len(self._nodes.children))), kind="stable")
        _search_leaves(points, rows, self._nodes.bounds.take(leaves, axis=0), self._keys, self._half_norms, nearest)
        return self._order[nearest]
