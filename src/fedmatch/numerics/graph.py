"""Smoothing on the graph of each meta-cell's nearest neighbours."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import freeze_array

_FULL_WEIGHT_COUNT = 3


@compile_kernel
def _weigh_edges(components: Array, neighbors: Array, weights: Array) -> None:
    for row in range(len(neighbors)):
        origin = components[row]
        for edge in range(neighbors.shape[1]):
            neighbor, square_sum = components[neighbors[row, edge]], np.float32(0)
            for component in range(len(origin)):
                difference = origin[component] - neighbor[component]
                square_sum += difference * difference
            weights[row, edge] = square_sum
        reference = weights[row, min(_FULL_WEIGHT_COUNT, neighbors.shape[1]) - 1]
        total = 0.0
        for edge in range(neighbors.shape[1]):
            ratio = reference / weights[row, edge] if weights[row, edge] > reference else 1.0
            weights[row, edge] = ratio * ratio * ratio
            total += weights[row, edge]
        for edge in range(neighbors.shape[1]):
            weights[row, edge] /= total


@compile_kernel
def _add_neighbors(values: Array, neighbors: Array, weights: Array, sums: Array) -> None:
    for row in range(len(neighbors)):
        target = sums[row]
        for edge in range(neighbors.shape[1]):
            weight, source = weights[row, edge], values[neighbors[row, edge]]
            for column in range(len(target)):
                target[column] += weight * source[column]


class Graph:
    """The weighted edges from each meta-cell to its `neighbors`.

    Beyond the nearest three, an edge's weight falls with the sixth power of its length. A population of fewer
    meta-cells than there are neighbours is therefore not averaged with the populations around it.
    """

    def __init__(self, components: Array, neighbors: Array) -> None:
        self._neighbors = neighbors.astype(np.uint32)
        self._weights = np.zeros(neighbors.shape, np.float32)
        _weigh_edges(freeze_array(components, np.float32), self._neighbors, self._weights)

    def smooth_rows(self, values: Array, own_weight: float, metacells: Array | slice = slice(None)) -> Array:
        """Return, for each of `metacells`, its row of `values` mixed with the weighted mean of its neighbours' rows."""
        values = freeze_array(values, np.float32)
        smoothed = values[metacells] * np.float32(own_weight)
        weights = self._weights[metacells] * np.float32(1 - own_weight)
        _add_neighbors(values, self._neighbors[metacells], weights, smoothed)
        return smoothed
