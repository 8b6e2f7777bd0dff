"""Which populations a site's filter offers to the partner. See journal/bug-region-filter.md and bug-type-filters.md."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.method.regions import EVIDENT_REGION, POSSIBLE_REGION
from fedmatch.numerics.linear_algebra import compute_whitening
from fedmatch.numerics.vectors import (
    average_columns,
    compute_mean,
    compute_row_dots,
    divide_safely,
    normalize_rows,
    transform_rows,
)

_MIN_DATASET_FAR_SHARE, _MIN_LINEAGE_FAR_SHARE = 0.33, 0.27
"""A large region has about half of its selected meta-cells on the far side, and cell types mostly under a quarter."""
_PRIOR_COUNT, _DATASET_PRIOR_COUNT = 20, 4
"""Meta-cells by which a lineage's share is shrunk to that of the dataset, and that one to 0."""
_MIN_MEAN_OFFER = 0.075
"""Outside the enriched populations. A type that is too rare to have its own population has no near side."""
_RIDGE = 0.1


def _compute_near_axes(centers: Array, offers: Array) -> Array:
    """Return the gradient of the regression of `offers` on the unit vectors `centers`, orthogonal to each center."""
    centered = centers - average_columns(centers)
    whitening = compute_whitening(centered, _RIDGE)
    gradient = transform_rows(transform_rows(offers[None], transform_rows(centered, whitening)), whitening.T)
    return gradient - transform_rows(centers, gradient.T) * centers


def _find_unbiased_populations(populations: Populations, offers: Array, vectors: Array, indices: Array) -> Array:
    """Return whether enough `vectors`, of the dataset and of each population's lineage, lie on the far side."""
    axes = _compute_near_axes(normalize_rows(populations.vectors[:, : vectors.shape[1]]), offers)
    far_indices = indices[compute_row_dots(vectors, axes[indices]) < 0]
    counts = np.array([np.bincount(part, minlength=len(offers)) for part in (indices, far_indices)])
    selected_counts, far_counts = transform_rows(counts, compute_lineage_kernel(populations))
    dataset_share = len(far_indices) / (len(indices) + _DATASET_PRIOR_COUNT)
    far_shares = (far_counts + _PRIOR_COUNT * dataset_share) / (selected_counts + _PRIOR_COUNT)
    return (dataset_share >= _MIN_DATASET_FAR_SHARE) & (far_shares >= _MIN_LINEAGE_FAR_SHARE) & (selected_counts > 0.5)


def measure_offers(populations: Populations, vectors: Array, indices: Array, region_evidence: Array) -> Array:
    """Return, from 0 to 1, whether the selected meta-cells represent each population.

    Each meta-cell has one of the population `indices`, and a row of `vectors` that is zero unless it is selected.
    A filter on cell types also selects a few meta-cells of other populations, but only on their side that faces
    those types. A filter on a region selects them on both sides, so those represent their lineage. This test
    decides where the site's `region_evidence` does not.
    """
    is_selected, count = vectors.any(axis=1), len(populations.shares)
    rates = divide_safely(*(np.bincount(rows, minlength=count) for rows in (indices[is_selected], indices)))
    offers = np.minimum(rates / max(compute_mean(rates[indices[is_selected]]), 1e-9), 1).astype(np.float32)
    is_depleted, is_region = offers[indices] <= 0.5, region_evidence == EVIDENT_REGION
    rows = np.flatnonzero(is_selected & is_depleted)
    if len(rows) and compute_mean(offers[indices[is_depleted]]) >= _MIN_MEAN_OFFER:
        is_unbiased = _find_unbiased_populations(populations, offers, vectors[rows], indices[rows])
        is_region |= is_unbiased & (region_evidence == POSSIBLE_REGION)
    return np.where(is_region, np.float32(1), offers)
