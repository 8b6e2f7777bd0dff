"""The meta-cells that take part in a run. They keep the populations and the denoised values of the dataset."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.reasons import MATCHED
from fedmatch.method.site.dataset import CalledDataset, SiteDataset
from fedmatch.numerics.structure import Structure, compute_masses
from fedmatch.numerics.vectors import sum_groups

_MAX_FITTED_ROW_COUNT = 4000


class _Subgraph(NamedTuple):
    metacell_components: Array
    metacell_populations: Array
    neighbors: Array


def _restrict_neighbors(neighbors: Array, is_kept: Array) -> Array:
    """Renumber the kept rows. One that loses neighbours repeats its others in turn, or itself if none remains."""
    indices = np.where(is_kept, np.cumsum(is_kept, dtype=np.int32) - 1, np.int32(-1))
    restricted = indices.take(neighbors.compress(is_kept, axis=0))
    rows = np.flatnonzero(np.bincount(np.flatnonzero(restricted < 0) // neighbors.shape[1]))
    is_lost = restricted[rows] < 0
    remaining = np.take_along_axis(restricted[rows], np.argsort(is_lost, axis=1, kind="stable"), axis=1)
    counts = np.count_nonzero(~is_lost, axis=1)[:, None]
    repeated = np.take_along_axis(remaining, np.arange(neighbors.shape[1]) % np.maximum(counts, 1), axis=1)
    restricted[rows] = np.where(counts > 0, repeated, rows[:, None])
    return restricted


class Restriction:
    """The meta-cells of `dataset` whose uint8 `reasons` are `MATCHED`, in their order."""

    def __init__(self, dataset: CalledDataset, reasons: Array) -> None:
        self._dataset, self.reasons, is_kept = dataset, reasons, reasons == MATCHED
        self.metacells = np.flatnonzero(is_kept).astype(np.int32)
        populations = dataset.metacell_populations[is_kept]
        is_present = np.bincount(populations) > 0
        self.population_indices = np.flatnonzero(is_present)
        """The dataset's index of each population of `structure`."""
        masses = dataset.metacell_masses[is_kept[: dataset.shared_metacell_count]]
        self.structure = Structure(masses, (np.cumsum(is_present) - 1).astype(np.uint8)[populations])

    def compute_masses(self, rows: Array) -> Array:
        """Return the masses of `rows`, which are shared and in random order.

        A population's leverage depends on which others take part. If the run leaves out shared meta-cells, the first
        rows therefore get new masses, and those of the other rows change in proportion within each population.
        """
        dataset, structure, masses = self._dataset, self.structure, self.structure.masses[rows]
        if len(structure.masses) == dataset.shared_metacell_count:
            return masses
        fitted, populations = slice(_MAX_FITTED_ROW_COUNT), structure.populations[rows]
        new_masses = compute_masses(dataset.smoothed_components.take(self.metacells[rows[fitted]], axis=0))
        sums = sum_groups(
            np.column_stack([new_masses, masses[fitted]]), populations[fitted], structure.population_count
        )
        masses *= ((sums[:, 0] + 1) / (sums[:, 1] + 1)).astype(np.float32)[populations]
        masses[fitted] = new_masses
        return masses

    def create_graph(self) -> SiteDataset:
        """Return the arrays that the cells' choice reads. They are copies unless every meta-cell takes part."""
        dataset, is_kept = self._dataset, self.reasons == MATCHED
        if is_kept.all():
            return dataset
        components = dataset.metacell_components.take(self.metacells, axis=0)
        return _Subgraph(components, self.structure.populations, _restrict_neighbors(dataset.neighbors, is_kept))
