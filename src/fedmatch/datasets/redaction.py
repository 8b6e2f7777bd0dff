"""Writes a copy of a prepared dataset from which some cells are erased. Every other cell keeps its indices."""

from collections.abc import Collection
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import (
    INPUT_ORDER_ARRAYS,
    STORED_ORDER_ARRAYS,
    PreparedDataset,
    write_array,
    write_edited_manifest,
)
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.lineages.stored import LineageMasks
from fedmatch.numerics.derived import DerivedArrays
from fedmatch.storage.files import create_directory, sync_path


def _average_remaining_cells(dataset: PreparedDataset, is_erased: Array, means: Array) -> None:
    """Overwrite the `means` of the meta-cells with an erased cell, from which their other cells could be subtracted.

    `is_erased` is in stored order. The sums are of integers, and therefore exact.
    """
    metacells = np.repeat(np.arange(len(means)), np.diff(dataset.metacell_offsets))
    is_changed, is_counted = np.bincount(metacells[is_erased], minlength=len(means)) > 0, ~is_erased
    is_counted[dataset.cell_count - dataset.empty_cell_count :] = False
    metacells, components = metacells[is_counted], np.asarray(dataset.cell_components)[is_counted]
    counts = np.maximum(np.bincount(metacells, minlength=len(means)), 1)
    for column, scale in enumerate(dataset.component_scales[:]):
        sums = np.bincount(metacells, components[:, column], len(means))
        means[is_changed, column] = (sums / counts * float(scale))[is_changed]


def _redact_array(dataset: PreparedDataset, name: str, is_erased: Array) -> Array:
    """`is_erased` has an element for each input row."""
    array = np.array(getattr(dataset, name))
    if name in INPUT_ORDER_ARRAYS:
        array[is_erased] = 0
    elif name in STORED_ORDER_ARRAYS:
        array[is_erased[dataset.cell_order]] = -1 if name == "cell_donors" else 0
    elif name == "cell_name_bytes":
        return array[np.repeat(~is_erased, np.diff(dataset.cell_name_offsets))]
    elif name == "cell_name_offsets":
        array[1:] = np.cumsum(np.where(is_erased, 0, np.diff(array)))
    elif name == "metacell_components":  # The embedding of the remaining cells includes their meta-cell's mean.
        _average_remaining_cells(dataset, is_erased[dataset.cell_order], array)
    elif name in ("metacell_lineages", "metacell_lineage_masks"):
        is_emptied = np.logical_and.reduceat(is_erased[dataset.cell_order], dataset.metacell_offsets[:-1])
        array[..., is_emptied] = UNKNOWN_INDEX if name == "metacell_lineages" else 0
        if name == "metacell_lineage_masks":  # Further rows describe single meta-cells, and only runs read them.
            array[len(LineageMasks._fields) :] = 0
    elif name in ("linkable_values", *DerivedArrays._fields):  # Only runs read them.
        array[:] = 0
    return array


def write_redacted_dataset(dataset: PreparedDataset, rows: Array, donors: Collection[str], directory: Path) -> None:
    """Write `dataset` durably to the new `directory`, without the data of the input `rows` and the ids `donors`."""
    is_erased = np.zeros(dataset.cell_count, bool)
    is_erased[rows] = True
    create_directory(directory)
    checksums = {
        name: write_array(directory, name, _redact_array(dataset, name, is_erased)) for name in dataset.checksums
    }
    donor_names = tuple("" if name in donors else name for name in dataset.donor_names)
    write_edited_manifest(dataset, directory, checksums=checksums, donor_names=donor_names)
    sync_path(directory.parent)
