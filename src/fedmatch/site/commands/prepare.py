"""Imports a source and prepares a dataset from the store. Writing the registration commits both."""

import shutil
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.prepared import PreparedDataset, load_dataset, verify_dataset, write_edited_manifest
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.store.manifest import Manifest
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.messages import DatasetInfo
from fedmatch.site.commands.earlier_versions import OUTDATED_COLUMN, update_version
from fedmatch.site.commands.imports import Staging, has_lost_files, restore_cells, stage_import
from fedmatch.site.commands.plans import ImportRequest, Plan, plan_import, plan_successor
from fedmatch.site.commands.versions import (
    create_name_error,
    link_versions,
    list_values_digests,
)
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.imports import DonorAdmission
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.migration.partitions import align_versions, suspect_unattributed_versions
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
from fedmatch.site.storage.datasets import lock_datasets, lock_datasets_and_withdrawals, open_dataset, stage_dataset
from fedmatch.site.storage.generations import create_generation
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_resume_marker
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
    secret, cell_count = load_site_secret(layout) if has_noise else None, plan.manifest.cell_count
    inputs = plan.manifest, plan.options, secret, linkable_features, expected_digest
    checkpoints = staging.open_checkpoints(cell_count, *inputs)
    checkpoint_bytes = sum(path.stat().st_size for path in checkpoints.rglob("*"))
    staging.require_preparation(
        cell_count, plan.manifest.feature_names, plan.options, checkpoint_bytes=checkpoint_bytes
    )
    with suppress(InputError):
        verify_dataset(dataset := load_dataset(checkpoints / "dataset"))
        return dataset
    directory = staging.scratch_directory / "dataset"
    for path in (directory, checkpoints / "dataset", checkpoints / "revised"):
        shutil.rmtree(path, ignore_errors=True)
    with staging.open_cells(name, plan.manifest) as cells:
        prepare_dataset(
            cells,
            directory,
            omit_samples(plan.options),
            thread_count=staging.workers.thread_count,
            report_progress=staging.workers.report_progress,
            linkable_features=linkable_features,
            site_secret=secret,
            expected_digest=expected_digest,
            inferred_scale=plan.manifest.value_scale,
            checkpoint_directory=checkpoints,
        )
    # The dataset replaces the earlier checkpoints, and is itself one until it is installed.
    directory = directory.rename(checkpoints / "dataset")
    for path in set(checkpoints.iterdir()) - {directory}:
        shutil.rmtree(path)
    return load_dataset(directory)


def _revise_dataset(dataset: PreparedDataset) -> PreparedDataset:
    """Give the staged `dataset` another digest, with the same arrays. It then is no checkpoint of `prepare_cells`."""
    directory = dataset.directory.rename(dataset.directory.with_name("revised"))
    write_edited_manifest(load_dataset(directory), directory, source_hash=bytes.fromhex(dataset.digest))
    return load_dataset(directory)


def _avoid_erased_digests(layout: SiteLayout, dataset: PreparedDataset, admission: DonorAdmission) -> PreparedDataset:
    """An erasure from a digest is final, but undoing a wrong correction gives the same dataset as before it."""
    while withdrawals := list_withdrawals(layout, dataset.digest):
        if not all(map(admission.is_returned, withdrawals)):
            break
        dataset = _revise_dataset(dataset)
    return dataset


def _prepare_version(
    layout: SiteLayout, staging: Staging, name: str, plan: Plan, current: Registration | None
) -> PreparedDataset:
    if current and plan.keeps_dataset:
        return open_dataset(layout, current.info.digest)
    release_free_memory()  # That of the import's threads.
    return prepare_cells(layout, staging, name, plan)


def _check_digest(
    layout: SiteLayout, name: str, plan: Plan, current: Registration | None, dataset: PreparedDataset
) -> None:
    if current and not plan.may_replace and dataset.digest != current.info.digest:
        raise create_name_error(name, plan.changes)
    if list_withdrawals(layout, dataset.digest):
        raise InputError(f"dataset {name} would be the same as one from which a donor has been withdrawn")


def _get_partition_indices(staging: Staging, name: str, manifest: Manifest) -> Array:
    with staging.open_cells(name, manifest) as cells:
        return cells.get_partition_indices()


