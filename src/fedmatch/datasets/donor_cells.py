"""Finds a donor's cells in a prepared dataset, by id or by content."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset

_MIN_FOUND_FRACTION = 0.1
_MIN_DONOR_FRACTION = 0.5


def _find_members(values: Array, members: Array) -> Array:
    """Like `np.isin`, which first deduplicates both arrays and takes seconds for millions of hashes."""
    members = np.sort(members)
    if len(members) == 0:
        return np.zeros(len(values), bool)
    return members[np.minimum(np.searchsorted(members, values), len(members) - 1)] == values


def find_rows_by_id(dataset: PreparedDataset, donor: str) -> Array:
    """Return the ascending input rows of `donor`; none if the dataset stores no donors."""
    if dataset.cell_donors is None or donor not in dataset.donor_names:
        return np.zeros(0, np.int32)
    return np.sort(dataset.cell_order[dataset.cell_donors == dataset.donor_names.index(donor)])


def get_exclusive_hashes(dataset: PreparedDataset, rows: Array) -> Array:
    """Return the cell hashes that occur in the input `rows` and nowhere else in `dataset`."""
    if dataset.cell_hashes is None:
        return np.zeros(0, np.uint64)
    hashes = dataset.restore_input_order(dataset.cell_hashes)
    own_hashes = np.unique(hashes[rows])
    return own_hashes[~_find_members(own_hashes, np.delete(hashes, rows))]


def list_covered_donors(dataset: PreparedDataset, rows: Array) -> list[str]:
    """Return the donors with most of their cells among the input `rows`."""
    if dataset.cell_donors is None:
        return []
    donors = dataset.restore_input_order(dataset.cell_donors) + 1  # Redacted cells have the donor -1.
    counts = np.bincount(donors)
    is_covered = np.bincount(donors[rows], minlength=len(counts)) > _MIN_DONOR_FRACTION * counts
    return [dataset.donor_names[index] for index in np.flatnonzero(is_covered[1:])]


def find_rows_by_content(dataset: PreparedDataset, cell_hashes: Array) -> Array:
    """Return the ascending input rows with one of a donor's `cell_hashes`; none if there are too few.

    Cells of two people can be equal by chance when they have few counts. The matches therefore count only if they
    include a tenth of the donor's cells, or most of the cells of some donor of `dataset`.
    """
    if dataset.cell_hashes is None or len(cell_hashes) == 0:
        return np.zeros(0, np.int32)
    is_found = _find_members(dataset.cell_hashes, cell_hashes)
    rows = np.sort(dataset.cell_order[is_found])
    is_frequent = len(np.unique(dataset.cell_hashes[is_found])) >= _MIN_FOUND_FRACTION * len(cell_hashes)
    return rows if is_frequent or list_covered_donors(dataset, rows) else rows[:0]
