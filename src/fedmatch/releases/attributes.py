"""Recognizes annotation columns that describe donors instead of cells. See journal/release-attributes.md."""

from itertools import combinations
from math import fsum, sqrt
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined

_MAX_TAU = 0.5
_MIN_DONOR_COVERAGE = 0.9
_MAX_DISJOINT_VALUE_COUNT = 8
_MIN_COLUMN_TAU, _MIN_PAIR_TAU = 0.03, 0.1
"""A balanced binary attribute has a tau of 0.04 with 40% wrong values, and 0.16 with 30%."""
_MIN_PAIR_TAU_RATIO = 1.5
_MAX_PAIRED_VALUE_COUNT = 64
_TAIL_EXPONENT = 10
"""The tau of random values exceeds its sampling margin with a probability of about `exp(-_TAIL_EXPONENT)`."""


class ContingencyTable(NamedTuple):
    """One element for each combination of a value and a donor that has cells. A meta-cell can replace the donor."""

    values: Array
    donors: Array
    cell_counts: Array


def count_cells(codes: Array, donors: Array) -> ContingencyTable:
    """Tabulate the non-negative `codes` and `donors`, which have one element for each cell."""
    width = int(donors.max(initial=0)) + 1
    keys = codes.astype(np.int64) * width + donors
    if keys.max(initial=0) < 4 * len(keys):  # Counting is five times as fast as sorting.
        counts = np.bincount(keys)
        keys = np.flatnonzero(counts)
        counts = counts[keys]
    else:
        keys, counts = np.unique(keys, return_counts=True)
    return ContingencyTable(keys // width, keys % width, counts)


def _compute_tau(values: Array, donors: Array, cell_counts: Array) -> float:
    """Return Goodman and Kruskal's tau: the fraction of the values' Gini impurity that the donor explains."""
    value_sizes, total = np.bincount(values, cell_counts), int(cell_counts.sum())
    if np.count_nonzero(value_sizes) < 2:
        return 0.0
    within_impurity = total - fsum(cell_counts**2 / np.bincount(donors, cell_counts)[donors])
    return 1 - within_impurity / (total - fsum(value_sizes**2) / total)


@compile_inlined
def _are_disjoint(first: Array, second: Array) -> bool:
    common_count = 0
    for donor in range(len(first)):
        common_count += first[donor] & second[donor]
    return common_count == 0


@compile_borrowing
def _count_covered_donors(has_donor: Array, is_covered: Array) -> int:
    """Add the rows of `has_donor` that are disjoint from it to `is_covered`. Return its donors, or 0 if none is."""
    row_count = 1
    for row in range(len(has_donor)):
        if row_count < _MAX_DISJOINT_VALUE_COUNT and _are_disjoint(is_covered, has_donor[row]):
            row_count += 1
            for donor in range(len(is_covered)):
                is_covered[donor] |= has_donor[row, donor]
    donor_count = 0
    for donor in range(len(is_covered)):
        donor_count += is_covered[donor]
    return donor_count * (row_count > 1)


def _has_complementary_rows(has_donor: Array, min_donor_count: float) -> bool:
    """Return whether a few rows of bool[value, donor] are disjoint and together have `min_donor_count` donors.

    Each row is completed greedily, with the largest rows first.
    """
    donor_counts = has_donor.sum(axis=1)
    rows = has_donor[np.argsort(-donor_counts, kind="stable")]
    first_rows = has_donor[_MAX_DISJOINT_VALUE_COUNT * donor_counts >= min_donor_count]
    return any(_count_covered_donors(rows, row) >= min_donor_count for row in first_rows)


def identifies_donors(table: ContingencyTable, missing_code: int) -> bool:
    """Return whether most values belong to one donor each. A single donor is identified only by a constant column."""
    donor_counts = np.bincount(table.values)[:missing_code]
    value_count = np.count_nonzero(donor_counts)
    is_informative = value_count == 1 or table.donors.min() < table.donors.max()
    return bool(is_informative and 2 * np.count_nonzero(donor_counts == 1) > value_count)


def describes_donors(table: ContingencyTable, is_shareable: Array) -> bool:
    """Return whether the donor largely determines the value. The value `len(is_shareable)` stands for missing."""
    present = ContingencyTable(*(array[table.values < len(is_shareable)] for array in table))
    if max(_compute_tau(*table), _compute_tau(*present)) > _MAX_TAU:
        return True
    values, donors, _ = (array[is_shareable[present.values]] for array in present)
    has_donor = np.zeros((np.count_nonzero(is_shareable), table.donors.max() + 1), bool)
    has_donor[np.cumsum(is_shareable)[values] - 1, donors] = True
    return _has_complementary_rows(np.unique(has_donor, axis=0), _MIN_DONOR_COVERAGE * len(np.unique(table.donors)))


def _estimate_tau(table: ContingencyTable) -> tuple[float, float]:
    """Return tau without the part that chance gives to small groups, and its chi-squared sampling margin."""
    group_count, cell_count = np.count_nonzero(np.bincount(table.donors)), int(table.cell_counts.sum())
    if cell_count <= group_count:
        return 0.0, 1.0
    tau = 1 - (1 - _compute_tau(*table)) * (cell_count - 1) / (cell_count - group_count)
    return float(tau), 2 * (sqrt(group_count * _TAIL_EXPONENT) + _TAIL_EXPONENT) / (cell_count - int(group_count))


def _select_values(table: ContingencyTable, values: tuple[int, int]) -> ContingencyTable:
    rows = np.concatenate([np.arange(*np.searchsorted(table.values, [value, value + 1])) for value in values])
    return ContingencyTable(*(array[rows] for array in table))


def is_predicted_by_donors(codes: Array, donors: Array, metacells: Array) -> bool:
    """Return whether a cell's donor predicts its value better than its meta-cell does.

    Wrong values weaken both predictions alike. An attribute that is joined to a cell type shows only within pairs of
    values, so the result is also true if such pairs have most of the cells, or if the donor largely determines one
    of them. Each array has an element for each cell.
    """
    donor_table, metacell_table = count_cells(codes, donors), count_cells(codes, metacells)
    tau, margin = _estimate_tau(donor_table)
    if tau > max(_MIN_COLUMN_TAU, margin, _estimate_tau(metacell_table)[0]):
        return True
    sizes = np.bincount(codes)
    is_predicted = np.zeros(len(sizes), bool)
    for pair in combinations(np.argsort(-sizes, kind="stable")[:_MAX_PAIRED_VALUE_COUNT].tolist(), 2):
        tau, margin = _estimate_tau(_select_values(donor_table, pair))
        if tau > max(_MIN_PAIR_TAU, margin):
            metacell_tau, _ = _estimate_tau(_select_values(metacell_table, pair))
            if tau > _MIN_PAIR_TAU_RATIO * metacell_tau:
                if tau > _MAX_TAU + margin:
                    return True
                is_predicted[list(pair)] = True
    return bool(2 * sizes[is_predicted].sum() > len(codes))
