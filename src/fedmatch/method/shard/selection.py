"""Which populations a site's filter offers to the partner. See journal/bug-region-filter.md."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, divide_safely, normalize_rows, transform_rows

_MIN_FAR_SHARE = 0.27
"""A region has about half of its selected meta-cells on the far side, and a cell type about a tenth."""
_PRIOR_COUNT, _DATASET_PRIOR_COUNT = 20, 4
"""Meta-cells by which a lineage's share is shrunk to that of the dataset, and that one to 0."""


def _find_unbiased_populations(centers: Array, targets: Array, kernel: Array, vectors: Array, indices: Array) -> Array:
    """Return whether enough `vectors` of each population's lineage deviate from its center away from its target."""
    axes = targets - compute_row_dots(targets, centers)[:, None] * centers
    far_indices = indices[compute_row_dots(vectors, axes[indices]) < 0]
    counts = np.array([np.bincount(part, minlength=len(centers)) for part in (indices, far_indices)])
    selected_counts, far_counts = transform_rows(counts, kernel)
    prior = len(far_indices) / (len(indices) + _DATASET_PRIOR_COUNT)
    far_shares = (far_counts + _PRIOR_COUNT * prior) / (selected_counts + _PRIOR_COUNT)
    return (far_shares >= _MIN_FAR_SHARE) & (selected_counts > 0.5)


def measure_offers(populations: Populations, vectors: Array, indices: Array) -> Array:
    """Return, from 0 to 1, whether the selected meta-cells represent each population.

    Each meta-cell has one of the population `indices`, and a row of `vectors` that is zero unless it is selected.
    A filter on a cell type also selects a few meta-cells of other populations, but only on their side that faces
    that type. A filter on a region selects them on both sides, so those represent their lineage however few they are.
    """
    is_selected, count = vectors.any(axis=1), len(populations.shares)
    rates = divide_safely(*(np.bincount(rows, minlength=count) for rows in (indices[is_selected], indices)))
    offers = np.minimum(rates / max(compute_mean(rates[indices[is_selected]]), 1e-9), 1).astype(np.float32)
    is_enriched = offers > 0.5
    rows = np.flatnonzero(is_selected & ~is_enriched[indices])
    centers = normalize_rows(populations.vectors[:, : vectors.shape[1]])
    nearest = centers[np.where(is_enriched, transform_rows(centers, centers.T), -2).argmax(axis=1)]
    mean = np.broadcast_to(transform_rows((populations.shares * rates * is_enriched)[None], centers), centers.shape)
    kernel, is_unbiased = compute_lineage_kernel(populations), np.ones(count, bool)
    for targets in (nearest, mean):
        is_unbiased &= _find_unbiased_populations(centers, targets, kernel, vectors[rows], indices[rows])
    return np.where(is_unbiased, np.float32(1), offers)
