"""A view of some of a dataset's meta-cells. It reads the features only on demand."""

from collections.abc import Callable
from typing import Any, cast

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.numerics.derived import Denoiser
from fedmatch.numerics.vectors import compute_deviations


class _LazyRows:
    def __init__(self, row_count: int, read_rows: Callable[[Any], Array]) -> None:
        self._row_count, self._read_rows = row_count, read_rows

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, rows: Any) -> Array:
        return self._read_rows(rows)


def _restrict_neighbors(neighbors: Array, is_kept: Array) -> Array:
    """Renumber the kept rows. One that loses neighbours repeats its others in turn, or itself if none remains."""
    restricted = np.where(is_kept, np.cumsum(is_kept, dtype=np.int32) - 1, np.int32(-1))[neighbors[is_kept]]
    rows = np.flatnonzero((restricted < 0).any(axis=1))
    is_lost = restricted[rows] < 0
    remaining = np.take_along_axis(restricted[rows], np.argsort(is_lost, axis=1, kind="stable"), axis=1)
    counts = np.count_nonzero(~is_lost, axis=1)[:, None]
    repeated = np.take_along_axis(remaining, np.arange(neighbors.shape[1]) % np.maximum(counts, 1), axis=1)
    restricted[rows] = np.where(counts > 0, repeated, rows[:, None])
    return restricted


class RestrictedDataset:
    """The `SiteDataset` of the meta-cells with `is_kept`, in their order."""

    def __init__(self, dataset: CalledDataset, is_kept: Array) -> None:
        self._dataset, self._is_kept = dataset, is_kept
        self.side, self.secret, self.linkable_features = dataset.side, dataset.secret, dataset.linkable_features
        self.feature_baselines, self.feature_factors = dataset.feature_baselines, dataset.feature_factors
        self.metacell_components = dataset.metacell_components[is_kept]
        self.neighbors = _restrict_neighbors(dataset.neighbors, is_kept)
        self.shared_metacell_count = int(np.count_nonzero(is_kept[: dataset.shared_metacell_count]))
        self.metacell_variances = dataset.metacell_variances[is_kept]
        self.component_deviations = dataset.component_deviations
        self._denoiser = denoiser = Denoiser(self.metacell_components, self.neighbors, self.shared_metacell_count)
        self.metacell_masses, self.metacell_populations = denoiser.structure.masses, denoiser.structure.populations
        self.smoothed_components = denoiser.smoothed_components

    @property
    def denoised_values(self) -> Array:
        return cast(Array, _LazyRows(len(self.linkable_features), self._denoise_values))

    @property
    def linkable_deviations(self) -> Array:
        return cast(Array, _LazyRows(len(self.linkable_features), self._compute_deviations))

    def _denoise_values(self, features: list[int]) -> Array:
        return self._denoiser.denoise_features(self._dataset.linkable_values[features][:, self._is_kept])

    def _compute_deviations(self, features: list[int]) -> Array:
        """Keep the variance within the shared meta-cells, and replace that between them."""
        dataset = self._dataset
        values = dataset.linkable_values[features].T[: dataset.shared_metacell_count]
        within = np.square(dataset.linkable_deviations[features]) - np.square(compute_deviations(values))
        return np.sqrt(np.maximum(within, 0) + np.square(compute_deviations(values[self._is_kept[: len(values)]])))
