"""Imports the source of an old dataset into the cell store. Writing the registration commits it."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.datasets.store.changes import detect_changes
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin, SourceFile
from fedmatch.datasets.store.source_files import describe_file
from fedmatch.datasets.store.writer import Donors
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging, materialize_source, stage_import
from fedmatch.site.commands.plans import Plan
from fedmatch.site.commands.prepare import prepare_cells
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.migration.donors import read_dataset_donors
from fedmatch.site.migration.sources import (
    VerifiedSource,
    open_verified_source,
    select_existing_samples,
    select_values,
)
from fedmatch.site.storage.catalog import Registration, attach_manifest, read_registration, write_registration
from fedmatch.site.storage.datasets import (
    lock_datasets,
    lock_datasets_and_withdrawals,
    open_dataset,
    read_withdrawn_rows,
    stage_dataset,
)
from fedmatch.site.storage.layout import SiteLayout


def _read_donors(layout: SiteLayout, dataset: PreparedDataset, source: VerifiedSource) -> Donors:
    """The dataset's donors count, because the source's column may have been edited since."""
    indices, column = np.where(source.is_kept, 0, -1).astype(np.int32), dataset.options.donor_column
    if column is None:
        return Donors([None], indices)
    if dataset.cell_donors is None:
        source_indices, values = read_donors(source.cells, column, checks_values=False)
        return Donors(values, source_indices)
    row_indices, values = read_dataset_donors(layout, dataset)
    indices[source.is_kept] = np.delete(row_indices, read_withdrawn_rows(layout, dataset.digest))
    return Donors(values, indices)


def _has_edited_ids(source: VerifiedSource, column: str | None, donors: Donors) -> bool:
    if column is None:
        return False
    if column not in source.cells.column_names:
        return True
    annotations, positions = source.cells.read_column(column), {name: index for index, name in enumerate(donors.names)}
    indices = np.array([*(positions.get(str(value), -1) for value in annotations.categories), -1])[annotations.codes]
    return not np.array_equal(indices[source.is_kept], donors.indices[source.is_kept])


def _has_edited_sheet(batch: Batch) -> bool:
    origin, paths = batch.origin, {path for partition in batch.partitions for path in partition.sample_paths}
    if origin.sheet_path is None or not Path(origin.sheet_path).is_file():
        return False
    stored = {Path(origin.path or "", item.path): item for item in origin.options.samples if item.path in paths}
    with suppress(InputError):
        directory, samples = collect_samples(list(stored), Path(origin.sheet_path), is_repeated=True)
        return any(item.annotations.items() - stored[directory / item.path].annotations.items() for item in samples)
    return True


def _mark_edited(files: Sequence[SourceFile]) -> tuple[SourceFile, ...]:
    """No content has this digest, so the site reports an edit that preceded the migration like a later one."""
    return tuple(SourceFile(file.path, "", None) for file in files)


def _complete_origin(
    batch: Batch, source: VerifiedSource, column: str | None, donors: Donors, files: Sequence[SourceFile]
) -> Origin:
    """Only an origin with an interpretation is imported again, and that can omit only whole donors."""
    if _has_edited_ids(source, column, donors):
        return replace(batch.origin, interpretation=None, files=_mark_edited(files))
    is_repeated = select_values(source.cells, column, set(filter(None, donors.names))) if column else True
    origin = batch.origin if np.all(is_repeated == source.is_kept) else replace(batch.origin, interpretation=None)
    edited_files = [file for file in files if file.path == origin.sheet_path and _has_edited_sheet(batch)]
    return replace(origin, files=(*_mark_edited(edited_files), *(file for file in files if file not in edited_files)))


def _stage_cells(layout: SiteLayout, staging: Staging, version: Registration, dataset: PreparedDataset) -> Manifest:
    (origin,), column, workers = version.list_origins(), dataset.options.donor_column, staging.workers
    path = Path(origin.path or materialize_source(version.source, staging.scratch_directory, workers.thread_count))
    with detect_changes(origin) as paths, open_verified_source(layout, version, dataset, path, workers) as source:
        donors = _read_donors(layout, dataset, source)
        manifest = staging.import_cells(source.cells, source.origin, version.value_scale, column, donors=donors)
        (batch,), files = manifest.batches, list(workers.map_items(describe_file, paths))
        origin = _complete_origin(batch, source, column, donors, files)
    return replace(manifest, batches=(replace(batch, origin=origin),))


def _commit_manifest(layout: SiteLayout, staging: Staging, version: Registration, manifest: Manifest) -> bool:
    """Call it with `lock_datasets` held. Return False if the version has been removed or replaced meanwhile."""
    registration = read_registration(layout, version.info.name)
    if registration is None or version not in (versions := registration.list_versions()):
        return False
    staging.install_files(version.info.name, manifest)
    *predecessors, current = (attach_manifest(item, manifest) if item == version else item for item in versions)
    write_registration(layout, replace(current, predecessors=tuple(predecessors)))
    return True


def _restore_version(layout: SiteLayout, staging: Staging, version: Registration) -> None:
    """Only the digest can show that the source of a lost dataset is unchanged."""
    origin = select_existing_samples(version.list_origins()[0])
    manifest = staging.import_source(
        version.source,
        replace(version.options, source=origin.options),
        interpretation=origin.interpretation,
        sheet_path=origin.sheet_path,
        inferred_scale=version.value_scale,
    )
    info, plan = version.info, Plan(version.source, version.options, manifest)
    dataset = prepare_cells(layout, staging, info.name, plan, info.digest, info.linkable_features)
    if dataset.digest != info.digest:
        raise InputError("the prepared dataset is lost, and preparing the source gives another digest")
    with stage_dataset(layout, dataset.directory) as install_copies, lock_datasets(layout):
        if _commit_manifest(layout, staging, version, manifest):
            install_copies(dataset.digest)


def import_version(layout: SiteLayout, version: Registration, thread_count: int) -> None:
    """Give `version` its manifest. Raise `InputError` if its source no longer gives its cells."""
    withdrawals = list_withdrawals(layout, version.info.digest)
    with stage_import(layout, thread_count=thread_count) as staging:
        try:
            manifest = _stage_cells(layout, staging, version, open_dataset(layout, version.info.digest))
        except DamagedDatasetError:
            if withdrawals or not version.is_reproducible:
                raise
            _restore_version(layout, staging, version)
            return
        with lock_datasets_and_withdrawals(layout):
            if list_withdrawals(layout, version.info.digest) == withdrawals:
                _commit_manifest(layout, staging, version, manifest)
