"""Imports a source and prepares a dataset from the store. Writing the registration commits both."""

import shutil
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import nullcontext
from fnmatch import fnmatchcase
from functools import partial

import msgspec
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.scale import AmbiguousScaleError
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.site.commands.imports import Staging, estimate_dataset_size, has_lost_files, restore_cells, stage_import
from fedmatch.site.commands.versions import (
    check_added_persons,
    create_name_error,
    has_equal_options,
    has_same_files,
    insert_batch,
    is_annotation_update,
    is_outdated,
    is_repetition,
    link_versions,
    list_values_digests,
    update_version,
)
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.imports import DonorAdmission
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import (
    Registration,
    ReportProgress,
    Source,
    find_registration,
    list_all_registrations,
    omit_samples,
    read_registration,
    write_registration,
)
from fedmatch.site.storage.cells import delete_unreferenced_cells, get_manifest
from fedmatch.site.storage.datasets import lock_datasets, lock_withdrawals, open_dataset, stage_dataset
from fedmatch.site.storage.generations import create_generation, is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.system import release_free_memory


def describe_dataset(name: str, dataset: PreparedDataset) -> DatasetInfo:
    counts = dataset.shared_cell_count, dataset.shared_metacell_count
    marker_genes = dataset.options.source.get_marker_genes()
    lineages = dataset.lineages.shared if dataset.lineages and dataset.lineages.is_declared else ()
    return DatasetInfo(
        name,
        dataset.digest,
        dataset.side,
        *counts,
        dataset.linkable_features,
        marker_genes=marker_genes,
        lineages=lineages,
    )


class Plan(msgspec.Struct, frozen=True):
    """The version that a command is about to prepare."""

    source: Source
    options: PrepareOptions
    manifest: Manifest
    imported_batch: Batch | None = None
    may_replace: bool = True
    """Whether it may take the name from a dataset with another digest."""
    is_successor: bool = False
    keeps_dataset: bool = False
    """Whether the name's prepared dataset already has these cells, so that only the manifest is replaced."""


def prepare_cells(
    layout: SiteLayout,
    staging: Staging,
    name: str,
    plan: Plan,
    expected_digest: str | None = None,
    linkable_features: tuple[str, ...] | None = None,
) -> PreparedDataset:
    """A dataset without a donor floor has no noise. A synthetic one has no patients, and is equal at every site."""
    has_noise = plan.options.min_metacell_donors > 1 and isinstance(plan.source, str)
    staging.require_space(estimate_dataset_size(plan.manifest.cell_count, plan.options))
    shutil.rmtree(directory := staging.scratch_directory / "dataset", ignore_errors=True)
    with staging.open_cells(name, plan.manifest) as cells:
        return prepare_dataset(
            cells,
            directory,
            omit_samples(plan.options),
            thread_count=staging.workers.thread_count,
            report_progress=staging.workers.report_progress,
            linkable_features=linkable_features,
            site_secret=load_site_secret(layout) if has_noise else None,
            expected_digest=expected_digest,
            inferred_scale=plan.manifest.value_scale,
        )


def _prepare_version(
    layout: SiteLayout, staging: Staging, name: str, plan: Plan, current: Registration | None
) -> PreparedDataset:
    if current and plan.keeps_dataset:
        return open_dataset(layout, current.info.digest)
    release_free_memory()  # That of the import's threads.
    dataset = prepare_cells(layout, staging, name, plan)
    if current and not plan.may_replace and dataset.digest != current.info.digest:
        raise create_name_error(name)
    return dataset


def _get_partition_indices(staging: Staging, name: str, manifest: Manifest) -> Array:
    with staging.open_cells(name, manifest) as cells:
        return cells.get_partition_indices()


