"""Smoothing on the graph of each meta-cell's nearest neighbours."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import freeze_array

_FULL_WEIGHT_COUNT = 3


@compile_kernel
def _weigh_edges(components: Array, metacells: Array, neighbors: Array, weights: Array) -> None:
    for row in range(len(metacells)):
        origin = components[metacells[row]]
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
    """The edges that leave `metacells`.

    Beyond the nearest three, an edge's weight falls with the sixth power of its length. A population of fewer
    meta-cells than there are neighbours is therefore not averaged with the populations around it.
    """

    def __init__(self, components: Array, neighbors: Array, metacells: Array) -> None:
        self._metacells = np.array(metacells, np.int32)
        self.neighbors = neighbors[metacells].astype(np.uint32)
        self._weights = np.zeros(self.neighbors.shape, np.float32)
        _weigh_edges(freeze_array(components, np.float32), self._metacells, self.neighbors, self._weights)

    def smooth_rows(self, values: Array, own_weight: float) -> Array:
        """Return, for each of `metacells`, its row of `values` mixed with the weighted mean of its neighbours' rows."""
        values = freeze_array(values, np.float32)
        smoothed = values[self._metacells]
        smoothed *= own_weight
        _add_neighbors(values, self.neighbors, self._weights * (1 - own_weight), smoothed)
        return smoothed

    def interpolate_values(self, metacells: Array, values: Array, default: float, step_count: int) -> Array:
        """Spread the `values` of some `metacells` over a graph that has every meta-cell, in order."""
        weighted_values = np.zeros((len(self.neighbors), 2), np.float32)
        for _ in range(step_count):
            weighted_values = self.smooth_rows(weighted_values, 0.25)
            weighted_values[metacells, 0], weighted_values[metacells, 1] = values, 1
        return (weighted_values[:, 0] + 1e-6 * default) / (weighted_values[:, 1] + 1e-6)
