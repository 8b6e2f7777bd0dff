"""Detects an id that selects other cells in a dataset than in the present donor column of its source."""

from contextlib import ExitStack
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.source_cells import find_sample_indices, list_sample_names
from fedmatch.datasets.sources.base import Sample
from fedmatch.datasets.sources.cell_file import list_names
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
        self._sheets: list[tuple[tuple[Sample, ...], dict[str, str]]] = []
        """The samples of each registration with a sample sheet, and the present id for each path that has one."""
        indices, self._ids = self._read_column(layout)
        self._used_ids.update(self._ids)
        for samples, ids in self._sheets:
            indices = np.where(indices >= 0, indices, self._apply_sheet(samples, ids))
        self._rows = np.flatnonzero((indices >= 0) & ~cells.is_erased)
        self._indices = indices[self._rows]

    def _update_registration(self, registration: Registration) -> Registration:
        """Return it with the present ids of its sample sheet, and without exclusions, which can hide a swapped id."""
        column, options = self._cells.donor_column, replace(registration.options.source, exclusions=())
        if registration.sheet_path and any(column in sample.annotations for sample in options.samples):
            sheet_path, directory = Path(registration.sheet_path), Path(str(registration.source))
            try:
                ids, all_ids = read_sheet_column(sheet_path, directory, options.samples, column)
            except (FedmatchError, OSError) as error:
                self.errors.append(str(error))
            else:
                self._used_ids |= all_ids
                self._sheets.append((options.samples, ids))
                names = list_sample_names(options.samples, self._cells.read_names().filter(~self._cells.is_erased))
                missing_paths = [item.path for item in options.samples if item.name in names and item.path not in ids]
                if all_ids and missing_paths:  # Without `all_ids`, the column may come from the names of the files.
                    self.errors.append(f"the sample sheet {sheet_path} has no id for {list_names(missing_paths)}")
                samples = (
                    replace(item, annotations=item.annotations | {column: ids[item.path]}) if item.path in ids else item
                    for item in options.samples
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
                # The excluded rows may be unreadable, but `cells` has the ids of the earlier sheet.
                cells = updated if updated.source or self._sheets else cells
                if not updated.source:
                    self.errors.append(updated.source_error)
            elif not cells.source:
                self.errors.append(cells.source_error)
            resources.callback(cells.check_source_unchanged)
            return cells.read_column(cells.donor_column)

    def _apply_sheet(self, samples: tuple[Sample, ...], sheet_ids: dict[str, str]) -> Array:
        """Return each cell's index into `_ids` by the file in its name, which needs no source. It extends `_ids`."""
        cells, stored = self._cells, self._cells.donors
        self._ids = tuple(dict.fromkeys([*self._ids, *stored.ids, *sheet_ids.values()]))
        id_indices = {donor: index for index, donor in enumerate(self._ids)}
        indices = np.array([*(id_indices[donor] for donor in stored.ids), -1])[stored.indices]
        old_indices = [id_indices.get(sample.annotations.get(cells.donor_column, ""), -1) for sample in samples]
        new_indices = [id_indices[sheet_ids[sample.path]] if sample.path in sheet_ids else -1 for sample in samples]
        sample_indices = find_sample_indices(samples, cells.read_names())
        old, new = (np.array([*items, -1])[sample_indices] for items in (old_indices, new_indices))
        return np.where((indices == old) & (new >= 0), new, indices)  # One file's name can be a prefix of another's.

    def find_corrected_rows(self, donor: str) -> Array:
        """Return the input rows that have gained or lost the id `donor`, unless it was renamed and is now unused."""
        stored, indices = self._cells.donors, self._indices
        had_id = _select_id(stored.indices[self._rows], stored.ids, donor)
        new_indices = np.unique(indices[had_id])
        is_renamed = len(new_indices) == 1 and new_indices[0] not in indices[~had_id]
        if is_renamed and not select_spellings([donor], self._used_ids):
            return self._rows[:0]
        return self._rows[had_id != _select_id(indices, self._ids, donor)]

    def is_single_swap(self) -> bool:
        """Return whether all changes involve only two ids. More changes can be new pseudonyms."""
        stored = self._cells.donors
        pairs = np.unique(stored.indices[self._rows].astype(np.int64) * len(self._ids) + self._indices)
        changes = ({stored.ids[pair // len(self._ids)], self._ids[pair % len(self._ids)]} for pair in pairs)
        return len({donor for change in changes if len(change) > 1 for donor in change}) == 2

    def list_reassigned_files(self, donor: str, is_withdrawn: Array) -> tuple[str, ...]:
        """Return the files in which the id `donor` has moved to other cells than those that `is_withdrawn` marks."""
        rows = self._rows[_select_id(self._indices, self._ids, donor)]
        is_used = bool(select_spellings([donor], self._used_ids))
        if not is_used or is_withdrawn[rows].any() or not len(self.find_corrected_rows(donor)):
            return ()
        indices, paths = self._cells.read_files()
        files = {paths[index] for index in np.unique(indices[rows]) if index >= 0}
        return tuple(sorted(files or map(str, self._cells.files)))  # The dataset may exclude those cells.
