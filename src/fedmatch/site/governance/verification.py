"""Every mirrored store of a site. The serving site, `fedmatch check` and `fedmatch backup` repair all of them."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

from fedmatch.datasets.prepared import MANIFEST_NAME
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.migration.checksums import add_new_copies
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.storage.atlases import create_alignment_store, create_atlas_store
from fedmatch.site.storage.catalog import create_catalog_store, list_all_registrations
from fedmatch.site.storage.cells import create_cell_store, list_referenced_names
from fedmatch.site.storage.columns import create_column_store
from fedmatch.site.storage.dataset_loss import is_awaiting_redaction, was_erased
from fedmatch.site.storage.datasets import (
    create_dataset_store,
    get_dataset_directories,
    list_file_names,
    open_copies,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.site.storage.releases import create_release_store
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.secret import create_secret_store, repair_secret_fingerprint
from fedmatch.site.storage.segments import create_audit_store, has_lost_lines
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES, create_tombstone_store


class Damage(NamedTuple):
    kind: str
    name: str
    paths: tuple[Path, ...]
    is_lost: bool
    """Whether no copy is intact. Otherwise the copies in `paths` have been repaired."""


def list_stores(layout: SiteLayout, ledger: SiteLedger) -> list[MirroredStore[Any]]:
    """Return the stores of the scrubbed kinds, the least replaceable first."""
    stores: dict[kinds.StoredKind, list[MirroredStore[Any]]] = {
        kinds.TOMBSTONES: [create_tombstone_store(layout, name) for name in DIRECTORY_NAMES],
        kinds.SECRETS: [create_secret_store(layout)],
        kinds.CATALOG: [create_catalog_store(layout)],
        kinds.COLUMNS: [create_column_store(layout)],
        kinds.RECORDS: [ledger.store],
        kinds.AUDIT: [create_audit_store(layout)],
        kinds.ATLASES: [create_atlas_store(layout)],
        kinds.ALIGNMENTS: [create_alignment_store(layout)],
        kinds.RELEASES: [create_release_store(layout)],
        kinds.RESULTS: [RunStorage(layout).result_store],
        kinds.SELECTIONS: [RunStorage(layout).selection_store],
    }
    return [store for kind in kinds.KINDS if kind.is_scrubbed for store in stores[kind]]


def repair_stored_files(layout: SiteLayout) -> Iterator[Damage]:
    """Read every copy of every file of `list_stores`, repair it if possible, and yield the damage."""
    add_new_copies(layout)
    if path := repair_secret_fingerprint(layout):
        yield Damage("catalog", path.name, (path,), is_lost=False)
    with closing(SiteLedger(layout, is_owner=False)) as ledger:
        for store in list_stores(layout, ledger):
            for status in map(store.repair_file, store.list_names()):
                if store.kind == kinds.AUDIT.description and has_lost_lines(status):
                    yield Damage(store.kind, status.name, tuple(store.get_paths(status.name)), is_lost=True)
                elif status.damaged_paths:
                    yield Damage(store.kind, status.name, status.damaged_paths, status.is_lost)


def _repair_dataset_files(layout: SiteLayout, digest: str, directories: list[Path]) -> Iterator[Damage]:
    try:
        dataset = open_copies(directories)
    except DamagedDatasetError:
        paths = tuple(directory / MANIFEST_NAME for directory in directories)
        yield Damage("datasets", f"{digest}/{MANIFEST_NAME}", paths, is_lost=True)
        return
    for status in map(create_dataset_store(layout, directories, dataset).repair_file, list_file_names(dataset)):
        if status.damaged_paths or not status.content:
            paths = status.damaged_paths or tuple(directory / status.name for directory in directories)
            yield Damage("datasets", f"{digest}/{status.name}", paths, is_lost=not status.content)


def repair_cell_files(layout: SiteLayout) -> Iterator[Damage]:
    store = create_cell_store(layout)
    for name in sorted(list_referenced_names(list_all_registrations(layout))):
        if (status := store.repair_file(name)).content and status.damaged_paths:
            yield Damage(store.kind, name, status.damaged_paths, is_lost=False)
        elif not status.content and name in list_referenced_names(list_all_registrations(layout)):
            yield Damage(store.kind, name, tuple(store.get_paths(name)), is_lost=True)


def repair_site_files(layout: SiteLayout) -> Iterator[Damage]:
    """Like `repair_stored_files`, and also for the registered datasets and cells. Call it without `lock_datasets`."""
    yield from repair_stored_files(layout)
    yield from repair_cell_files(layout)
    for digest in sorted({registration.info.digest for registration in list_all_registrations(layout)}):
        directories = get_dataset_directories(layout, digest)
        if not is_awaiting_redaction(layout, digest):
            damages = _repair_dataset_files(layout, digest, directories)
            yield from (damage for damage in damages if not was_erased(layout, digest, directories))
