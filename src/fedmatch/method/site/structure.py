"""What the method derives from a dataset alone. It is computed once and shared by all runs on that dataset."""

import threading
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
from xxhash import xxh3_128_digest

from fedmatch.arrays import Array
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.site.graph import Graph
from fedmatch.method.site.pls import compute_whitening
from fedmatch.numerics.clustering import cluster_rows
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.vectors import (
    average_groups,
    compute_mean,
    compute_row_dots,
    transform_rows,
)

_OWN_WEIGHT = 0.5
_LEVERAGE_RIDGE = 0.05
_LEVERAGE_ITERATION_COUNT = 3
_MAX_LEVERAGE_ROW_COUNT = 16_000
_MAX_CACHED_COUNT = 6
"""The structure of 60,000 meta-cells takes 8 MB."""

_lock = threading.Lock()


def _compute_masses(points: Array) -> Array:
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
    masses = compute_power(weights / compute_mean(weights), METHOD.mass_exponent)
    return masses / compute_mean(masses)


def _find_populations(points: Array, masses: Array) -> Array:
    count = min(METHOD.population_count, max(len(points) // METHOD.min_population_size, 1))
    return cluster_rows(points, masses, count)


class Structure:
    """The graph, the masses and the populations of a dataset's meta-cells.

    The first `shared_population_count` populations consist of shared meta-cells, and the others of local ones.
    Nothing that describes a shared meta-cell or population depends on a local one.
    """

    def __init__(self, dataset: SiteDataset) -> None:
        self.graph = Graph(dataset.metacell_components, dataset.neighbors)
        points = self.graph.smooth_rows(dataset.metacell_components, _OWN_WEIGHT)
        shared, local = np.split(points, [dataset.shared_metacell_count])
        self.masses = _compute_masses(shared)
        populations = _find_populations(shared, self.masses)
        self.shared_population_count = count = int(populations.max()) + 1
        self.shares = (np.bincount(populations) / len(shared)).astype(np.float32)
        if len(local):
            populations = np.append(populations, count + _find_populations(local, np.ones(len(local))))
        self.populations = populations.astype(np.uint8)
        self.population_count = int(populations.max()) + 1

    def average_populations(self, values: Array) -> Array:
        """Return the mean of each population, from a row for each meta-cell."""
        return average_groups(values, self.populations, self.population_count)


@dataclass
class _Entry:
    lock: threading.Lock = field(default_factory=threading.Lock)
    structure: Structure | None = None


@lru_cache(maxsize=_MAX_CACHED_COUNT)
def _get_entry(key: tuple[bytes, bytes, int]) -> _Entry:
    return _Entry()


def get_structure(dataset: SiteDataset) -> Structure:
    """Each run has its own object for a dataset, so the cache's key is the content that a `Structure` reads."""
    components, neighbors = (
        xxh3_128_digest(np.ascontiguousarray(array).data) for array in (dataset.metacell_components, dataset.neighbors)
    )
    with _lock:
        entry = _get_entry((components, neighbors, dataset.shared_metacell_count))
    with entry.lock:
        entry.structure = entry.structure or Structure(dataset)
        return entry.structure
