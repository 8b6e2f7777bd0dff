"""The labels of an annotation column that may leave a site, in a label transfer or through a run's filter.

A meta-cell gets the most frequent value of the smallest neighbourhood in which the cells with that value meet the
floors. Nothing else about the column leaves. See journal/release-labels.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT, Floors, meets_floors
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.releases.interfaces import LabelledColumn

_MIN_COPY_AGREEMENT = 0.9
"""The share of cells whose value an earlier column must predict for a column to count as an edited copy of it."""


class Voters(NamedTuple):
    """The cells that count towards the floors, grouped by shared meta-cell."""

    cells: Array
    """Indices into the stored order."""
    offsets: Array
    donors: Array
    """int32[voter]"""
    neighbors: Array
    min_donor_count: int


def create_voters(dataset: PreparedDataset, stored_donors: Array | None) -> Voters:
    metacells = dataset.find_contributing_metacells()[dataset.cell_order[:]]
    cells = np.flatnonzero(metacells >= 0)
    return Voters(
        cells,
        np.searchsorted(metacells[cells], np.arange(dataset.shared_metacell_count + 1)),
        np.zeros(len(cells), np.int32) if stored_donors is None else stored_donors[cells].astype(np.int32),
        np.array(dataset.neighbors[: dataset.shared_metacell_count], np.int32),
        dataset.floors.min_donor_count,
    )


@compile_kernel
def _list_voters(voters: Voters, metacell: int, neighbor_count: int) -> Array:
    """Return the indices of the voters of `metacell` and of its `neighbor_count` nearest other meta-cells."""
    members = [metacell]
    for neighbor in voters.neighbors[metacell, :neighbor_count]:
        if neighbor not in members:
            members.append(neighbor)
    indices = [index for member in members for index in range(voters.offsets[member], voters.offsets[member + 1])]
    return np.array(indices)


@compile_kernel
def _vote(voters: Voters, codes: Array, value_count: int, metacell_codes: Array, neighbor_counts: Array) -> None:
    votes = np.zeros(value_count, np.int32)
    for metacell in range(len(metacell_codes)):
        for neighbor_count in range(voters.neighbors.shape[1] + 1):
            indices, winner = _list_voters(voters, metacell, neighbor_count), 0
            for index in indices:
                code = codes[index]
                votes[code] += 1
                if votes[code] > votes[winner] or (votes[code] == votes[winner] and code < winner):
                    winner = code
            votes[codes[indices]] = 0
            neighbor_counts[metacell] = neighbor_count
            carriers = voters.donors[indices[codes[indices] == winner]]
            if meets_floors(carriers, MIN_CONTRIBUTOR_COUNT, voters.min_donor_count):
                metacell_codes[metacell] = winner
                break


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


def _count_pairs(first: Array, second: Array) -> tuple[Array, Array, Array]:
    """Return the distinct pairs of non-negative integers in ascending order, as two arrays, and their counts."""
    width = int(second.max(initial=0)) + 1
    keys, counts = np.unique(first.astype(np.int64) * width + second, return_counts=True)
    return keys // width, keys % width, counts


def _find_shared_values(voters: Voters, codes: Array, value_count: int, floors: Floors, has_donors: bool) -> Array:
    """Return for each value whether enough cells and donors of the dataset have it for its name to leave."""
    is_present = codes >= 0
    values, _, _ = _count_pairs(codes[is_present], voters.donors[is_present])
    donor_counts = np.bincount(values, minlength=value_count)
    # Under a donor floor of 1, a column whose values mostly belong to one donor each would still name the donors.
    used_count, private_count = np.count_nonzero(donor_counts), np.count_nonzero(donor_counts == 1)
    is_informative = used_count == 1 or voters.donors.min() < voters.donors.max()
    is_identifier = has_donors and is_informative and 2 * private_count > used_count
    min_donor_count = max(floors.min_donor_count, 2 if is_identifier else 1)
    cell_counts = np.bincount(codes[is_present], minlength=value_count)
    return (cell_counts >= max(floors.min_cell_count, MIN_CONTRIBUTOR_COUNT)) & (donor_counts >= min_donor_count)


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
    old_values, new_values, counts = _count_pairs(earlier_codes, codes)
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


def _hide_small_edits(voters: Voters, column: LabelledColumn, earlier_columns: Sequence[LabelledColumn]) -> None:
    """Restore each earlier label that cells below the floors have changed. The most similar column decides last."""
    codes, labels = column.cell_codes[voters.cells].astype(np.int32), column.metacell_codes
    comparisons = [_compare_columns(voters, codes, earlier) for earlier in earlier_columns]
    for _, is_edited, earlier_codes, is_copied, earlier_counts in sorted(comparisons, key=lambda item: item.agreement):
        changed = np.flatnonzero(is_copied & (labels != earlier_codes))
        neighbor_counts = np.maximum(column.neighbor_counts, earlier_counts)
        restored = changed[_find_small_edits(voters, codes, is_edited, changed, neighbor_counts, earlier_codes)]
        labels[restored], column.neighbor_counts[restored] = earlier_codes[restored], earlier_counts[restored]


def encode_column(
    voters: Voters, names: Sequence[object], stored_codes: Array, floors: Floors, *, has_donors: bool
) -> tuple[tuple[str, ...], Array]:
    """Return the `values` and `cell_codes` of a `LabelledColumn`. `stored_codes` index `names`; -1 is missing."""
    shared = np.flatnonzero(_find_shared_values(voters, stored_codes[voters.cells], len(names), floors, has_donors))
    values, indices = np.unique([str(names[code]) for code in shared.tolist()], return_inverse=True)
    translations = np.full(len(names) + 1, len(values), np.min_scalar_type(len(values)))
    translations[shared] = indices
    return tuple(values.tolist()), translations[stored_codes]


def label_metacells(
    voters: Voters, values: tuple[str, ...], cell_codes: Array, earlier_columns: Sequence[LabelledColumn]
) -> LabelledColumn:
    """Label the shared meta-cells. `earlier_columns` are all those of the dataset whose labels may have left."""
    metacell_codes, neighbor_counts = np.full((2, len(voters.neighbors)), -1, np.int32)
    _vote(voters, cell_codes[voters.cells].astype(np.int32), len(values) + 1, metacell_codes, neighbor_counts)
    column = LabelledColumn(values, cell_codes, metacell_codes, neighbor_counts)
    _hide_small_edits(voters, column, earlier_columns)
    return column
