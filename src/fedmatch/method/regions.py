"""The evidence of a site's cells that its filter selects a tissue region. See journal/bug-quadrant-filter.md."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.numerics.vectors import divide_safely, transform_rows

NO_REGION, POSSIBLE_REGION, EVIDENT_REGION = range(3)
_MIN_RATE_RATIOS = {POSSIBLE_REGION: 0.4, EVIDENT_REGION: 0.6}
"""Quadrants of real sections have at least 0.75. Filters on cell types have at most 0.55, and nearly all under 0.4."""
_MIN_LINEAGE_RATE = 0.5
"""Of the dataset's rate. Spillover leaves about a third to the populations of a lineage that the filter excludes."""


def measure_region_evidence(populations: Populations, cell_counts: Array) -> Array:
    """Return the uint8 evidence that the filter selects a region with cells of each shared population's lineage.

    `cell_counts` has a row for the selected cells of each population, and one for the others. The population of a cell
    hardly predicts that it is in a region, or that it is not.
    """
    sizes, totals = cell_counts.sum(axis=0), cell_counts.sum(axis=1)
    rates = divide_safely(cell_counts[0], sizes)
    high, low = divide_safely(transform_rows(cell_counts, rates[:, None])[:, 0], totals).tolist()
    evidence = sum(low >= ratio * high and 1 - high >= ratio * (1 - low) for ratio in _MIN_RATE_RATIOS.values())
    kernel = compute_lineage_kernel(populations)
    selected_counts, lineage_sizes = transform_rows(np.array([cell_counts[0], sizes]), kernel)
    is_frequent = selected_counts * int(totals.sum()) > _MIN_LINEAGE_RATE * int(totals[0]) * lineage_sizes
    # A selected meta-cell meets the floors, so the result never describes a few selected cells.
    has_selected_metacell = (kernel * (populations.selection > 0)).max(axis=1) > 0.5
    return np.where(is_frequent & has_selected_metacell, evidence, NO_REGION).astype(np.uint8)