def register_version(
    layout: SiteLayout,
    name: str,
    create_plan: Callable[[Staging, Registration | None, DonorAdmission], Plan],
    thread_count: int,
    report_progress: ReportProgress | None,
    declaration: Declaration | None = None,
    report_note: Callable[[str], None] = lambda note: None,
) -> Registration:
    """Prepare and commit the plan for the name's current registration. Start again if that changes meanwhile."""
    migrate_site(layout, thread_count=thread_count)
    while True:
        current = read_registration(layout, name)
        admission = DonorAdmission(layout, name, current, declaration)

        def is_current(current: Registration | None = current, admission: DonorAdmission = admission) -> bool:
            return read_registration(layout, name) == current and admission.is_current()

        with stage_import(layout, thread_count=thread_count, report_progress=report_progress) as staging:
            try:
                plan = create_plan(staging, current, admission)
                dataset = _prepare_version(layout, staging, name, plan, current)
            except DamagedDatasetError:
                if is_current():
                    raise
                continue  # Another command has deleted a partition.
            info = describe_dataset(name, dataset)
            new = Registration(
                info,
                plan.source,
                omit_samples(plan.options),
                dataset.value_scale,
                0.0,
                dataset.format_version,
                plan.manifest,
            )
            versions = current.list_versions() if current else []
            if batch := plan.imported_batch:
                versions = [
                    item
                    if item.info.digest == info.digest
                    else update_version(layout, staging, item, plan.manifest, batch, dataset)
                    for item in versions
                ]
            with (
                nullcontext(lambda _: None)
                if plan.keeps_dataset
                else stage_dataset(layout, dataset.directory) as install_copies,
                lock_withdrawals(layout),
                lock_datasets(layout),
            ):
                if not is_current():
                    continue
                new = replace(new, registered_at=time.time(), generation=create_generation(layout, name))
                if current:
                    new = link_versions(layout, versions, current, new, is_successor=plan.is_successor)
                if list_withdrawals(layout, info.digest):
                    raise InputError(f"dataset {name} would be the same as one from which a donor has been withdrawn")
                admission.commit(dataset, plan.manifest, partial(_get_partition_indices, staging, name, plan.manifest))
                staging.install_files(name, plan.manifest)
                install_copies(info.digest)
                write_registration(layout, new)
        delete_unreferenced_cells(layout)
        for note in admission.notes:
            report_note(note)
        return new


def _import_with_known_scale(current: Registration | None, import_source: Callable[..., Manifest]) -> Manifest:
    """If the values do not determine their scale, the cells that `current` has keep the one that it has."""
    try:
        return import_source()
    except AmbiguousScaleError:
        if current is None or current.manifest is None:
            raise
        manifest = import_source(inferred_scale=current.value_scale)
        if not list_values_digests(manifest.batches) <= list_values_digests(current.manifest.batches):
            raise
        return manifest


def _select_columns(
    patterns: Sequence[str], earlier_patterns: Sequence[str], kept_columns: Collection[str] | None, names: Sequence[str]
) -> list[str]:
    for pattern in patterns:
        if not any(name == pattern or fnmatchcase(name, pattern) for name in names):
            raise InputError(f"--drop-annotation {pattern!r} matches no column; the annotations are {list(names)}")
    dropped = {
        name for name in names for item in (*patterns, *earlier_patterns) if name == item or fnmatchcase(name, item)
    }
    return [name for name in names if name not in dropped and (kept_columns is None or name in kept_columns)]


def _combine_with_current(
    layout: SiteLayout,
    staging: Staging,
    current: Registration,
    plan: Plan,
    admission: DonorAdmission,
    is_addition: bool,
) -> Plan:
    """Complete the `plan` for a source alone, or raise `InputError` if it does not belong to the name's dataset."""
    name, earlier, (batch,) = current.info.name, current.manifest, plan.manifest.batches
    if current.info.side != plan.options.side:
        raise create_name_error(name)
    if earlier is None:
        is_correction = has_same_files(current.list_origins()[0], batch.origin) and has_equal_options(
            current, plan.options, plan.manifest
        )
        return replace(plan, may_replace=is_correction or is_outdated(layout, current, plan.options))
    is_repeated = any(is_repetition(item, batch) for item in earlier.batches)
    if is_addition or len(earlier.batches) > 1:
        others = replace(earlier, batches=tuple(item for item in earlier.batches if not is_repetition(item, batch)))
        restore_cells(layout, replace(current, manifest=others), thread_count=staging.workers.thread_count)
        manifest, index = insert_batch(staging, name, earlier, plan.manifest, is_addition)
        plan = replace(plan, manifest=admission.label_partitions(manifest, [manifest.batches[index]]))
        if index:
            plan = replace(plan, source=current.source, options=replace(plan.options, source=current.options.source))
    is_correction = (is_repeated or is_addition) and has_equal_options(current, plan.options, plan.manifest)
    may_replace = is_correction or is_outdated(layout, current, plan.options)
    if not may_replace and list_values_digests(earlier.batches) != list_values_digests(plan.manifest.batches):
        raise create_name_error(name)
    if is_repeated or is_addition:
        check_added_persons(earlier, plan.manifest, plan.options.min_metacell_donors, is_new_batch=not is_repeated)
    keeps_dataset = is_annotation_update(layout, staging, current, plan.options, plan.manifest)
    return replace(plan, may_replace=may_replace, keeps_dataset=keeps_dataset)


