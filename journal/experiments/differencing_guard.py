"""Withholds cells so that adding and subtracting the means of a site's datasets isolates no donor and no cell.

An atom is a set of cells that belong to the same datasets. Sums and differences of datasets describe atoms, so both
parts into which a new dataset splits an atom must meet the floors, with no donor far above an equal share. Removed
cells are covered by withholding similar cells of other donors. Added cells are withheld until enough donors are added.
See journal/prepare-differencing.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from sharing_records import WITHHELD_REGION, SharingRecord

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors

_MAX_IMBALANCE = 1.25
"""A donor's share of a difference may be this multiple of 1 / `min_donor_count`. The slack lets covers converge."""
_MIN_VALUE_OVERLAP = 0.01
_MIN_NAME_OVERLAP = 0.5


class _Comparison(NamedTuple):
    """One element for each cell of an earlier dataset."""

    matches: Array
    """The same cell in the new dataset, or -1."""
    donors: Array
    regions: Array
    atoms: Array


def _look_up(keys: Array, queries: Array) -> Array:
    """Return the index of each of `queries` in `keys`, or -1."""
    if len(keys) == 0:
        return np.full(len(queries), -1)
    order = np.argsort(keys, kind="stable")
    indices = order[np.minimum(np.searchsorted(keys[order], queries), len(keys) - 1)]
    return np.where(keys[indices] == queries, indices, -1)


def _match_cells(cells: SharingRecord, other: SharingRecord) -> Array | None:
    """Return the index of each of `cells` in `other` or -1; None if the datasets are unrelated.

    Cells are found by their values or, if those were processed differently, by their names and donors.
    """
    smaller_count = min(len(cells.regions), len(other.regions))
    by_value = _look_up(other.value_hashes, cells.value_hashes)
    value_count = np.count_nonzero(by_value >= 0)
    if value_count < _MIN_NAME_OVERLAP * smaller_count:
        by_name = _look_up(other.name_hashes, cells.name_hashes)
        if len(cells.donor_hashes) and len(other.donor_hashes):
            by_name[other.donor_hashes[by_name] != cells.donor_hashes] = -1
        if np.count_nonzero(by_name >= 0) >= _MIN_NAME_OVERLAP * smaller_count:
            return by_name
    return by_value if value_count >= _MIN_VALUE_OVERLAP * smaller_count else None


def _find_atoms(cells: SharingRecord, history: Sequence[SharingRecord]) -> Array:
    """Number `cells` by the set of datasets that could share them; the empty set has 0."""
    atoms = np.zeros(len(cells.regions), np.int64)
    for record in history:
        if (matches := _match_cells(cells, record)) is not None:
            atoms = 2 * atoms + ((matches >= 0) & (record.regions[matches] != WITHHELD_REGION))
            atoms = np.searchsorted(np.union1d(atoms, [0]), atoms)
    return atoms


def _get_earlier_donors(record: SharingRecord, matches: Array, donors: Array) -> Array:
    if len(record.donor_hashes):
        return np.unique(record.donor_hashes, return_inverse=True)[1]
    return np.where(matches >= 0, donors[matches] + 1, 0)  # The missing cells could all be one donor's.


def _is_balanced(counts: Array, floors: Floors) -> bool:
    total = counts.sum()
    is_spread = counts.max() * floors.min_donor_count <= _MAX_IMBALANCE * total
    is_diverse = np.count_nonzero(counts) >= floors.min_donor_count
    return bool(total == 0 or (total >= floors.min_cell_count and is_spread and is_diverse))


def _rank_in_groups(groups: Array) -> Array:
    """Return, for each element, the number of earlier elements of its group."""
    order = np.argsort(groups, kind="stable")
    ranks = np.empty(len(groups), np.int64)
    ranks[order] = np.arange(len(groups)) - np.searchsorted(groups[order], groups[order])
    return ranks


def _balance_cells(cells: Array, donors: Array, floors: Floors, is_withheld: Array) -> None:
    """Withhold the largest donors' surplus among `cells`, or all of them, so that the rest are balanced."""
    counts = np.bincount(donors[cells], minlength=1)
    limit = counts.max()
    while not _is_balanced(np.minimum(counts, limit), floors):
        limit = limit * 15 // 16
    is_withheld[cells[_rank_in_groups(donors[cells]) >= limit]] = True


