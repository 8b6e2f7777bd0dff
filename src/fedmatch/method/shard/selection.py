"""Which populations a site's filter offers to the partner. See journal/bugs/many-type-filter.md."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.vectors import compute_mean, divide_safely


def measure_offers(is_selected: Array, indices: Array, region_evidence: Array) -> Array:
    """Return, from 0 to 1, whether the selected meta-cells represent each population.

    `is_selected` and the population `indices` have an element for each meta-cell. A population is offered in full if
    the site has `region_evidence` for it, and otherwise by its rate of selection, relative to the typical one.
    """
    rates = divide_safely(
        *(np.bincount(rows, minlength=len(region_evidence)) for rows in (indices[is_selected], indices))
    )
    offers = np.minimum(rates / max(compute_mean(rates[indices[is_selected]]), 1e-9), 1).astype(np.float32)
    return np.where(region_evidence > 0, np.float32(1), offers)
