"""The labels of an annotation column that may leave a site, in a label transfer or through a run's filter.

A meta-cell gets the most frequent value of the smallest neighbourhood in which the cells with that value meet the
floors, unless its own cells contradict that value. Only a subset of the cells votes. Any edit draws another subset,
which hides where the edit is, so no earlier column has to be kept. Nothing else about the column leaves. See
journal/release-attributes.md.
"""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT, Floors, compute_donor_limit, meets_floors
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import open_array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.releases.attributes import (
    ContingencyTable,
    count_cells,
    describes_donors,
    identifies_donors,
    is_predicted_by_donors,
)
from fedmatch.releases.interfaces import LabelledColumn, ReleaseError, describe_refusal

_VOTER_FRACTION = 0.8
_CELLS_PER_READ = 2**20
_MAX_FREQUENCY_RATIO = 3
"""One donor has at most twice the other donors' cells in a meta-cell, so it cannot suppress their common label."""
_MAX_TESTED_SHARE = 0.9
"""The largest tested share of one donor in a value's cells.

At the floor's limit of a half, noisy attributes of four donors escape the tests.
"""


class Voters(NamedTuple):
    """The cells that count towards the floors, grouped by shared meta-cell."""

    cells: Array
    """Indices into the stored order."""
    offsets: Array
    donors: Array
    """int32[voter]"""
    neighbors: Array
    min_donor_count: int


def _create_voters(dataset: PreparedDataset, stored_donors: Array | None) -> Voters:
    cells = dataset.find_contributing_cells()
    return Voters(
        cells,
        np.searchsorted(cells, dataset.metacell_offsets[: dataset.shared_metacell_count + 1]),
        np.zeros(len(cells), np.int32) if stored_donors is None else stored_donors[cells].astype(np.int32),
        np.array(dataset.neighbors[: dataset.shared_metacell_count], np.int32),
        dataset.floors.min_donor_count,
    )


def _read_votes(dataset: PreparedDataset, cells: Array, codes: Array, donors: Array | None) -> Array:
    """Return the code of each of the voting `cells`: the most frequent among its donor's equal cells, or -1 on a tie.

    The copies follow a cell in the stored order. Which of them comes first depends on the order of the source's rows.
    """
    votes = codes[cells]
    if dataset.is_duplicate is None or dataset.cell_hashes is None:
        return votes
    hashes, is_copy = open_array(dataset, "cell_hashes"), np.zeros(len(codes) + 1, bool)
    for rows in list_ranges(len(codes), _CELLS_PER_READ):
        block = hashes[rows.start : rows.stop + 1]
        is_copy[rows.start + 1 : rows.start + len(block)] = block[1:] == block[:-1]
    if donors is not None:
        is_copy[1:-1] &= donors[1:] == donors[:-1]
    _vote_among_copies(cells, codes, is_copy, votes)
    return votes


@compile_kernel
def _vote_among_copies(cells: Array, codes: Array, is_copy: Array, votes: Array) -> None:
    for index in np.flatnonzero(is_copy[cells + 1]):
        stop = cells[index] + 1
        while is_copy[stop]:
            stop += 1
        counts = np.bincount(codes[cells[index] : stop].astype(np.int64) + 1)
        votes[index] = counts.argmax() - 1 if np.count_nonzero(counts == counts.max()) == 1 else -1


def _draw_subset(voters: Voters, codes: Array, secret: bytes) -> tuple[Voters, Array]:
    """Return the subset and its indices. Its key is the voters' `codes`, numbered so that renaming a value keeps it."""
    first_indices = np.full(codes.max(initial=0) + 1, len(codes), "<i4")
    np.minimum.at(first_indices, codes, np.arange(len(codes), dtype=first_indices.dtype))
    stream = hashlib.shake_256(b"voters" + secret + first_indices[codes].tobytes())
    kept = np.flatnonzero(np.frombuffer(stream.digest(len(codes)), np.uint8) < 256 * _VOTER_FRACTION)
    offsets = np.searchsorted(kept, voters.offsets)
    return voters._replace(cells=voters.cells[kept], offsets=offsets, donors=voters.donors[kept]), kept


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
def _is_contradicted(own_codes: Array, label: int) -> bool:
    """Return whether another value is far more frequent than `label` among all cells of a meta-cell."""
    return bool(_MAX_FREQUENCY_RATIO * np.count_nonzero(own_codes == label) < np.bincount(own_codes).max())


@compile_kernel
def _has_enough_carriers(voters: Voters, codes: Array, indices: Array, label: int) -> bool:
    """Return whether those of the voters `indices` that have `label` meet the floors."""
    carriers = voters.donors[indices[codes[indices] == label]]
    return meets_floors(carriers, MIN_CONTRIBUTOR_COUNT, voters.min_donor_count)


@compile_kernel
def _vote(voters: Voters, codes: Array, value_count: int, all_voters: Voters, all_codes: Array) -> Array:
    """`all_voters` include the cells outside the subset, so each meta-cell meets the floors there.

    They can support a winner too: a donor often has exactly half of a meta-cell, and so the majority of its subset.
    """
    votes, metacell_codes = np.zeros(value_count, np.int32), np.full(len(voters.neighbors), -1, np.int32)
    for metacell in range(len(metacell_codes)):
        own_codes = all_codes[all_voters.offsets[metacell] : all_voters.offsets[metacell + 1]]
        for neighbor_count in range(voters.neighbors.shape[1] + 1):
            indices, winner = _list_voters(voters, metacell, neighbor_count), 0
            for index in indices:
                code = codes[index]
                votes[code] += 1
                if votes[code] > votes[winner]:  # A tie must not depend on the codes, or renaming would reveal it.
                    winner = code
            vote_count = votes[winner]
            votes[codes[indices]] = 0
            if vote_count < MIN_CONTRIBUTOR_COUNT or (neighbor_count and _is_contradicted(own_codes, winner)):
                continue
            if _has_enough_carriers(voters, codes, indices, winner) or _has_enough_carriers(
                all_voters, all_codes, _list_voters(all_voters, metacell, neighbor_count), winner
            ):
                metacell_codes[metacell] = winner
                break
    return metacell_codes


