"""Deletes whatever the site's tombstones cover, and audits it.

Every function here is idempotent, and works whether or not the site is serving. The steward's commands call them after
writing a tombstone, and a serving site repeats them, which covers killed commands and restored backups.
A step takes `lock_datasets` only if it has work to do, because a backup holds that lock throughout.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path

from fedmatch.arrays import Array
from fedmatch.datasets.redaction import find_erased_cells, measure_redacted_size, write_redacted_dataset
from fedmatch.datasets.store.manifest import Partition
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.donors.records import ErasedCells
from fedmatch.site.donors.registry import list_withdrawals, read_registry
from fedmatch.site.donors.rows import has_attributed_partitions, record_erased_cells
from fedmatch.site.governance.audit import list_audited_erasures, write_erasure_entry
from fedmatch.site.governance.removal import list_runs, select_dataset_runs
from fedmatch.site.migration.partitions import list_misaligned_versions
from fedmatch.site.migration.sheets import erase_withdrawn_rows
from fedmatch.site.storage.catalog import (
    Registration,
    ReportProgress,
    delete_registration,
    list_all_registrations,
    list_outdated_registrations,
    list_registrations,
    list_removed_keys,
    list_removed_registration_names,
    write_registration,
)
from fedmatch.site.storage.cells import create_cell_store, delete_unreferenced_cells, remove_partitions
from fedmatch.site.storage.columns import ColumnStore, create_column_store
from fedmatch.site.storage.datasets import (
    delete_columns,
    get_dataset_directories,
    has_columns,
    install_copies,
    list_stored_directories,
    lock_datasets,
    open_copies,
    open_dataset,
    read_withdrawn_rows,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.leftovers import check_link_targets, delete_temporary_files
from fedmatch.site.storage.records import read_site_record
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.scratch import create_scratch_directory, remove_scratch_directories
from fedmatch.site.storage.tombstones import (
    DatasetRemoval,
    read_removed_runs,
    read_tombstones,
    replicate_tombstones,
)
from fedmatch.storage.files import check_link_target, delete_path
from fedmatch.storage.limits import check_disk_space

_SHARING_RECORD_NAME = re.compile(r"\.?(protein|rna)-[0-9a-f]{64}")


def _delete_removed_runs(layout: SiteLayout) -> None:
    storage, removed_runs = RunStorage(layout), read_removed_runs(layout)
    for run_id in sorted(storage.list_run_ids() & removed_runs.keys()):
        storage.delete_run_files(run_id)


def list_removed_digests(layout: SiteLayout) -> set[str]:
    """Return the removed datasets that still have files.

    A restored catalog can lack a later registration of a removed digest. A run with a commit shows that there was one,
    because `remove_dataset` requires the removal of all earlier runs.
    """
    stored_digests = list_stored_directories(layout)
    digests = {key.digest for key in list_removed_keys(layout)}
    if digests := {digest for digest in digests if digest in stored_digests or has_columns(layout, digest)}:
        digests -= {registration.info.digest for registration in list_all_registrations(layout)}
    records = [record for record in list_runs(layout) if record.commits] if digests else []
    return {digest for digest in digests if not select_dataset_runs(records, {digest})}


def _list_removed_columns(layout: SiteLayout) -> list[str]:
    """Return the column files of removed names. Another name may keep their digest's directory."""
    keys = {(key.digest, key.name) for key in list_removed_keys(layout) if has_columns(layout, key.digest)}
    if keys:
        keys -= {(item.info.digest, item.info.name) for item in list_all_registrations(layout)}
    return [name for key in keys for name in ColumnStore(layout, *key).list_names()]


def _delete_removed_datasets(layout: SiteLayout) -> None:
    if not (list_removed_registration_names(layout) or list_removed_digests(layout) or _list_removed_columns(layout)):
        return
    with lock_datasets(layout):
        for name in _list_removed_columns(layout):
            create_column_store(layout).delete_file(name)
        for name in list_removed_registration_names(layout):
            delete_registration(layout, name)
        directories = list_stored_directories(layout)
        for digest in list_removed_digests(layout):
            delete_columns(layout, digest)
            for directory in directories.get(digest, ()):
                delete_path(directory)


