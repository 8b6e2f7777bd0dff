"""What the cells' components show about a filter on cell types. The names of its values are arbitrary.

Selected cells can be of the type of the matched ones, although their population resembles another type. In an image, a
T cell carries the markers of its neighbours but keeps its own. See journal/bugs/filter-names.md.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.populations import compute_lineage_kernel, decode_populations
from fedmatch.numerics.linear_algebra import compute_whitening
from fedmatch.numerics.vectors import average_columns, average_groups, compute_deviations, divide_safely, transform_rows

_MIN_MATCHED_SHARE = 0.2
"""The least matched share of the selected cells.

The model matches fewer by mistake if the partner's filter selects another type.
"""
_MAX_SAMPLE_SIZE = 30_000
"""The largest sample of the selected cells, and of the others."""
_CELLS_PER_READ = 100_000
_RIDGE = 0.1
_MIN_CONTRAST, _DECISIVE_SCORE = 0.15, 0.7
"""Limits on a scale from 0, for the unselected cells, to 1, for the matched ones.

A related subtype lies between the two.
"""
_SELECTED_POPULATION_SCORE = 0.5
"""What a wholly selected population needs, and others in proportion: it can be a second type that the filter lists."""


def _sample_cells(is_included: Array) -> Array:
    cells = np.flatnonzero(is_included)
    return cells[:: len(cells) // _MAX_SAMPLE_SIZE + 1]


def _compute_discriminant(components: Array, is_matched: Array) -> Array:
    """Return the regression of `is_matched` on `components`, which gives every distinct other type the same value."""
    centered = components.astype(np.float32) - average_columns(components)
    whitened = transform_rows(centered, compute_whitening(centered, _RIDGE))
    return transform_rows(whitened, average_columns(whitened[is_matched])[:, None])


def _read_rows(components: Array, cells: Array) -> Array:
    """Return the rows of the ascending `cells`. A dataset's file is verified in chunks, so it is read in ranges."""
    parts = np.split(cells, np.flatnonzero(np.diff(cells // _CELLS_PER_READ)) + 1)
    return np.vstack([components[part[0] : part[-1] + 1][part - part[0]] for part in parts])


def _find_minorities(sizes: Array, final_state: Arrays) -> Array:
    """Return whether the filter rejects most of the unmatched cells that resemble each population's counterpart."""
    partner = decode_populations(final_state, final_state["population_links"].shape[1])
    counterparts = final_state["link_similarities"].argmax(axis=1)
    kernel = compute_lineage_kernel(partner)[np.ix_(counterparts, counterparts)]
    other_sizes, selected_sizes = transform_rows(sizes * (final_state["support"] == 0), kernel)
    return selected_sizes < other_sizes


def find_confirmed_populations(components: Array, populations: Array, is_selected: Array, final_state: Arrays) -> Array:
    """Return whether the selected cells of each population share what distinguishes the matched cells.

    Each array has a row for each cell. The cells that the run has left out form a last population, which is omitted.
    """
    is_matched = np.append(final_state["support"] > 0, False)
    groups, group_count = 2 * populations.astype(np.uint16) + is_selected, 2 * len(is_matched)
    sizes = np.bincount(groups, minlength=group_count).reshape(-1, 2)[:-1].T
    cells = np.sort(np.append(_sample_cells(is_selected), _sample_cells(~is_selected)))
    is_reference, is_other = is_selected[cells] & is_matched[populations[cells]], ~is_selected[cells]
    if not is_other.any() or np.count_nonzero(is_reference) <= _MIN_MATCHED_SHARE * np.count_nonzero(~is_other):
        return np.zeros(sizes.shape[1], bool)
    scores = _compute_discriminant(_read_rows(components, cells), is_reference)
    scores -= average_columns(scores[is_other])
    scores = divide_safely(scores, average_columns(scores[is_reference]))
    other_means, selected_means = average_groups(scores, groups[cells], group_count).reshape(-1, 2)[:-1].T
    sample_sizes = np.bincount(groups[cells], minlength=group_count)[1:-2:2]
    lower_bounds = selected_means - compute_deviations(scores[~is_reference]) / np.sqrt(np.maximum(sample_sizes, 1))
    # The unselected cells of a mostly selected population are no example of another type.
    baselines = np.maximum(other_means, 0) * divide_safely(sizes[0], sizes.sum(axis=0))
    min_scores = _SELECTED_POPULATION_SCORE * divide_safely(sizes[1], sizes.sum(axis=0))
    has_contrast = lower_bounds > np.maximum(baselines + _MIN_CONTRAST, min_scores)
    return (has_contrast & _find_minorities(sizes, final_state)) | (lower_bounds > _DECISIVE_SCORE)