def _find_shareable_values(
    voters: Voters, codes: Array, value_count: int, floors: Floors, is_identifier: bool
) -> Array:
    """Return for each value whether enough voters and donors have it. An identifier needs two donors at any floor."""
    donor_counts = np.bincount(count_cells(codes, voters.donors).values, minlength=value_count)
    has_donors = donor_counts >= max(floors.min_donor_count, 2 if is_identifier else 1)
    has_cells = np.bincount(codes, minlength=value_count) >= max(floors.min_cell_count, MIN_CONTRIBUTOR_COUNT)
    return (has_donors & has_cells)[:value_count]


def _find_mixed_values(voters: Voters, codes: Array, value_count: int) -> Array:
    """Return for each value whether every donor's share of its voters is within the limit."""
    table = count_cells(codes, voters.donors)
    limits = np.array([compute_donor_limit(count, voters.min_donor_count) for count in np.bincount(codes)])
    return ~np.isin(range(value_count), table.values[table.cell_counts > limits[table.values]])


def _find_tested_voters(dataset: PreparedDataset, voters: Voters, codes: Array, metacells: Array) -> Array:
    """Omit the voters of a mixed lineage whose value nearly only one donor has there, such as normal epithelium.

    Its meta-cells have equal shares of donors, so the donor always predicts such a value better than the meta-cell.
    """
    is_tested = np.ones(len(codes), bool)
    for cluster in range(len(dataset.mixed_lineages)):
        assert dataset.metacell_clusters is not None
        rows = np.flatnonzero(dataset.metacell_clusters[:][metacells] == cluster)
        rows = rows[np.argsort(codes[rows], kind="stable")]
        for carriers in np.split(rows, np.flatnonzero(np.diff(codes[rows])) + 1):
            is_tested[carriers] = np.bincount(voters.donors[carriers], minlength=1).max() <= _MAX_TESTED_SHARE * len(
                carriers
            )
    return is_tested


def _find_exempt_donor(table: ContingencyTable, is_shareable: Array) -> int:
    """Return the donor whose cells mostly have values below the floors, or -1 unless exactly one is such.

    A refusal would reveal those values. One donor cannot suppress the label of a meta-cell, but two can.
    """
    signs = np.where(np.append(is_shareable, True)[table.values], -1, 1)
    donors = np.flatnonzero(np.bincount(table.donors, signs * table.cell_counts) > 0)
    return int(donors[0]) if len(donors) == 1 and table.donors.min() < table.donors.max() else -1


def _is_attribute(
    dataset: PreparedDataset, voters: Voters, codes: Array, table: ContingencyTable, is_shareable: Array
) -> bool:
    """`table` counts the `codes`. The second test reads the shareable values, with and without the missing one."""
    exempt_donor = _find_exempt_donor(table, is_shareable)
    if describes_donors(ContingencyTable(*(array[table.donors != exempt_donor] for array in table)), is_shareable):
        return True
    metacells = np.repeat(np.arange(len(voters.neighbors)), np.diff(voters.offsets))
    is_tested = _find_tested_voters(dataset, voters, codes, metacells) & (voters.donors != exempt_donor)
    masks = (np.append(is_shareable, includes_missing)[codes] & is_tested for includes_missing in (False, True))
    return any(is_predicted_by_donors(codes[mask], voters.donors[mask], metacells[mask]) for mask in masks)


def label_metacells(
    dataset: PreparedDataset,
    column: str,
    names: Sequence[object],
    codes: Array,
    donors: Array | None,
    *,
    is_cell_column: bool = False,
) -> LabelledColumn:
    """Label the shared meta-cells. Raise `ReleaseError` if `column` seems to describe donors, unless `is_cell_column`.

    `codes` and `donors` are in stored order. A code is an index into `names`, or -1 for a missing value.
    """
    all_voters = _create_voters(dataset, donors)
    all_codes = _read_votes(dataset, all_voters.cells, codes, donors).astype(np.int32)
    all_codes[all_codes < 0] = len(names)
    table = count_cells(all_codes, all_voters.donors)
    is_identifier = donors is not None and identifies_donors(table, len(names))
    voters, kept = _draw_subset(all_voters, all_codes, dataset.secret)
    is_shareable = _find_shareable_values(voters, all_codes[kept], len(names), dataset.floors, is_identifier)
    if not is_shareable.any():
        raise ReleaseError(describe_refusal(column))
    if not is_cell_column and _is_attribute(dataset, all_voters, all_codes, table, is_shareable):
        raise ReleaseError(describe_refusal(column))
    shareable_names = [str(names[code]) for code in np.flatnonzero(is_shareable).tolist()]
    values, indices = np.unique(shareable_names, return_inverse=True)
    translations = np.full(len(names) + 1, len(values), np.min_scalar_type(len(values)))
    translations[:-1][is_shareable] = indices
    cell_codes = translations[codes]  # The code -1 selects the last one.
    all_codes = translations[all_codes].astype(np.int32)
    voter_codes = all_codes[kept]
    metacell_codes = _vote(voters, voter_codes, len(values) + 1, all_voters, all_codes)
    is_selectable = _find_mixed_values(voters, voter_codes, len(values)) | np.isin(range(len(values)), metacell_codes)
    return LabelledColumn(tuple(values.tolist()), cell_codes, metacell_codes, is_selectable)