def _rewrite_catalog(layout: SiteLayout) -> None:
    """A manifest has the sample sheet's rows."""
    if (list_removed_keys(layout) or list_withdrawals(layout)) and list_outdated_registrations(layout):
        with lock_datasets(layout):
            for registration in list_outdated_registrations(layout):
                write_registration(layout, registration)


def _delete_sharing_records(layout: SiteLayout) -> None:
    """Release 0.2.0 kept hashes of every prepared cell, also of withdrawn donors."""
    for root in (layout.directory, layout.mirror_directory):
        for path in (root / "sharing").glob("*"):
            if _SHARING_RECORD_NAME.match(path.name):
                delete_path(path)
        if (root / "sharing").exists():  # On a frozen volume, even a failing deletion blocks.
            with suppress(OSError):  # It holds files of another program.
                (root / "sharing").rmdir()


class ResultRedactor:
    """Finds the erased cells of a dataset once for consecutive runs, and keeps a byte for each of its cells."""

    def __init__(self, layout: SiteLayout) -> None:
        self._layout, self._storage = layout, RunStorage(layout)
        self._find_cells = lru_cache(maxsize=1)(partial(self._read_erased_cells, layout))

    @staticmethod
    def _read_erased_cells(layout: SiteLayout, digest: str, withdrawal_count: int) -> Array:
        """`withdrawal_count` is part of the cache's key."""
        return find_erased_cells(open_dataset(layout, digest), read_withdrawn_rows(layout, digest))

    def redact_result(self, record: RunRecord) -> None:
        """Erase the cells of withdrawn donors from the run's result, and delete the checkpoints, which aggregate them.

        No round and no result can be computed from a redacted dataset, so nothing would read those checkpoints.
        """
        for digest in map(record.request.spec.get_dataset, SIDES):
            if withdrawals := list_withdrawals(self._layout, digest):
                for path in self._storage.result_store.get_paths(record.run_id):
                    check_link_target(path.parent)
                    check_link_target(path)
                if self._storage.has_result(record.run_id):
                    self._storage.redact_result(record.run_id, self._find_cells(digest, len(withdrawals)))
                # Until its redaction, a result of release 0.1.0 needs one.
                self._storage.delete_checkpoints(record.run_id)


def _list_outdated_directories(layout: SiteLayout, digest: str) -> list[Path]:
    current_directories = get_dataset_directories(layout, digest)
    return [path for path in list_stored_directories(layout).get(digest, ()) if path not in current_directories]


def is_redacted(layout: SiteLayout, digest: str) -> bool:
    """Return whether every stored copy of the dataset `digest` reflects all of its withdrawals."""
    return not _list_outdated_directories(layout, digest)


@contextmanager
def _explain_failed_redaction(layout: SiteLayout, digest: str) -> Iterator[None]:
    try:
        yield
    except DamagedDatasetError as error:
        raise DamagedDatasetError(
            f"both copies of dataset {list_withdrawals(layout, digest)[0].dataset_name} are corrupt, so the donor's "
            "cells cannot be separated from the others; restore the site from a backup, or remove the dataset's runs "
            f"and then run `fedmatch site remove-dataset {digest}`"
        ) from error


def is_dataset_lost(directories: Sequence[Path]) -> bool:
    """Return whether some array has no intact copy. This reads a second copy only if the first is damaged."""
    try:
        return not all(any(map(file.is_copy_intact, file.paths)) for file in open_copies(directories).files.values())
    except DamagedDatasetError:
        return True


