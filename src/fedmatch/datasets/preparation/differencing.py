"""Withholds cells so that subtracting the means of two datasets of a site isolates no donor and no cell.

The cells that one dataset shares and the other does not are described by that difference, so they must meet the floors
too, with no donor much above an equal share. Removed cells are covered by withholding similar cells of other donors.
Added cells are withheld until enough donors have been added. See journal/prepare-differencing.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors
from fedmatch.datasets.sharing import WITHHELD_REGION, SharingRecord

_MAX_IMBALANCE = 1.25
"""A donor's share of a difference may be this multiple of 1 / `min_donor_count`. The slack lets covers converge."""
_MIN_VALUE_OVERLAP = 0.01
_MIN_NAME_OVERLAP = 0.5


class CellKeys(NamedTuple):
    """What identifies the distinct cells of a new dataset."""

    value_hashes: Array
    """Ascending."""
    donor_hashes: Array
    """Empty without donors."""
    name_hashes: Array
    """Of every input row."""
    cell_indices: Array
    """The cell of every input row, or -1."""


class _Comparison(NamedTuple):
    """One element for each cell of an earlier dataset."""

    matches: Array
    """The same cell in the new dataset, or -1."""
    donors: Array
    regions: Array


def _look_up(keys: Array, values: Array, queries: Array) -> Array:
    """Return the element of `values` for each of `queries` among the ascending `keys`, or -1."""
    positions = np.minimum(np.searchsorted(keys, queries), len(keys) - 1)
    return np.where(keys[positions] == queries, values[positions], -1)


def _match_cells(record: SharingRecord, keys: CellKeys) -> Array | None:
    """Find the cells of `record` by their values or, if those were processed differently, by their names and donors."""
    smaller_count = min(len(record.regions), len(keys.value_hashes))
    by_value = _look_up(keys.value_hashes, np.arange(len(keys.value_hashes)), record.value_hashes)
    value_count = np.count_nonzero(by_value >= 0)
    if value_count < _MIN_NAME_OVERLAP * smaller_count:
        rows = np.argsort(keys.name_hashes, kind="stable")
        by_name = _look_up(keys.name_hashes[rows], keys.cell_indices[rows], record.name_hashes)
        if len(record.donor_hashes) and len(keys.donor_hashes):
            by_name[keys.donor_hashes[by_name] != record.donor_hashes] = -1
        if np.count_nonzero(by_name >= 0) >= _MIN_NAME_OVERLAP * smaller_count:
            return by_name
    return by_value if value_count >= _MIN_VALUE_OVERLAP * smaller_count else None


def _compare_cells(record: SharingRecord, keys: CellKeys, donors: Array) -> _Comparison | None:
    if (matches := _match_cells(record, keys)) is None:
        return None
    if len(record.donor_hashes):
        return _Comparison(matches, np.unique(record.donor_hashes, return_inverse=True)[1], record.regions)
    # The missing cells could all be one donor's.
    return _Comparison(matches, np.where(matches >= 0, donors[matches] + 1, 0), record.regions)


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


def _withhold_additions(comparison: _Comparison, donors: Array, floors: Floors, is_withheld: Array) -> None:
    is_added = ~is_withheld
    is_added[comparison.matches[(comparison.matches >= 0) & (comparison.regions != WITHHELD_REGION)]] = False
    cells = np.flatnonzero(is_added)
    counts = np.bincount(donors[cells], minlength=1)
    limit = counts.max()
    while not _is_balanced(np.minimum(counts, limit), floors):
        limit = limit * 15 // 16
    is_withheld[cells[_rank_in_groups(donors[cells]) >= limit]] = True


def _cover_removals(comparison: _Comparison, floors: Floors, is_withheld: Array) -> None:
    matches, donors, regions = (array[comparison.regions >= 0] for array in comparison)
    shape = (int(regions.max()) + 1, int(donors.max()) + 1)
    groups, is_kept = regions.astype(np.int64) * shape[1] + donors, (matches >= 0) & ~is_withheld[matches]
    kept_counts, removed_counts = (
        np.bincount(groups[mask], minlength=shape[0] * shape[1]).reshape(shape) for mask in (is_kept, ~is_kept)
    )
    # One order for all regions concentrates the cover on few donors. Spread over all, it would be the known mean.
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


def find_withheld_cells(keys: CellKeys, donors: Array, history: Sequence[SharingRecord], floors: Floors) -> Array:
    """Return which distinct cells must stay local, given the site's earlier datasets in `history`."""
    is_withheld = np.zeros(len(donors), bool)
    comparisons = list(filter(None, (_compare_cells(record, keys, donors) for record in history)))
    for matches, _, regions in comparisons:
        # A dataset of the same cells has already been checked against all others, earlier or later.
        if matches.min() >= 0 and np.bincount(matches, minlength=len(donors)).all():
            is_withheld[matches[regions == WITHHELD_REGION]] = True
            return is_withheld
    previous_count = -1
    while (count := int(np.count_nonzero(is_withheld))) > previous_count:
        previous_count = count
        for comparison in comparisons:
            _withhold_additions(comparison, donors, floors, is_withheld)
        for comparison in comparisons:
            _cover_removals(comparison, floors, is_withheld)
    return is_withheld
