"""The populations of a dataset's meta-cells. Preparation calls lineages on them, and the method compares them.

A change of any value here changes prepared datasets and results. journal/method-tuning.md has the measurements.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.clustering import cluster_rows
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.graph import Graph
from fedmatch.numerics.linear_algebra import compute_whitening
from fedmatch.numerics.vectors import average_groups, compute_mean, compute_row_dots, transform_rows

POPULATION_COUNT = 64
"""Finer than cell types, so that a population is rarely mixed; 40 lost rare types."""
_MIN_POPULATION_SIZE = 3
"""The mean number of meta-cells in a population of a small dataset."""
_MASS_EXPONENT = 0.74
"""At 1 all populations would weigh the same. Less keeps similar compositions as evidence for a matching."""
_OWN_WEIGHT = 0.5
_LEVERAGE_RIDGE = 0.05
_LEVERAGE_ITERATION_COUNT = 3
_MAX_LEVERAGE_ROW_COUNT = 16_000


def compute_masses(points: Array) -> Array:
    """Return weights of mean 1 that fall with the size of a row's population.

    A row's statistical leverage is about inversely proportional to the size of its population. Reweighting by it
    repeatedly approaches the D-optimal design, in which all populations weigh the same.
    """
    weights, rows = np.ones(len(points), np.float32), slice(None, None, -(-len(points) // _MAX_LEVERAGE_ROW_COUNT))
    for _ in range(_LEVERAGE_ITERATION_COUNT):
        shares = weights[rows, None] / (compute_mean(weights[rows]) * len(weights[rows]))
        centered = points - transform_rows(shares.T, points[rows])
        whitened = transform_rows(centered, compute_whitening(centered[rows] * np.sqrt(shares), _LEVERAGE_RIDGE))
        weights *= 1 + compute_row_dots(whitened, whitened)
    masses = compute_power(weights / compute_mean(weights), _MASS_EXPONENT)
    return masses / compute_mean(masses)


def _find_populations(points: Array, masses: Array) -> Array:
    count = min(POPULATION_COUNT, max(len(points) // _MIN_POPULATION_SIZE, 1))
    return cluster_rows(points, masses, count)


class Structure:
    """The `masses` of a dataset's shared meta-cells, and the uint8 `populations` of all its meta-cells.

    The first `shared_population_count` populations consist of shared meta-cells, and the others of local ones.
    Nothing that describes a shared meta-cell or population depends on a local one.
    """

    def __init__(self, masses: Array, populations: Array) -> None:
        self.masses, self.populations = masses, populations
        self.shares = (np.bincount(populations[: len(masses)]) / len(masses)).astype(np.float32)
        self.shared_population_count, self.population_count = len(self.shares), int(populations.max()) + 1

    def average_populations(self, values: Array) -> Array:
        """Return the mean of each population, from a row for each meta-cell."""
        return average_groups(values, self.populations, self.population_count)


def find_structure(graph: Graph, components: Array, shared_count: int) -> Structure:
    shared, local = np.split(graph.smooth_rows(components, _OWN_WEIGHT), [shared_count])
    masses = compute_masses(shared)
    populations = _find_populations(shared, masses)
    if len(local):
        populations = np.append(populations, populations.max() + 1 + _find_populations(local, np.ones(len(local))))
    return Structure(masses, populations.astype(np.uint8))