def count_intact_copies(directories: Sequence[Path]) -> int:
    """Read the dataset in `directories` from the disks, and return the lowest number of intact copies of an array."""
    try:
        files = open_copies(directories).files.values()
    except DamagedDatasetError:
        return 0
    return min(sum(map(file.is_copy_on_disk, file.paths)) for file in files)


def _install_redacted_copies(
    layout: SiteLayout, digest: str, outdated_directories: Sequence[Path], report_progress: Callable[[float], None]
) -> None:
    """Raise `DamagedDatasetError` unless the redacted dataset is intact afterwards."""
    directories = get_dataset_directories(layout, digest)
    if (copy_count := count_intact_copies(directories)) == len(directories):
        return
    for directory in sorted(outdated_directories, key=lambda path: path.name):
        with suppress(DamagedDatasetError), create_scratch_directory(layout) as scratch_directory:
            # The arrays that no redaction changes have a copy in every directory.
            dataset = open_copies([directory, *outdated_directories, *directories]).create_view()
            sizes = dict.fromkeys(layout.dataset_roots, measure_redacted_size(dataset))
            check_disk_space(sizes, f"the copy of dataset {digest[:12]} without the donor")
            record_erased_cells(layout, dataset)  # It covers at least the withdrawals that name `directories`.
            report_progress(0.1)
            with create_scratch_directory(layout, layout.mirror_directory) as mirror_scratch_directory:
                copies = scratch_directory / digest, mirror_scratch_directory / digest
                write_redacted_dataset(dataset, read_withdrawn_rows(layout, digest), *copies)
                install_copies(layout, copies, directories[0].name)
            report_progress(0.8)
            if count_intact_copies(directories) < len(directories):
                raise UnavailableError(f"a redacted copy of dataset {digest} has failed its verification")
            report_progress(1.0)
            return
    if not copy_count:
        raise DamagedDatasetError(f"no stored version of dataset {digest} is intact")


def _redact_dataset(layout: SiteLayout, digest: str, report_progress: ReportProgress) -> None:
    """The outdated directories are deleted last, so that their existence marks the work as incomplete."""
    if is_redacted(layout, digest) and not has_columns(layout, digest):
        return
    with lock_datasets(layout), _explain_failed_redaction(layout, digest):
        delete_columns(layout, digest)
        if not (outdated_directories := _list_outdated_directories(layout, digest)):
            return
        _install_redacted_copies(layout, digest, outdated_directories, partial(report_progress, "Erasing cells"))
        records, redactor = select_dataset_runs(list_runs(layout), {digest}), ResultRedactor(layout)
        for count, record in enumerate(records, 1):
            redactor.redact_result(record)
            report_progress("Erasing from results", count / len(records))
        for directory in outdated_directories:
            delete_path(directory)


def create_withdrawal_test(layout: SiteLayout) -> Callable[[Registration, Partition], bool]:
    """Return whether a withdrawal deletes a partition of a version.

    Partitions that have yet to follow a correction may hold other persons too, and lose the donor's cells when they do.
    """
    registry, donors = read_registry(layout), dict[tuple[str, str], set[str | None]]()
    for item in registry.dataset_withdrawals:
        donors.setdefault((item.dataset_name, item.digest), set()).update(item.donors)

    def is_withdrawn(version: Registration, partition: Partition) -> bool:
        is_named = partition.donor in donors.get((version.info.name, version.info.digest), ())
        return is_named and has_attributed_partitions(registry, version)

    return is_withdrawn


def _delete_withdrawn_partitions(layout: SiteLayout) -> None:
    if not (keys := {(item.dataset_name, item.digest) for item in read_registry(layout).dataset_withdrawals}):
        return
    remove_partitions(layout, create_withdrawal_test(layout))
    for info in (item.info for item in list_misaligned_versions(layout) if (item.info.name, item.info.digest) in keys):
        raise UnavailableError(
            f"the imported cells of dataset {info.name} ({info.digest[:12]}) are not yet divided among its corrected "
            "donors; if the log shows that they cannot be, run `fedmatch site remove-dataset` for that version"
        )


