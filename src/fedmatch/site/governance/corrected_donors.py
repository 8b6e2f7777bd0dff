"""Detects an id that selects other cells in a dataset than in the present donor column of its source."""

from contextlib import ExitStack
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.samples import read_sheet_column
from fedmatch.errors import FedmatchError
from fedmatch.site.governance.dataset_cells import DatasetCells
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.suppression import select_spellings
from fedmatch.site.storage.tombstones import list_withdrawals


def _select_id(indices: Array, ids: tuple[str, ...], donor: str) -> Array:
    return np.isin(indices, [ids.index(spelling) for spelling in select_spellings([donor], ids)])


class SourceDonors:
    """The ids that the source and its sample sheet now give to the remaining `cells`."""

    def __init__(self, layout: SiteLayout, cells: DatasetCells) -> None:
        self._cells = cells
        self.errors: list[str] = []
        """Why the source or the sample sheet could not be read."""
        self._used_ids = {item.donor for item in list_withdrawals(layout) if item.dataset_name == cells.name}
        """Includes the ids of cells that the dataset lacks."""
        indices, self._ids = self._read_column(layout)
        self._used_ids.update(self._ids)
        self._rows = np.flatnonzero((indices >= 0) & ~cells.is_erased)
        self._indices = indices[self._rows]

    def _update_registration(self, registration: Registration) -> Registration:
        """Return it with the present ids of its sample sheet, and without exclusions, which can hide a swapped id."""
        column, options = self._cells.donor_column, replace(registration.options.source, exclusions=())
        if registration.sheet_path and any(column in sample.annotations for sample in options.samples):
            paths = [Path(str(registration.source), sample.path) for sample in options.samples]
            try:
                ids, all_ids = read_sheet_column(Path(registration.sheet_path), paths, column)
            except (FedmatchError, OSError) as error:
                self.errors.append(str(error))
            else:
                self._used_ids |= all_ids
                samples = (
                    replace(sample, annotations=sample.annotations | {column: ids[path]}) if path in ids else sample
                    for path, sample in zip(paths, options.samples, strict=True)
                )
                options = replace(options, samples=tuple(samples))
        return replace(registration, options=replace(registration.options, source=options))

    def _read_column(self, layout: SiteLayout) -> tuple[Array, tuple[str, ...]]:
        cells = self._cells
        if cells.dataset.cell_donors is None or cells.is_synthetic:
            return np.full(len(cells.is_erased), -1), ()
        registrations = list(map(self._update_registration, cells.registrations))
        with ExitStack() as resources:
            if registrations != list(cells.registrations):
                updated = DatasetCells(layout, cells.digest, registrations, cells.donor_column, resources)
                cells = updated if updated.source else cells  # The excluded rows may be unreadable.
                if not updated.source:
                    self.errors.append(updated.source_error)
            elif not cells.source:
                self.errors.append(cells.source_error)
            resources.callback(cells.check_source_unchanged)
            return cells.read_column(cells.donor_column)

    def find_corrected_rows(self, donor: str) -> Array:
        """Return the input rows that have gained or lost the id `donor`, unless it was renamed and is now unused."""
        stored, indices = self._cells.donors, self._indices
        had_id = _select_id(stored.indices[self._rows], stored.ids, donor)
        new_indices = np.unique(indices[had_id])
        is_renamed = len(new_indices) == 1 and new_indices[0] not in indices[~had_id]
        if is_renamed and not select_spellings([donor], self._used_ids):
            return self._rows[:0]
        return self._rows[had_id != _select_id(indices, self._ids, donor)]

    def is_reassigned(self, donor: str, is_withdrawn: Array) -> bool:
        """Return whether the id `donor` has moved to other cells than those that `is_withdrawn` marks."""
        is_retained = is_withdrawn[self._rows[_select_id(self._indices, self._ids, donor)]].any()
        is_used = bool(select_spellings([donor], self._used_ids))
        return is_used and not is_retained and len(self.find_corrected_rows(donor)) > 0
