"""Which populations a site's filter offers to the partner. See journal/filter-kinds.md."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import pack_masks, unpack_masks
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.numerics.vectors import compute_mean, divide_safely

_MAX_TRACE_RATE = 0.15
"""A fraction of the dataset's rate of selection.

In an image, spillover puts cells of other lineages into every population.
"""


def _find_absent_lineages(masks: Array, sizes: Array, min_rate: float) -> Array:
    """Return the mask of the lineages whose meta-cells are selected at under `min_rate`.

    `sizes` has a row for the selected meta-cells of each population and one for all. A population counts only if its
    element of `masks` permits a single lineage, because an ambiguous one is no evidence for either.
    """
    flags = unpack_masks(masks)
    selected_counts, counts = (sizes[:, :, None] * (flags & (flags.sum(axis=1, keepdims=True) == 1))).sum(axis=1)
    return pack_masks(selected_counts < min_rate * counts)


def measure_offers(summary: Arrays, populations: Populations) -> Array:
    """Return, from 0 to 1, whether the selected meta-cells of the final `summary` represent each population.

    A filter on cell types offers a population by its rate of selection, relative to the typical one. A region offers
    a population if it has more than traces both of the similar populations and of a lineage that its call permits.
    """
    indices, is_selected, count = summary["populations"], summary["direction_peaks"] > 0, len(populations.shares)
    sizes = np.array([np.bincount(rows, minlength=count) for rows in (indices[is_selected], indices)])
    if not summary["is_region"].any():
        rates = divide_safely(*sizes)
        return np.minimum(rates / max(compute_mean(rates[indices[is_selected]]), 1e-9), 1).astype(np.float32)
    masks = np.zeros(count, np.uint16)
    np.bitwise_or.at(masks, indices, summary["lineages"])
    is_related = (compute_lineage_kernel(populations) > 0.5) & ((masks[:, None] & masks > 0) | ~masks.any())
    related_rates = divide_safely(*(sizes[:, None] * is_related).sum(axis=2))
    min_rate = _MAX_TRACE_RATE * np.count_nonzero(is_selected) / len(indices)
    has_lineage = (masks & ~_find_absent_lineages(masks, sizes, min_rate) > 0) | ~masks.any()
    return ((related_rates > min_rate) & has_lineage).astype(np.float32)