def _delete_unregistered_partitions(layout: SiteLayout) -> None:
    """Without a catalog entry, the files of a name stay for its restore, except for those of withdrawn donors."""
    registry, store = read_registry(layout), create_cell_store(layout)

    def list_names() -> list[str]:
        registered_names = {item.info.name for item in list_registrations(layout)}
        names = (
            f"{item.dataset_name}/{name}"
            for item in registry.dataset_withdrawals
            if item.dataset_name not in registered_names
            for name in registry.attributions[item.dataset_name, item.digest].donors[item.donors[0]].file_names
        )
        return list(filter(store.has_file, names))

    if registry.dataset_withdrawals and list_names():
        with lock_datasets(layout):
            for name in list_names():
                store.delete_file(name)


def _audit_erasures(layout: SiteLayout) -> None:
    audited_ids = list_audited_erasures(layout)
    for run_id, time in read_removed_runs(layout).items():
        if run_id not in audited_ids:
            record = read_site_record(layout, run_id)
            researcher = record.request.researcher if record and record.tombstone else None
            write_erasure_entry(layout, "run-removal", run_id, time, {}, run_id=run_id, researcher=researcher)
    for tombstone_id, removal in read_tombstones(layout, DatasetRemoval).items():
        if tombstone_id not in audited_ids:
            names = {key.digest: key.name for key in removal.registrations}
            write_erasure_entry(layout, "dataset-removal", tombstone_id, removal.time, names)
    for tombstone_id, withdrawal in read_tombstones(layout, ErasedCells).items():
        if tombstone_id not in audited_ids:
            run_ids = tuple(record.run_id for record in select_dataset_runs(list_runs(layout), {withdrawal.digest}))
            names = {withdrawal.digest: withdrawal.dataset_name}
            write_erasure_entry(layout, "withdrawal", tombstone_id, withdrawal.time, names, names=run_ids)


def _list_withdrawn_digests(layout: SiteLayout) -> list[str]:
    return sorted({withdrawal.digest for withdrawal in list_withdrawals(layout)})


def complete_erasures(layout: SiteLayout, report_progress: ReportProgress = lambda stage, fraction: None) -> None:
    """Carry out every step, also after one has failed; then raise `UnavailableError` if any has.

    Deletion comes first, because it frees the space that the other steps need on a full disk.
    """
    steps: list[Callable[[SiteLayout], None]] = [
        _delete_removed_runs,
        _delete_removed_datasets,
        delete_unreferenced_cells,
        _delete_sharing_records,
        delete_temporary_files,
        remove_scratch_directories,
        replicate_tombstones,
        _delete_withdrawn_partitions,
        _delete_unregistered_partitions,
        *(
            partial(_redact_dataset, digest=digest, report_progress=report_progress)
            for digest in _list_withdrawn_digests(layout)
        ),
        erase_withdrawn_rows,
        _rewrite_catalog,
        _audit_erasures,
        check_link_targets,
        SiteLayout.check_former_directories,
    ]
    errors = []
    for step in steps:
        try:
            step(layout)
        except (FedmatchError, OSError) as error:
            errors.append(str(error))
    if errors:
        raise UnavailableError(
            f"the erased data is no longer used, but its deletion is incomplete: {'; '.join(dict.fromkeys(errors))}. "
            "Correct that, then repeat the command or start the site"
        )


def count_pending_erasures(layout: SiteLayout) -> int:
    """Return the number of erased runs and datasets of which files are still stored."""
    run_ids = RunStorage(layout).list_run_ids() & read_removed_runs(layout).keys()
    digests = list_removed_digests(layout) & list_stored_directories(layout).keys()
    digests.update(digest for digest in _list_withdrawn_digests(layout) if not is_redacted(layout, digest))
    digests.update({item.info.digest for item in list_misaligned_versions(layout)} & {*_list_withdrawn_digests(layout)})
    return len(run_ids) + len(digests)
