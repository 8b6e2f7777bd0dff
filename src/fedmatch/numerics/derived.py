"""What the method derives from a dataset alone. Preparation stores it, so that no run has to compute it.

A change of any value here changes prepared datasets and results. journal/method-tuning.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.numerics.graph import Graph
from fedmatch.numerics.linear_algebra import compute_whitening, sum_rows
from fedmatch.numerics.residuals import encode_residuals, measure_variances
from fedmatch.numerics.structure import find_structure
from fedmatch.numerics.vectors import average_columns, transform_rows

_OWN_WEIGHT = 0.9
"""The weight of a meta-cell itself when it is smoothed on the graph. More smoothing merges subtypes."""
_REGRESSION_WEIGHT = 0.48
"""The weight of a feature's regression on the components, which removes noise that the graph keeps."""
_REGRESSION_RIDGE = 0.1
"""The ridge relative to the mean variance; it bounds the gain of components that are noise."""
_NEIGHBOR_VARIANCE_WEIGHT = 0.25
"""The weight of the neighbours' mean in a meta-cell's variance, which is noisy for ten cells."""
_OUTLIER_COUNT = 2
_METACELLS_PER_OUTLIER = 1000
_FEATURES_PER_CHUNK = 32


class Denoiser:
    """Denoises the components and the features of some meta-cells, of which the first `shared_count` are shared."""

    def __init__(self, components: Array, neighbors: Array, shared_count: int) -> None:
        self._graph = Graph(components, neighbors)
        self.structure = find_structure(self._graph, components, shared_count)
        self.smoothed_components = self._graph.smooth_rows(components, _OWN_WEIGHT)
        self._shared_components = components[:shared_count]

    def denoise_features(self, values: Array) -> Array:
        """Return `denoised_values` of the float32[feature, meta-cell] `values`."""
        centered = self._shared_components - average_columns(self._shared_components)
        basis = transform_rows(centered, compute_whitening(centered, _REGRESSION_RIDGE))
        denoised = np.empty((len(values), len(basis) + self.structure.population_count), np.float32)
        for start in range(0, len(values), _FEATURES_PER_CHUNK):
            features = slice(start, start + _FEATURES_PER_CHUNK)
            denoised[features] = self._denoise_columns(_clip_outliers(values[features], len(basis)).T.copy(), basis).T
        return denoised

    def _denoise_columns(self, values: Array, basis: Array) -> Array:
        structure, shared = self.structure, slice(len(basis))
        means = structure.average_populations(values)
        center = transform_rows(structure.shares[None], means[: structure.shared_population_count])
        regression = center + transform_rows(basis, transform_rows(basis.T, values[shared] - center))
        smoothed = self._graph.smooth_rows(values, _OWN_WEIGHT, shared)
        return np.vstack([smoothed + _REGRESSION_WEIGHT * (regression - smoothed), means])


def _clip_outliers(values: Array, shared_count: int) -> Array:
    """A few extreme meta-cells, such as antibody aggregates, would otherwise determine a feature's range."""
    count = min(_OUTLIER_COUNT + shared_count // _METACELLS_PER_OUTLIER, shared_count // 4)
    limits = np.partition(values[:, :shared_count], [count, -1 - count], axis=1)[:, [count, -1 - count]]
    # The sign of a zero limit depends on numpy's algorithm; adding 0 makes it positive.
    return np.clip(values, limits[:, :1], limits[:, 1:]) + np.float32(0)


def _smooth_variances(variances: Array, neighbors: Array) -> Array:
    neighbor_means = sum_rows(variances[neighbors]) / neighbors.shape[1]
    return (variances + _NEIGHBOR_VARIANCE_WEIGHT * (neighbor_means - variances)).astype(np.float32)


class SourceArrays(NamedTuple):
    """The fields of a prepared dataset from which the others are derived."""

    metacell_components: Array
    neighbors: Array
    shared_metacell_count: int
    linkable_values: Array
    cell_components: Array
    component_scales: Array
    metacell_offsets: Array
    is_duplicate: Array
    empty_cell_count: int


class DerivedArrays(NamedTuple):
    """Arrays that every run needs. None that describes a shared meta-cell depends on a local one."""

    metacell_masses: Array
    """float32[shared meta-cell]: this and the next field are those of `Structure`."""
    metacell_populations: Array
    smoothed_components: Array
    """float32[meta-cell, component]: mixed with the neighbours' components."""
    denoised_values: Array
    """float32[feature, shared meta-cell + population]: the denoised values, followed by the populations' means."""
    metacell_variances: Array
    """float32[meta-cell]: the mean squared distance of its cells from their mean, mixed with its neighbours'."""
    component_deviations: Array
    """float32[component]: the standard deviation within the shared meta-cells."""
    cell_residuals: Array
    """int32[cell, word] in stored order: the result of `encode_residuals`."""


def derive_arrays(source: SourceArrays) -> Arrays:
    """Return the fields of `DerivedArrays`."""
    cells = source.cell_components, source.component_scales, source.metacell_offsets
    is_counted = ~source.is_duplicate  # The floors count only distinct cells.
    is_counted[len(is_counted) - source.empty_cell_count :] = False
    variances = measure_variances(*cells, is_counted)
    deviations = np.sqrt(average_columns(variances[: source.shared_metacell_count]))
    deviations = np.maximum(deviations, source.component_scales)
    denoiser = Denoiser(source.metacell_components, source.neighbors, source.shared_metacell_count)
    return DerivedArrays(
        metacell_masses=denoiser.structure.masses,
        metacell_populations=denoiser.structure.populations,
        smoothed_components=denoiser.smoothed_components,
        denoised_values=denoiser.denoise_features(source.linkable_values),
        metacell_variances=_smooth_variances(sum_rows(variances.astype(np.float64)), source.neighbors),
        component_deviations=deviations,
        cell_residuals=encode_residuals(*cells, source.metacell_components, deviations),
    )._asdict()
