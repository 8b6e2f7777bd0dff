"""Adds the checksums and copies that earlier releases did not write. Each step can be killed and repeated."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from fedmatch.checksums import append_checksum, has_valid_checksum
from fedmatch.datasets.prepared import MANIFEST_NAME, PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.state.content import write_copies
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.catalog import (
    Registration,
    create_catalog_store,
    list_all_registrations,
    list_registrations,
    write_registration,
)
from fedmatch.site.storage.columns import create_column_store
from fedmatch.site.storage.datasets import get_dataset_directories, lock_datasets, open_copies, repair_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.segments import LOG_SUFFIX, create_audit_store
from fedmatch.storage.files import lock_file, write_file
from fedmatch.system import LAZY_IMPORT_LOCK


def add_new_copies(layout: SiteLayout) -> None:
    """Write the copies whose absence is no damage: of an earlier release's registrations, and the third ones."""
    catalog = create_catalog_store(layout)
    for name in catalog.list_incomplete_names():
        if (data := catalog.read_file(name)) and not has_valid_checksum(data):
            catalog.repair_file(name)
    stores: list[MirroredStore[Any]] = [
        create_column_store(layout),
        RunStorage(layout).selection_store,
        create_alignment_store(layout),
    ]
    for store in stores:
        for name in store.list_incomplete_names():
            if store.verify_file(name).damaged_paths == (store.get_paths(name)[-1],):
                store.repair_file(name)


def _starts_without_checksum(path: Path) -> bool:
    with suppress(FileNotFoundError), path.open("rb") as file:
        return not has_valid_checksum(file.readline().rstrip())
    return False


def seal_audit_segments(layout: SiteLayout) -> None:
    """Rewrite the segments of releases 0.1.0 and 0.2.0 with the checksums that reading gives their lines."""
    store = create_audit_store(layout)
    for name in store.list_names():
        if not name.endswith(LOG_SUFFIX) and any(map(_starts_without_checksum, store.get_paths(name))):
            with lock_file(store.lock_path):  # It excludes the appends of an earlier release's process.
                if lines := store.read_file(name):
                    write_copies(store.get_paths(name), store.encode_copy(lines))


def have_conflicting_manifests(directories: list[Path]) -> bool:
    """Return whether the copies of a manifest differ, and no checksum tells which one is intact."""
    copies = {(directory / MANIFEST_NAME).read_bytes() for directory in directories}
    return len(copies) > 1 and not any(map(has_valid_checksum, copies))


def _is_manifest_of(dataset: PreparedDataset, registration: Registration) -> bool:
    """Of several registrations of one digest, the manifest describes the one that was prepared last."""
    has_source = not isinstance(registration.source, str) or dataset.source_path == Path(registration.source)
    return has_source and (dataset.digest, dataset.options) == (registration.info.digest, registration.options)


def _reproduces_source_hash(layout: SiteLayout, registration: Registration, dataset: PreparedDataset) -> bool:
    with LAZY_IMPORT_LOCK:
        from fedmatch.datasets.preparation.workers import Workers  # The readers take a second to import.
        from fedmatch.site.migration.sources import open_verified_source

    if dataset.interpretation is None or not isinstance(registration.source, str):
        return dataset.interpretation is not None
    version = replace(registration, interpretation=dataset.interpretation)
    with suppress(InputError), open_verified_source(layout, version, dataset, Path(registration.source), Workers()):
        return True
    return False


def _select_intact_manifest(layout: SiteLayout, digest: str, directories: list[Path]) -> bytes:
    """The catalog confirms the path and the options of a manifest without a checksum, and the source the rest."""
    if not have_conflicting_manifests(directories):
        return max(((directory / MANIFEST_NAME).read_bytes() for directory in directories), key=has_valid_checksum)
    registrations = [item for item in list_all_registrations(layout) if item.info.digest == digest]
    datasets = [open_copies([directory, *directories]).create_view() for directory in directories]
    pairs = [(registration, dataset) for dataset in datasets for registration in registrations]
    pairs = [
        (registration, dataset) for registration, dataset in pairs if _is_manifest_of(dataset, registration)
    ] or pairs
    is_unanimous = all(dataset.interpretation == pairs[0][1].interpretation for _, dataset in pairs)
    for registration, dataset in pairs:
        if is_unanimous or _reproduces_source_hash(layout, registration, dataset):
            return (dataset.directory / MANIFEST_NAME).read_bytes()
    raise InputError(f"the two copies of {MANIFEST_NAME} of dataset {digest} differ, and its source confirms neither")


def _add_manifest_checksums(layout: SiteLayout, digest: str) -> None:
    directories = get_dataset_directories(layout, digest)
    paths = [directory / MANIFEST_NAME for directory in directories]
    if all(map(has_valid_checksum, copies := [path.read_bytes() for path in paths])):
        return
    data = _select_intact_manifest(layout, digest, directories)
    with lock_datasets(layout):
        if copies == [path.read_bytes() for path in paths]:
            for path in paths:
                write_file(path, data if has_valid_checksum(data) else append_checksum(data))


def _list_migrated_registrations(layout: SiteLayout, digest: str) -> list[Registration]:
    """Return the registrations with `digest` that have to be written again, with their manifest's interpretation."""
    dataset = open_copies(get_dataset_directories(layout, digest)).create_view()
    interpretation = None if list_withdrawals(layout, digest) else dataset.interpretation

    def add_interpretation(version: Registration) -> Registration:
        is_missing = not (version.interpretation or version.manifest) and _is_manifest_of(dataset, version)
        return replace(version, interpretation=interpretation) if is_missing else version

    store, registrations = create_catalog_store(layout), []
    for registration in list_registrations(layout):
        *predecessors, current = map(add_interpretation, registration.list_versions())
        migrated = replace(current, predecessors=tuple(predecessors))
        if migrated != registration or not has_valid_checksum(store.read_file(f"{current.info.name}.json") or b""):
            registrations.append(migrated)
    return registrations


def add_dataset_checksums(layout: SiteLayout, digest: str) -> None:
    """Give the dataset `digest` its second copy, and its manifests and registrations their checksums."""
    directories = get_dataset_directories(layout, digest)
    try:
        repair_dataset(layout, directories, open_copies(directories))
    except DamagedDatasetError:  # The import prepares it again.
        return
    _add_manifest_checksums(layout, digest)
    if _list_migrated_registrations(layout, digest):
        with lock_datasets(layout):
            for registration in _list_migrated_registrations(layout, digest):
                write_registration(layout, registration)
