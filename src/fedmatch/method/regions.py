"""The evidence of a site's cells that its filter selects a tissue region. See journal/bugs/many-type-filter.md."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.numerics.vectors import (
    average_groups,
    compute_mean,
    compute_row_dots,
    divide_safely,
    normalize_rows,
    sum_groups,
    transform_rows,
)

_MIN_RATE_RATIO = 0.4
"""Quadrants of real sections have at least 0.75. Nearly all filters on cell types have under 0.4."""
_MIN_LINEAGE_RATE = 0.5
"""Of the dataset's rate. Spillover leaves about a third to the populations of a lineage that the filter excludes."""
_MIN_POPULATION_RATE = 0.25
"""Of the dataset's rate. A quadrant of a real section can have about a third in large populations."""
_MIN_DISTINCT_RATIO = 0.8
"""Of the rate of a lineage's distinct cells to that of its other cells."""
_MAX_DISPLACEMENT = 0.1
"""Of the selected cells' unit vectors from those of the rejected cells of the same populations."""
_MIN_SELECTED_COUNT = 10
"""Of a population's cells, so that the evidence never describes a few selected ones."""


class CellSample(NamedTuple):
    """A sample of the rejected cells and one of the selected cells of the shared populations, with a row for each."""

    vectors: Array
    """In the joint embedding."""
    populations: Array
    is_selected: Array
    weights: Array
    """The number of cells that a row represents."""


def _count_cells(sample: CellSample, is_counted: Array, population_count: int) -> Array:
    """Return a row for the selected cells of each population that are `is_counted`, and one for all such cells."""
    weights = sample.weights * is_counted
    return sum_groups(np.column_stack([weights * sample.is_selected, weights]), sample.populations, population_count).T


def _has_similar_rates(selected_counts: Array, sizes: Array) -> bool:
    """Return whether the population of a cell hardly predicts that it is selected, or that it is not."""
    counts, columns = np.array([selected_counts, sizes - selected_counts]), np.ones((len(sizes), 2))
    columns[:, 0] = divide_safely(selected_counts, sizes)
    high, low = divide_safely(*transform_rows(counts, columns).T).tolist()
    return low >= _MIN_RATE_RATIO * high and 1 - high >= _MIN_RATE_RATIO * (1 - low)


def _find_distinct_cells(populations: Populations, sample: CellSample) -> Array:
    """Return whether each cell lies further in its population's direction than the mean of that population."""
    scores = compute_row_dots(sample.vectors, populations.vectors[sample.populations])
    columns = np.column_stack([sample.weights * scores, sample.weights])
    means = divide_safely(*sum_groups(columns, sample.populations, len(populations.shares)).T)
    return scores > means[sample.populations]


def _find_displaced_lineages(kernel: Array, sample: CellSample) -> Array:
    """Return whether the selected cells of each population's lineage differ from the rejected ones, beyond noise."""
    vectors, indices, count = normalize_rows(sample.vectors), sample.populations, len(kernel)
    residuals = vectors - average_groups(vectors, indices, count)[indices]
    variances = average_groups(compute_row_dots(residuals, residuals)[:, None], indices, count)
    sizes, selected_counts = (np.bincount(rows, minlength=count) for rows in (indices, indices[sample.is_selected]))
    # The sum of a population's selected residuals is its weight times the difference of the two means.
    weights = divide_safely(selected_counts * (sizes - selected_counts), sizes)[:, None]
    sums = transform_rows(kernel, sum_groups(residuals * sample.is_selected[:, None], indices, count))
    limits = _MAX_DISPLACEMENT * transform_rows(kernel, weights)[:, 0]
    return compute_row_dots(sums, sums) - transform_rows(kernel * kernel, weights * variances)[:, 0] > limits * limits


def measure_region_evidence(populations: Populations, sample: CellSample | None) -> Array:
    """Return, as uint8, whether the filter selects typical cells of each shared population, as a region does.

    A filter on cell types also selects cells in the populations of other types, but mostly the least distinct ones.
    `sample` is None without a filter.
    """
    count = len(populations.shares)
    if sample is None:
        return np.zeros(count, np.uint8)
    kernel, is_distinct = compute_lineage_kernel(populations), _find_distinct_cells(populations, sample)
    distinct_counts, other_counts = (_count_cells(sample, cells, count) for cells in (is_distinct, ~is_distinct))
    counts = distinct_counts + other_counts
    distinct_rates, other_rates = (
        divide_safely(*transform_rows(part, kernel)) for part in (distinct_counts, other_counts)
    )
    rate, population_rates = compute_mean(counts[0]) / compute_mean(counts[1]), divide_safely(*distinct_counts)
    is_frequent = (distinct_rates > _MIN_LINEAGE_RATE * rate) & (population_rates > _MIN_POPULATION_RATE * rate)
    is_typical = (distinct_rates > _MIN_DISTINCT_RATIO * other_rates) & ~_find_displaced_lineages(kernel, sample)
    has_selected_metacell = (kernel * (populations.selection > 0)).max(axis=1) > 0.5
    has_selected_cells = np.bincount(sample.populations[sample.is_selected], minlength=count) >= _MIN_SELECTED_COUNT
    is_region = _has_similar_rates(*counts) & is_frequent & is_typical & has_selected_metacell & has_selected_cells
    return is_region.astype(np.uint8)
