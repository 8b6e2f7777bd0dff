"""Detects an id that selects other cells in a dataset than in the present donor column of its source."""

from collections.abc import Iterable

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.source_cells import pair_names
from fedmatch.site.governance.dataset_cells import DatasetCells
from fedmatch.site.storage.suppression import select_spellings


def _select_id(indices: Array, ids: tuple[str, ...], donor: str) -> Array:
    return np.isin(indices, [ids.index(spelling) for spelling in select_spellings([donor], ids)])


def find_corrected_rows(cells: DatasetCells, donor: str) -> Array:
    """Return the input rows that have gained or lost the id `donor` in the source, unless it was only renamed."""
    if cells.dataset.cell_donors is None or cells.is_synthetic:
        return np.zeros(0, int)
    indices, ids = cells.read_column(cells.donor_column)
    rows = np.flatnonzero((indices >= 0) & ~cells.is_erased)
    indices = indices[rows]
    had_id, has_id = _select_id(cells.donors.indices[rows], cells.donors.ids, donor), _select_id(indices, ids, donor)
    new_indices = np.unique(indices[had_id])
    is_renamed = not has_id.any() and len(new_indices) == 1 and new_indices[0] not in indices[~had_id]
    return rows[:0] if is_renamed else rows[had_id != has_id]


def is_correction_prepared(cells: DatasetCells, rows: Array, donor: str, datasets: Iterable[DatasetCells]) -> bool:
    """Return whether one of `datasets` stores the source's present ids for the corrected `rows` of `cells`."""
    assert cells.source is not None
    names = cells.source.cells.read_cell_names().take(cells.source.rows[rows])
    return any(
        other.files & cells.files
        and other.dataset.options.donor_column == cells.donor_column
        and other.source
        and (pair_names(names, other.read_names()) >= 0).all()
        and not len(find_corrected_rows(other, donor))
        for other in datasets
    )