def _update_versions(
    layout: SiteLayout,
    staging: Staging,
    current: Registration | None,
    plan: Plan,
    digest: str,
    admission: DonorAdmission,
) -> list[Registration]:
    """Return the versions of `current` after the import of `plan`, which gives the dataset `digest`."""

    def list_outdated_columns(version: Registration) -> set[str]:
        batches = version.manifest.batches if version.manifest else ()
        return {key for item in batches for key, text in item.unreadable_columns.items() if text == OUTDATED_COLUMN}

    versions = current.list_versions() if current else []
    for index, old in enumerate(versions):
        if plan.imported_batch and old.info.digest != digest:
            indices = admission.repeated_batches.get(old.info.digest, ())
            versions[index] = update_version(layout, staging, old, plan.manifest, plan.imported_batch, indices)
            if columns := sorted(list_outdated_columns(versions[index]) - list_outdated_columns(old)):
                admission.notes.append(
                    f"The runs of version {old.info.digest[:12]} cannot follow the edit of {list_names(columns)}, and "
                    "no longer transfer it or filter by it."
                )
    return versions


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
        marker = create_resume_marker(layout, name)
        current = read_registration(layout, name)
        admission = DonorAdmission(layout, name, current, declaration)

        def is_current(current: Registration | None = current, admission: DonorAdmission = admission) -> bool:
            return read_registration(layout, name) == current and admission.is_current()

        with stage_import(layout, thread_count=thread_count, report_progress=report_progress, marker=marker) as staging:
            try:
                plan = create_plan(staging, current, admission)
                prepared = _prepare_version(layout, staging, name, plan, current)
                dataset = prepared if plan.keeps_dataset else _avoid_erased_digests(layout, prepared, admission)
                _check_digest(layout, name, plan, current, dataset)
            except DamagedDatasetError:
                if is_current():
                    raise
                continue  # Another command has deleted a partition.
            except InputError:
                if not admission.commit_erasures(report_note):
                    continue
                raise
            info = describe_dataset(name, dataset)
            new = Registration(
                info,
                plan.source,
                omit_samples(plan.options),
                dataset.value_scale,
                0.0,
                dataset.format_version,
                plan.manifest,
                unrevised_digest=current.unrevised_digest
                if current and plan.keeps_dataset
                else prepared.digest * (prepared is not dataset),
            )
            versions = _update_versions(layout, staging, current, plan, info.digest, admission)
            with (
                nullcontext(lambda _: None)
                if plan.keeps_dataset
                else stage_dataset(layout, dataset.directory) as install_copies,
                lock_datasets_and_withdrawals(layout),
            ):
                if not is_current():
                    continue
                new = replace(new, registered_at=time.time(), generation=create_generation(layout, name))
                if current:
                    new = link_versions(layout, versions, current, new, is_successor=plan.is_successor)
                _check_digest(layout, name, plan, current, dataset)
                admission.commit(dataset, plan.manifest, partial(_get_partition_indices, staging, name, plan.manifest))
                staging.install_files(name, plan.manifest)
                install_copies(info.digest)
                write_registration(layout, new)
        delete_unreferenced_cells(layout)
        suspect_unattributed_versions(layout)
        align_versions(layout, thread_count)
        for note in admission.notes:
            report_note(note)
        return new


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

    request = ImportRequest(name, source, options, sheet_path, dropped_columns, kept_columns, is_addition)
    create_plan = partial(plan_import, layout, request)
    validate_name(name)
    options.check_limits()
    return register_version(layout, name, create_plan, thread_count, report_progress, declaration, report_note)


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
        digest = registration.unrevised_digest or info.digest
        dataset = prepare_cells(layout, staging, info.name, plan, digest, info.linkable_features)
        while dataset.digest != info.digest and list_withdrawals(layout, dataset.digest):
            dataset = _revise_dataset(dataset)
        if dataset.digest != info.digest:
            raise InputError(f"preparing dataset {info.name} again gives another digest; restore it from a backup")
        with stage_dataset(layout, dataset.directory) as install_copies, lock_datasets(layout):
            is_registered = any(item.info.digest == info.digest for item in list_all_registrations(layout))
            if is_registered and not list_withdrawals(layout, info.digest):
                install_copies(info.digest)
