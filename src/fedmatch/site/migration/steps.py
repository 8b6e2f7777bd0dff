"""Brings a site's directory up to date. Every step can be killed and repeated, and skips what is already done.

The readers take a second to import, so they are imported only if there is an old dataset.
"""

import logging
import os
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedmatch.datasets.store.source_files import read_state
from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.migration.blocks import list_due_searches
from fedmatch.site.migration.checksums import add_dataset_checksums, add_new_copies, seal_audit_segments
from fedmatch.site.migration.donors import may_gain_donors
from fedmatch.site.migration.missed_cells import record_missed_cells, suspect_readmitted_donors
from fedmatch.site.migration.partitions import align_versions, assign_versions
from fedmatch.site.migration.sheets import remove_samples_from_datasets
from fedmatch.site.migration.withdrawals import complete_deferred_searches, complete_requests, enter_old_withdrawals
from fedmatch.site.state import kinds
from fedmatch.site.storage.catalog import Registration, find_version, list_all_registrations
from fedmatch.site.storage.datasets import list_stored_directories, lock_withdrawals
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.storage.files import create_directory, lock_file, write_file
from fedmatch.system import LAZY_IMPORT_LOCK, count_cores

_LOGGER = logging.getLogger(__name__)


@contextmanager
def _log_failure(action: str) -> Iterator[None]:
    try:
        yield
    except (FedmatchError, OSError) as error:
        _LOGGER.error("cannot %s: %s", action, error)


def _get_failure_path(layout: SiteLayout, version: Registration) -> Path | None:
    """Return the file that records a failed import of the source as it is now. None if it may still be changing."""
    (origin,) = version.list_origins()
    sample_paths = [sample.path for sample in origin.options.samples] or [""]
    paths = [Path(origin.path, path) for path in sample_paths] if origin.path else []
    # Another user may be able to read the source, and only a stored dataset can verify it.
    context = version.key, os.geteuid(), version.info.digest in list_stored_directories(layout)
    fingerprint = read_state(paths, context).fingerprint
    return layout.data_directory / kinds.UNVERIFIED_SOURCES.name / fingerprint if fingerprint else None


def _import_version(layout: SiteLayout, version: Registration, thread_count: int) -> None:
    """A source that is absent or has other cells is tried again once its files change."""
    if (failure_path := _get_failure_path(layout, version)) and failure_path.exists():
        return
    with LAZY_IMPORT_LOCK:
        from fedmatch.site.migration.cells import import_version

    try:
        import_version(layout, version, thread_count)
    except InputError as error:
        _LOGGER.warning(
            "dataset %s (%s) has no stored cells, because its source cannot be imported: %s. It still exports. For "
            "releases and a successor, put the source back or repeat `fedmatch site prepare`",
            version.info.name,
            version.info.digest[:12],
            error,
        )
        if failure_path:
            create_directory(failure_path.parent)
            write_file(failure_path)


def _import_versions(layout: SiteLayout, thread_count: int) -> set[tuple[str, str]]:
    """Return the name and digest of the versions that have got their cells."""
    keys = [(item.info.name, item.info.digest) for item in list_all_registrations(layout) if item.manifest is None]
    if keys:
        with suppress(UnavailableError):  # A dataset is readable only after its earlier withdrawals are complete.
            complete_erasures(layout)
    for name, digest in keys:
        with _log_failure(f"import dataset {name}; the next start or command tries again"):
            add_dataset_checksums(layout, digest)
            _import_version(layout, find_version(layout, name, digest), thread_count)
    versions = list_all_registrations(layout)
    return {(item.info.name, item.info.digest) for item in versions if item.manifest}.intersection(keys)


def _migrate_persons(
    layout: SiteLayout, compared_keys: set[tuple[str, str]], named_values: Collection[str], thread_count: int
) -> bool:
    """Return whether there may be new cells to erase."""
    with lock_withdrawals(layout):
        registry, versions, is_changed = read_registry(layout), list_all_registrations(layout), False
        due_digests = {search.digest for search in list_due_searches(layout).values()}
        compared_keys |= {(item.info.name, item.info.digest) for item in versions if item.info.digest in due_digests}
        if compared_keys or any(may_gain_donors(registry, version) for version in versions):
            with LAZY_IMPORT_LOCK:
                from fedmatch.datasets.preparation.workers import Workers
                from fedmatch.site.migration.persons import attribute_versions

            is_changed = attribute_versions(layout, compared_keys, named_values, Workers(thread_count))
        is_changed |= complete_requests(layout)
        is_changed |= enter_old_withdrawals(layout)
        complete_deferred_searches(layout)
    return is_changed


def migrate_site(layout: SiteLayout, named_values: Collection[str] = (), *, thread_count: int | None = None) -> None:
    """Call it before anything that reads or changes the registry. `named_values` are donor ids from the steward.

    It raises if the registry stays incomplete. Any other failure is logged, because it must not delay a withdrawal.
    """
    with lock_file(layout.directory / "migration.lock"):
        with _log_failure("add the checksums and copies of this release"):
            add_new_copies(layout)
            seal_audit_segments(layout)
        imported_keys = _import_versions(layout, thread_count := thread_count or count_cores())
        with _log_failure("remove the sample sheets from the prepared datasets"):
            remove_samples_from_datasets(layout)
        is_changed = _migrate_persons(layout, imported_keys, named_values, thread_count)
        assign_versions(layout, thread_count, needs_column=True)
        suspect_readmitted_donors(layout)
        is_changed |= align_versions(layout, thread_count)
        if record_missed_cells(layout) or is_changed:
            with _log_failure("complete the erasures"):
                complete_erasures(layout)


def load_migrated_layout(directory: Path, named_values: Collection[str] = ()) -> SiteLayout:
    migrate_site(layout := load_layout(directory), named_values)
    return layout
