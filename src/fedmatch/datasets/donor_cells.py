"""Finds a donor's cells in a prepared dataset, by id or by content."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset

_MIN_FOUND_FRACTION = 0.1
_MIN_DONOR_FRACTION = 0.5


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
    return np.setdiff1d(hashes[rows], np.delete(hashes, rows))


def find_rows_by_content(dataset: PreparedDataset, cell_hashes: Array) -> Array:
    """Return the ascending input rows with one of a donor's `cell_hashes`; none if there are too few.

    Cells of two people can be equal by chance when they have few counts. The matches therefore count only if they
    include a tenth of the donor's cells, or make up half of the cells of some donor of `dataset`.
    """
    if dataset.cell_hashes is None or len(cell_hashes) == 0:
        return np.zeros(0, np.int32)
    is_found = np.isin(dataset.cell_hashes, cell_hashes)
    donors = np.zeros(dataset.cell_count, np.int32) if dataset.cell_donors is None else dataset.cell_donors + 1
    found_counts = np.bincount(donors[is_found], minlength=donors.max() + 1)
    is_frequent = len(np.unique(dataset.cell_hashes[is_found])) >= _MIN_FOUND_FRACTION * len(cell_hashes)
    is_concentrated = (found_counts > _MIN_DONOR_FRACTION * np.bincount(donors)).any()
    return np.sort(dataset.cell_order[is_found & (is_frequent or is_concentrated)])
