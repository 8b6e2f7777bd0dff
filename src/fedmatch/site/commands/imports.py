"""Imports a source into scratch directories on both disks, from which a commit moves the files into the store."""

import errno
import os
import shutil
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import cached_property
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, Interpretation, ValueScale
from fedmatch.datasets.sources.scale import determine_value_scale
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.files import is_copy_intact
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, erase_sample_annotations
from fedmatch.datasets.store.reader import StoredCells
from fedmatch.datasets.store.source_files import describe_file
from fedmatch.datasets.store.writer import Donors, estimate_batch_size, write_batch
from fedmatch.datasets.verified import raise_resource_error
from fedmatch.errors import InputError, UnavailableError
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
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.site.storage.source_check import has_source, select_needed_files
from fedmatch.storage.files import create_directory, lock_file

SelectOmitted = Callable[[CellSource], Collection[str]]
"""Returns the values of the donor column whose cells must not be stored."""
SelectColumns = Callable[[Sequence[str]], Sequence[str]]
"""Returns those of a source's annotation columns that are to be stored."""

_PREPARED_CELL_BYTES, _PREPARED_METACELL_BYTES = 130, 2000
"""About the size of a prepared dataset, for each cell and for each meta-cell."""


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


def _format_size(byte_count: float) -> str:
    return f"{byte_count / 1e9:.1f} GB" if byte_count >= 1e9 else f"{np.ceil(byte_count / 1e6):.0f} MB"


def estimate_dataset_size(cell_count: int, options: PrepareOptions) -> int:
    metacell_count = min(options.metacell_count, cell_count // options.min_metacell_size)
    return _PREPARED_CELL_BYTES * cell_count + _PREPARED_METACELL_BYTES * metacell_count


def _find_existing_directory(path: Path) -> Path:
    return next(filter(Path.exists, (path, *path.parents)))


class Staging:
    """The files of one import until its commit. See `stage_import`."""

    def __init__(self, layout: SiteLayout, resources: ExitStack, workers: Workers) -> None:
        self._layout, self._resources, self.workers = layout, resources, workers
        self._roots = layout.data_directory, layout.mirror_directory
        self._required_bytes = 0

    @cached_property
    def _directories(self) -> list[Path]:
        """They are created after the first estimate, so that the error on a full disk can name a size."""
        directories = [
            self._resources.enter_context(create_scratch_directory(self._layout, root)) for root in self._roots
        ]
        for directory in directories:
            create_directory(directory / "cells")
        return [directory / "cells" for directory in directories]

    @property
    def scratch_directory(self) -> Path:
        """For other temporary files in the data directory."""
        return self._directories[0].parent

    def _measure_free_space(self) -> list[int]:
        """Return the bytes that each of the two copies may take."""
        directories = list(map(_find_existing_directory, self._roots))
        copy_count = 2 if len({directory.stat().st_dev for directory in directories}) == 1 else 1
        return [shutil.disk_usage(directory).free // copy_count for directory in directories]

    def require_space(self, byte_count: int) -> None:
        """Fail before a write can take the last space of a disk that the serving site uses too."""
        self._required_bytes = max(self._required_bytes, byte_count)
        if min(self._measure_free_space()) < byte_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def describe_full_disk(self, error: OSError) -> str:
        first, second = map(_format_size, self._measure_free_space())
        size = f"about {_format_size(self._required_bytes)}" if self._required_bytes else "space"
        return (
            f"a disk is full ({error.strerror}), but nothing is lost. The command needs {size} in "
            f"each of {self._roots[0]} and {self._roots[1]}, which have {first} and {second} for it; free some space "
            "and repeat it"
        )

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
        reserved_bytes: int = 0,
    ) -> Manifest:
        """Stage `cells` as one batch, without any check of the donors.

        `feature_names` orders the features, and `donors` replaces the values of `donor_column`.
        """
        donors = donors or _select_donors(cells, donor_column, omitted_donors)
        feature_names = _order_features(cells, feature_names or cells.feature_names)
        column_names = [name for name in select_columns(cells.column_names) if name != donor_column]
        self.require_space(estimate_batch_size(cells, len(column_names)) + reserved_bytes)
        batch = write_batch(
            cells,
            origin,
            donors,
            self._directories,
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
            paths = stack.enter_context(detect_changes(origin))
            path = self._materialize_source(source, stack)
            cells = stack.enter_context(
                open_stored_source(path, options.side, options.source, interpretation, options.value_scale)
            )
            if options.donor_column:
                read_donors(cells, options.donor_column)
            manifest = self.import_cells(
                cells,
                origin,
                determine_value_scale(cells, replace(options, value_scale=options.value_scale or inferred_scale)),
                options.donor_column,
                omitted_donors=select_omitted(cells),
                select_columns=select_columns,
                feature_names=feature_names,
                reserved_bytes=estimate_dataset_size(earlier_cell_count + cells.cell_count, options),
            )
            (batch,) = manifest.batches
            files = tuple(self.workers.map_items(describe_file, paths))
            origin = replace(batch.origin, interpretation=interpretation or cells.get_interpretation(), files=files)
        return replace(manifest, batches=(replace(batch, origin=origin),))

    def repeat_import(self, version: Registration, batch: Batch) -> Batch:
        """Stage the donors of `batch` again. Only an unchanged partition gets the file names that it had."""
        manifest, origin = get_manifest(version), select_needed_files(batch)
        if origin.path and not has_source(origin):
            raise InputError(f"their source {origin.path} is missing or detached")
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
        return StoredCells(manifest, [*self._directories, *get_cell_directories(self._layout, name)])

    def install_files(self, name: str, manifest: Manifest) -> None:
        """Call it with `lock_datasets` held, and write the registration under the same lock."""
        install_files(self._layout, name, manifest.list_file_names(), self._directories)


@contextmanager
def stage_import(
    layout: SiteLayout, *, thread_count: int, report_progress: ReportProgress | None = None
) -> Iterator[Staging]:
    """Delete whatever the block has not installed. A full disk raises `UnavailableError` with the required space."""
    staging = Staging(layout, resources := ExitStack(), Workers(thread_count, report_progress))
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
