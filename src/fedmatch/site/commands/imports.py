"""Imports a source into scratch directories on both disks, from which a commit moves the files into the store."""

import errno
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.limits import (
    check_preparation_limits,
    estimate_dataset_size,
    estimate_temporary_size,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, Interpretation, ValueScale
from fedmatch.datasets.sources.scale import determine_value_scale
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.files import is_copy_intact
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, erase_sample_annotations
from fedmatch.datasets.store.reader import StoredCells
from fedmatch.datasets.store.source_files import describe_file, read_state
from fedmatch.datasets.store.writer import Donors, estimate_batch_size, write_batch
from fedmatch.datasets.verified import raise_resource_error
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.commands.staging import RecordedImport, StagingArea
from fedmatch.site.migration.stored_sources import open_stored_source
from fedmatch.site.storage.catalog import Registration, ReportProgress, Source, list_all_registrations
from fedmatch.site.storage.cells import (
    create_cell_store,
    get_cell_directories,
    get_manifest,
    install_files,
    list_referenced_names,
)
from fedmatch.site.storage.datasets import lock_datasets
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import describe_missing_source, has_source, select_needed_files
from fedmatch.storage.files import lock_file

SelectOmitted = Callable[[CellSource], Collection[str]]
"""Returns the values of the donor column whose cells must not be stored."""
SelectColumns = Callable[[Sequence[str]], Sequence[str]]
"""Returns those of a source's annotation columns that are to be stored."""


def materialize_source(source: Source, scratch_directory: Path, thread_count: int) -> Path:
    """Return the path of `source`; a synthetic source is generated in `scratch_directory`."""
    if isinstance(source, str):
        return Path(source)
    from fedmatch.synthetic.writer import write_site

    write_site(source, scratch_directory / "source.h5ad", thread_count=thread_count)
    return scratch_directory / "source.h5ad"


def _select_donors(cells: CellSource, donor_column: str | None, omitted: Collection[str]) -> Donors:
    if donor_column is None:
        return Donors([None], np.zeros(cells.cell_count, np.int32))
    indices, names = read_donors(cells, donor_column, checks_values=False)
    if not (is_kept := np.array([name not in omitted for name in names])).any():
        raise InputError("every cell of the source is of a withdrawn donor")
    new_indices = np.where(is_kept, np.cumsum(is_kept) - 1, -1).astype(np.int32)
    return Donors([name for name in names if name not in omitted], new_indices[indices])


def _order_features(cells: CellSource, feature_names: tuple[str, ...]) -> tuple[str, ...]:
    if differences := sorted(set(feature_names) ^ set(cells.feature_names)):
        raise InputError(
            f"the batches of a dataset must have the same features, but {len(differences):,} are only in the source "
            f"or only in the dataset, such as {', '.join(map(repr, differences[:5]))}; pass --drop-feature for those "
            "of the source, or prepare all files under another name"
        )
    return feature_names


class Staging(StagingArea):
    """The files of one import until its commit. See `stage_import`."""

    def __init__(self, layout: SiteLayout, resources: ExitStack, workers: Workers, marker: str | None) -> None:
        super().__init__(layout, resources, marker)
        self.workers = workers

    def require_preparation(
        self,
        cell_count: int,
        feature_names: Sequence[str],
        options: PrepareOptions,
        imported_bytes: int = 0,
        checkpoint_bytes: int = 0,
    ) -> None:
        """Require the memory and the space for preparing `cell_count` cells, after importing `imported_bytes`."""
        check_preparation_limits(cell_count, feature_names, options)
        dataset_bytes = estimate_dataset_size(cell_count, options)
        temporary_bytes = estimate_temporary_size(cell_count, options, imported_bytes) - checkpoint_bytes
        self.require_space(imported_bytes + dataset_bytes, max(temporary_bytes, 0), dataset_bytes)

    def import_cells(
        self,
        cells: CellSource,
        origin: Origin,
        value_scale: ValueScale,
        donor_column: str | None,
        *,
        omitted_donors: Collection[str] = (),
        donors: Donors | None = None,
        select_columns: SelectColumns = list,
        feature_names: tuple[str, ...] | None = None,
    ) -> Manifest:
        """Stage `cells` as one batch, without any check of the donors.

        `feature_names` orders the features, and `donors` replaces the values of `donor_column`.
        """
        donors = donors or _select_donors(cells, donor_column, omitted_donors)
        feature_names = _order_features(cells, feature_names or cells.feature_names)
        column_names = [name for name in select_columns(cells.column_names) if name != donor_column]
        self.require_space(estimate_batch_size(cells, len(column_names)))
        batch = write_batch(
            cells,
            origin,
            donors,
            self.cell_directories,
            self.workers,
            feature_names=feature_names,
            column_names=column_names,
        )
        return Manifest(
            cells.side, feature_names, value_scale, donor_column, (erase_sample_annotations(batch, donor_column),)
        )

    def _materialize_source(self, source: Source, stack: ExitStack) -> Path:
        if isinstance(source, str):
            return Path(source)
        stack.callback((path := materialize_source(source, self.scratch_directory, self.workers.thread_count)).unlink)
        return path

    def import_source(
        self,
        source: Source,
        options: PrepareOptions,
        *,
        interpretation: Interpretation | None = None,
        sheet_path: str | None = None,
        inferred_scale: ValueScale | None = None,
        select_omitted: SelectOmitted = lambda cells: (),
        select_columns: SelectColumns = list,
        feature_names: tuple[str, ...] | None = None,
        earlier_cell_count: int = 0,
    ) -> Manifest:
        """Stage `source` as one batch, and require the space for preparing it with `earlier_cell_count` other cells.

        `interpretation` replaces the readers' rules, and `inferred_scale` the inference of the value scale.
        """
        origin = Origin(source if isinstance(source, str) else None, options.source, sheet_path=sheet_path)
        with ExitStack() as stack:
            state = read_state(paths := stack.enter_context(detect_changes(origin)))
            path = self._materialize_source(source, stack)
            cells = stack.enter_context(
                open_stored_source(path, options.side, options.source, interpretation, options.value_scale)
            )
            if options.donor_column:
                read_donors(cells, options.donor_column)
            value_scale = determine_value_scale(
                cells, replace(options, value_scale=options.value_scale or inferred_scale)
            )
            column_names = select_columns(cells.column_names)
            inputs = source, state.digest, options, value_scale, interpretation, column_names, feature_names
            if not (recorded := self.find_import(*inputs)):
                imported_bytes = estimate_batch_size(cells, len(column_names))
                self.require_preparation(
                    earlier_cell_count + cells.cell_count, cells.feature_names, options, imported_bytes
                )
            omitted_donors = select_omitted(cells)
            if recorded and recorded.omitted_donors == sorted(omitted_donors):
                return recorded.manifest
            manifest = self.import_cells(
                cells,
                origin,
                value_scale,
                options.donor_column,
                omitted_donors=omitted_donors,
                select_columns=lambda _: column_names,
                feature_names=feature_names,
            )
            (batch,) = manifest.batches
            files = tuple(self.workers.map_items(describe_file, paths))
            origin = replace(batch.origin, interpretation=interpretation or cells.get_interpretation(), files=files)
        manifest = replace(manifest, batches=(replace(batch, origin=origin),))
        if state.is_settled:
            self.record_import(RecordedImport(manifest, sorted(omitted_donors)), *inputs)
        return manifest

    def repeat_import(self, version: Registration, batch: Batch) -> Batch:
        """Stage the donors of `batch` again. Only an unchanged partition gets the file names that it had."""
        manifest, origin = get_manifest(version), select_needed_files(batch)
        if origin.path and not has_source(origin):
            raise InputError(f"their {describe_missing_source(origin)}")
        keys = {partition.donor: partition.person_key for partition in batch.partitions}
        with ExitStack() as stack:
            path = self._materialize_source(origin.path or version.source, stack)
            cells = stack.enter_context(open_stored_source(path, manifest.side, origin.options, origin.interpretation))
            donors = read_donors(cells, manifest.donor_column, checks_values=False)[1] if manifest.donor_column else ()
            imported = self.import_cells(
                cells,
                origin,
                manifest.value_scale,
                manifest.donor_column,
                omitted_donors=set(donors) - keys.keys(),
                select_columns=lambda _: batch.column_names,
                feature_names=manifest.feature_names,
            )
        imported = imported.map_partitions(lambda partition: replace(partition, person_key=keys[partition.donor]))
        return replace(imported.batches[0], name_prefix=batch.name_prefix)

    def open_cells(self, name: str, manifest: Manifest) -> StoredCells:
        """Open staged partitions, and installed ones of the dataset `name`."""
        return StoredCells(manifest, [*self.cell_directories, *get_cell_directories(self._layout, name)])

    def install_files(self, name: str, manifest: Manifest) -> None:
        """Call it with `lock_datasets` held, and write the registration under the same lock."""
        install_files(self._layout, name, manifest.list_file_names(), self.cell_directories)


@contextmanager
def stage_import(
    layout: SiteLayout, *, thread_count: int, report_progress: ReportProgress | None = None, marker: str | None = None
) -> Iterator[Staging]:
    """Delete whatever the block has not installed. A full disk raises `UnavailableError` with the required space."""
    staging = Staging(layout, resources := ExitStack(), Workers(thread_count, report_progress), marker)
    try:
        with resources:
            yield staging
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise UnavailableError(staging.describe_full_disk(error)) from error


def _list_lost_names(layout: SiteLayout, versions: Sequence[Registration]) -> set[str]:
    store = create_cell_store(layout)
    return {name for name in list_referenced_names(versions) if not any(map(_is_intact, store.get_paths(name)))}


def _is_intact(path: Path) -> bool:
    try:
        return is_copy_intact(path)
    except OSError as error:
        raise_resource_error(error)
        return False


def _restore_batch(layout: SiteLayout, version: Registration, batch: Batch, thread_count: int) -> None:
    name = version.info.name
    with stage_import(layout, thread_count=thread_count) as staging:
        staging.repeat_import(version, batch)
        with lock_datasets(layout):  # A withdrawal or a removal may have followed.
            for item in list_all_registrations(layout):
                if item.info.name == name and item.manifest:
                    staging.install_files(name, item.manifest)


def has_lost_files(layout: SiteLayout, version: Registration, batch: Batch) -> bool:
    """Return whether a file of `batch` has no intact copy, although the catalog still lists it."""
    names = _list_lost_names(layout, [replace(version, manifest=replace(get_manifest(version), batches=(batch,)))])
    return bool(names and names & list_referenced_names(list_all_registrations(layout)))


def restore_cells(layout: SiteLayout, version: Registration, *, thread_count: int) -> None:
    """Import the partitions of `version` that have no intact copy again. Raise `InputError` unless they are equal."""
    for batch in get_manifest(version).batches:
        try:
            with lock_file(layout.directory / "reimport.lock"):  # Whoever waits here finds nothing left to do.
                if has_lost_files(layout, version, batch):
                    _restore_batch(layout, version, batch, thread_count)
                    if has_lost_files(layout, version, batch):
                        raise InputError(f"their source {batch.origin.path} has changed")
        except InputError as error:
            raise InputError(
                f"both copies of imported cells of dataset {version.info.name} are lost or corrupt, and they cannot be "
                f"imported again: {error}. Repeat `fedmatch site prepare`, or restore the site from a backup"
            ) from error
