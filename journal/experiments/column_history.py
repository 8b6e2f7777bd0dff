"""The column history of release 0.2.0: a label keeps its earlier value unless the edited cells meet the floors.

Rejected in journal/release-attributes.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT, meets_floors
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.releases.attributes import count_cells
from fedmatch.releases.columns import Voters, _list_voters

_MIN_COPY_AGREEMENT = 0.9


class LabelledColumn(NamedTuple):
    values: tuple[str, ...]
    cell_codes: Array
    metacell_codes: Array
    neighbor_counts: Array


@compile_kernel
def _find_small_edits(
    voters: Voters, codes: Array, is_edited: Array, metacells: Array, neighbor_counts: Array, earlier_codes: Array
) -> Array:
    """Return for each of `metacells` whether its edited cells miss the floors and its earlier label still occurs."""
    is_small = np.zeros(len(metacells), np.bool_)
    for position, metacell in enumerate(metacells):
        indices = _list_voters(voters, metacell, neighbor_counts[metacell])
        edited_donors = voters.donors[indices[is_edited[indices]]]
        is_present = earlier_codes[metacell] < 0 or (codes[indices] == earlier_codes[metacell]).any()
        is_small[position] = is_present and not meets_floors(
            edited_donors, MIN_CONTRIBUTOR_COUNT, voters.min_donor_count
        )
    return is_small


class _Comparison(NamedTuple):
    agreement: float
    is_edited: Array
    """bool[voter]: the cell's value is not the one that its value in the earlier column predicts."""
    earlier_codes: Array
    """The earlier label of each meta-cell, translated into the values of the new column."""
    is_copied: Array
    """bool[meta-cell]: the new column is an edited copy, as a whole or among the cells of this earlier label."""
    neighbor_counts: Array


def _compare_columns(voters: Voters, codes: Array, earlier: LabelledColumn) -> _Comparison:
    """Translate each earlier value into the one that most of its cells have now, so that renaming hides no copy."""
    earlier_codes = earlier.cell_codes[voters.cells]
    old_values, new_values, counts = count_cells(earlier_codes, codes)
    order = np.lexsort((-counts, old_values))
    best = order[np.unique(old_values[order], return_index=True)[1]]
    # The extra last element serves the code -1 of suppressed meta-cells.
    translations, agreements = np.full(len(earlier.values) + 2, -1, np.int32), np.zeros(len(earlier.values) + 2)
    translations[old_values[best]] = new_values[best]
    agreements[old_values[best]] = counts[best] / np.bincount(earlier_codes)[old_values[best]]
    agreement = int(counts[best].sum()) / len(codes)
    return _Comparison(
        agreement,
        translations[earlier_codes] != codes,
        translations[earlier.metacell_codes],
        np.maximum(agreements, agreement)[earlier.metacell_codes] >= _MIN_COPY_AGREEMENT,
        earlier.neighbor_counts,
    )


def hide_small_edits(voters: Voters, column: LabelledColumn, earlier_columns: Sequence[LabelledColumn]) -> None:
    """Restore each earlier label that cells below the floors have changed. The most similar column decides last."""
    codes, labels = column.cell_codes[voters.cells].astype(np.int32), column.metacell_codes
    comparisons = [_compare_columns(voters, codes, earlier) for earlier in earlier_columns]
    for _, is_edited, earlier_codes, is_copied, earlier_counts in sorted(comparisons, key=lambda item: item.agreement):
        changed = np.flatnonzero(is_copied & (labels != earlier_codes))
        neighbor_counts = np.maximum(column.neighbor_counts, earlier_counts)
        restored = changed[_find_small_edits(voters, codes, is_edited, changed, neighbor_counts, earlier_codes)]
        labels[restored], column.neighbor_counts[restored] = earlier_codes[restored], earlier_counts[restored]