def _cover_removals(comparison: _Comparison, parts: Array, floors: Floors, is_withheld: Array) -> None:
    """In each of `parts` of the earlier dataset's shared cells, withhold cells until the removed ones are balanced."""
    matches, donors, parts = (
        array[comparison.regions >= 0] for array in (comparison.matches, comparison.donors, parts)
    )
    shape = (int(parts.max()) + 1, int(donors.max()) + 1)
    groups, is_kept = parts.astype(np.int64) * shape[1] + donors, (matches >= 0) & ~is_withheld[matches]
    kept_counts, removed_counts = (
        np.bincount(groups[mask], minlength=shape[0] * shape[1]).reshape(shape) for mask in (is_kept, ~is_kept)
    )
    # One order for all parts concentrates the cover on few donors. Spread over all, it would be the known mean.
    donor_order = np.argsort(-np.bincount(donors, minlength=shape[1]), kind="stable")
    cover_counts = np.zeros(shape, np.int64)
    for removed, kept, cover in zip(removed_counts, kept_counts, cover_counts, strict=True):
        if not _is_balanced(removed, floors):
            limit = max(removed.max(), -(-floors.min_cell_count // floors.min_donor_count))
            available = np.minimum(kept, limit - removed)[donor_order]
            totals = np.minimum(np.cumsum(available), limit * floors.min_donor_count - removed.sum())
            cover[donor_order] = np.diff(totals, prepend=0)
            if not _is_balanced(removed + cover, floors):
                cover[:] = kept
    candidates = np.flatnonzero(is_kept & (cover_counts.ravel()[groups] > 0))
    candidates = candidates[np.argsort(matches[candidates], kind="stable")]
    is_cover = _rank_in_groups(groups[candidates]) < cover_counts.ravel()[groups[candidates]]
    is_withheld[matches[candidates[is_cover]]] = True


def _list_checked_atoms(atoms: Array, comparisons: list[_Comparison], is_withheld: Array) -> list[int]:
    """Return the new cells' atom 0 and the atoms that are split, except one that is most of the new dataset."""
    is_split = np.zeros(atoms.max() + 1, bool)
    for matches, _, regions, earlier_atoms in comparisons:
        is_kept = (matches >= 0) & ~is_withheld[matches]
        is_split[atoms[matches[is_kept & np.isin(earlier_atoms, earlier_atoms[~is_kept & (regions >= 0)])]]] = True
    is_minor = 2 * np.bincount(atoms[~is_withheld], minlength=len(is_split)) < np.count_nonzero(~is_withheld)
    return [0, *np.flatnonzero(is_split & is_minor).tolist()]


def find_withheld_cells(cells: SharingRecord, donors: Array, history: Sequence[SharingRecord], floors: Floors) -> Array:
    """Return which of a new dataset's `cells`, in pseudorandom order, must stay local given the site's `history`."""
    is_withheld = np.zeros(len(donors), bool)
    related = [(record, matches) for record in history if (matches := _match_cells(record, cells)) is not None]
    for record, matches in related:
        # A dataset of the same cells has already been checked against all others, earlier or later.
        if matches.min() >= 0 and np.bincount(matches, minlength=len(donors)).all():
            is_withheld[matches[record.regions == WITHHELD_REGION]] = True
            return is_withheld
    comparisons = [
        _Comparison(matches, _get_earlier_donors(record, matches, donors), record.regions, _find_atoms(record, history))
        for record, matches in related
    ]
    atoms, previous_count = _find_atoms(cells, [record for record, _ in related]), -1
    while related and (count := int(np.count_nonzero(is_withheld))) > previous_count:
        previous_count = count
        for atom in _list_checked_atoms(atoms, comparisons, is_withheld):
            _balance_cells(np.flatnonzero((atoms == atom) & ~is_withheld), donors, floors, is_withheld)
        for comparison in comparisons:
            _cover_removals(comparison, comparison.regions, floors, is_withheld)
            _cover_removals(comparison, comparison.atoms, floors, is_withheld)
    return is_withheld