def register_dataset(
    layout: SiteLayout,
    name: str,
    source: Source,
    options: PrepareOptions,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
    sheet_path: str | None = None,
    dropped_columns: Sequence[str] = (),
    kept_columns: Collection[str] | None = None,
    is_addition: bool = False,
    declaration: Declaration | None = None,
    report_note: Callable[[str], None] = lambda note: None,
) -> Registration:
    """Import `source`, prepare it and register it as `name`. It is published once the policy lists that name.

    A source that the name already has replaces its batch. With `is_addition`, any other one becomes a further batch.
    `dropped_columns` are glob patterns of annotations not to store; with `kept_columns`, no others are stored.
    """

    def create_plan(staging: Staging, current: Registration | None, admission: DonorAdmission) -> Plan:
        earlier = (
            get_manifest(find_registration(layout, name)) if is_addition else current.manifest if current else None
        )
        combined = earlier if earlier and (is_addition or len(earlier.batches) > 1) else None
        earlier_patterns = earlier.dropped_columns if earlier else ()
        import_source = partial(
            staging.import_source,
            source,
            options,
            sheet_path=sheet_path,
            select_omitted=lambda cells: admission.examine_source(cells, options.donor_column, staging.workers),
            select_columns=partial(_select_columns, dropped_columns, earlier_patterns, kept_columns),
            feature_names=combined.feature_names if combined else None,
            earlier_cell_count=combined.cell_count if combined else 0,
        )
        imported = _import_with_known_scale(current, import_source)
        imported = replace(imported, dropped_columns=tuple(sorted({*earlier_patterns, *dropped_columns})))
        imported = admission.label_partitions(imported, imported.batches)
        plan = Plan(source, options, imported, imported.batches[0])
        return _combine_with_current(layout, staging, current, plan, admission, is_addition) if current else plan

    validate_name(name)
    options.check_limits()
    return register_version(layout, name, create_plan, thread_count, report_progress, declaration, report_note)


def plan_successor(
    layout: SiteLayout, staging: Staging, current: Registration, options: PrepareOptions, admission: DonorAdmission
) -> Plan:
    if is_superseded(layout, current):
        raise InputError(f"the source or the options of dataset {current.info.name} changed after the site's backup")
    if not (manifest := admission.label_partitions(get_manifest(current))).batches:
        raise InputError(f"dataset {current.info.name} has no cells left")
    restore_cells(layout, replace(current, manifest=manifest), thread_count=staging.workers.thread_count)
    return Plan(current.source, options, manifest, is_successor=True)


def prepare_successor(
    layout: SiteLayout,
    name: str,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
    options: PrepareOptions | None = None,
) -> Registration:
    """Prepare the partitions that the dataset `name` has now, with its own options unless `options` are given."""

    def create_plan(staging: Staging, _: Registration | None, admission: DonorAdmission) -> Plan:
        current = find_registration(layout, name)
        return plan_successor(layout, staging, current, options or current.options, admission)

    return register_version(layout, name, create_plan, thread_count, report_progress)


def _recover_cells(layout: SiteLayout, staging: Staging, version: Registration) -> Manifest:
    """Return readable cells for `version`. Those of an edited source stay staged, for the dataset's digest to verify.

    Its runs therefore resume without the steward if only annotations, or a withdrawn donor's rows, have changed.
    """
    manifest = get_manifest(version)
    try:
        restore_cells(layout, version, thread_count=staging.workers.thread_count)
    except InputError as error:
        try:
            batches = [
                staging.repeat_import(version, item) if has_lost_files(layout, version, item) else item
                for item in manifest.batches
            ]
        except InputError:
            raise error from None
        if list_values_digests(batches) != list_values_digests(manifest.batches):
            raise
        return replace(manifest, batches=tuple(batches))
    return manifest


def restore_dataset(layout: SiteLayout, registration: Registration, *, thread_count: int) -> None:
    """Prepare a dataset again after the loss of both copies; raise `InputError` unless that gives the same digest."""
    info = registration.info
    if not registration.is_reproducible or list_withdrawals(layout, info.digest):
        raise InputError(f"dataset {info.name} cannot be prepared again from its cells; restore it from a backup")
    with stage_import(layout, thread_count=thread_count) as staging:
        plan = Plan(registration.source, registration.options, _recover_cells(layout, staging, registration))
        dataset = prepare_cells(layout, staging, info.name, plan, info.digest, info.linkable_features)
        if dataset.digest != info.digest:
            raise InputError(f"preparing dataset {info.name} again gives another digest; restore it from a backup")
        with stage_dataset(layout, dataset.directory) as install_copies, lock_datasets(layout):
            is_registered = any(item.info.digest == info.digest for item in list_all_registrations(layout))
            if is_registered and not list_withdrawals(layout, info.digest):
                install_copies(info.digest)
