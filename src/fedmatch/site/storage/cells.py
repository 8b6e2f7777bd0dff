"""The two copies of a site's imported cells. Each dataset name has a directory, which all its versions share.

Files are immutable, and count only while the catalog refers to them. They are installed and deleted with
`lock_datasets` held, so a deletion never meets an import between its installation and its commit.
"""

from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedmatch.datasets.store.files import is_copy_intact
from fedmatch.datasets.store.manifest import Manifest, Partition
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_store
from fedmatch.site.storage.catalog import (
    Registration,
    list_all_registrations,
    list_registrations,
    list_removed_names,
    read_registration,
    write_registration,
)
from fedmatch.site.storage.datasets import (
    describe_incomplete_withdrawal,
    lock_datasets,
    open_dataset,
    read_withdrawn_rows,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, delete_path, move_file, sync_path, write_file

if TYPE_CHECKING:
    from fedmatch.datasets.store.reader import StoredCells

_UNCOMMITTED_MARKER = "uncommitted"
"""A file in the directory of a name's first import until its commit.

Without it, an unregistered name means a lost catalog.
"""


def get_cell_directories(layout: SiteLayout, name: str) -> list[Path]:
    return [root / name for root in layout.cell_roots]


def create_cell_store(layout: SiteLayout) -> MirroredStore[bool]:
    """The store's names have the form DATASET/FILE. It verifies a file without keeping its content."""
    return create_store(layout, kinds.CELLS, lambda path: is_copy_intact(path) or None)


def list_referenced_names(versions: Iterable[Registration]) -> set[str]:
    """Return the names in `create_cell_store` of the files of `versions`."""
    return {
        f"{item.info.name}/{name}" for item in versions if item.manifest for name in item.manifest.list_file_names()
    }


def list_missing_names(layout: SiteLayout, version: Registration) -> list[str]:
    """Return the files of `version` that neither disk has. This opens no file."""
    store, names = create_cell_store(layout), version.manifest.list_file_names() if version.manifest else ()
    return [name for name in names if not store.has_file(f"{version.info.name}/{name}")]


def open_cells(layout: SiteLayout, name: str, manifest: Manifest) -> "StoredCells":
    """Open any selection of the partitions of the dataset `name`."""
    from fedmatch.datasets.store.reader import StoredCells  # A serving site does not need pandas and pyarrow.

    return StoredCells(manifest, get_cell_directories(layout, name))


def get_manifest(version: Registration) -> Manifest:
    if version.manifest is None:
        raise InputError(
            f"an earlier release prepared dataset {version.info.name}, and its source {version.source} has not been "
            "imported since; start the site with that source in place, or repeat `fedmatch site prepare`"
        )
    return version.manifest


def open_version_cells(layout: SiteLayout, version: Registration) -> "StoredCells":
    """Open the input rows of the prepared dataset of `version`, without the withdrawn ones."""
    manifest, digest = get_manifest(version), version.info.digest
    if manifest.cell_count != open_dataset(layout, digest).cell_count - len(read_withdrawn_rows(layout, digest)):
        raise UnavailableError(describe_incomplete_withdrawal(digest))
    return open_cells(layout, version.info.name, manifest)


def install_files(layout: SiteLayout, name: str, file_names: Sequence[str], staged_directories: Sequence[Path]) -> None:
    """Move the staged ones of `file_names` into the store, over any damaged copy. Call it with `lock_datasets` held."""
    is_registered = read_registration(layout, name) is not None
    with create_cell_store(layout).exclude_repairs():
        for staged_directory, directory in zip(staged_directories, get_cell_directories(layout, name), strict=True):
            create_directory(directory)
            if not is_registered and not any(directory.iterdir()):
                write_file(directory / _UNCOMMITTED_MARKER)
            for file_name in file_names:
                if (staged_directory / file_name).exists():
                    move_file(staged_directory / file_name, directory / file_name)
            sync_path(directory)


def _list_unreferenced_paths(layout: SiteLayout) -> list[Path]:
    try:
        versions = list_all_registrations(layout)
    except InputError:  # The catalog is damaged, so any file may be needed.
        return []
    registered_names, referenced_names = {item.info.name for item in versions}, list_referenced_names(versions)
    removed_names, paths = list_removed_names(layout), list[Path]()
    for directory in (path for root in layout.cell_roots for path in root.glob("*")):
        if directory.name in registered_names:
            paths += (path for path in directory.glob("*") if f"{directory.name}/{path.name}" not in referenced_names)
        elif directory.name in removed_names or (directory / _UNCOMMITTED_MARKER).exists():
            paths += [*sorted(directory.glob("*"), key=lambda path: path.name == _UNCOMMITTED_MARKER), directory]
    return paths


def delete_unreferenced_cells(layout: SiteLayout) -> None:
    """Delete what a commit, a removal, a kill or a restored backup has left. Call it without `lock_datasets`."""
    if _list_unreferenced_paths(layout):
        with lock_datasets(layout), create_cell_store(layout).exclude_repairs():
            for path in _list_unreferenced_paths(layout):
                delete_path(path)


def edit_manifests(layout: SiteLayout, edit_manifest: Callable[[Registration, Manifest], Manifest]) -> None:
    """Replace the manifest of each version. This takes `lock_datasets`, but only if some manifest changes."""

    def edit_version(version: Registration) -> Registration:
        manifest = version.manifest and edit_manifest(version, version.manifest)
        return replace(version, manifest=manifest, predecessors=tuple(map(edit_version, version.predecessors)))

    def list_edits() -> list[Registration]:
        return [edited for item in list_registrations(layout) if (edited := edit_version(item)) != item]

    if list_edits():
        with lock_datasets(layout):
            for registration in list_edits():
                write_registration(layout, registration)


def remove_partitions(layout: SiteLayout, is_removed: Callable[[Registration, Partition], bool]) -> None:
    """Delete partitions and their manifest entries from every version. It is idempotent.

    The files go first, because that frees the space that the catalog needs on a full disk.
    """

    def list_removed_names() -> set[str]:
        versions = list_all_registrations(layout)
        remainders = (
            replace(item, manifest=item.manifest and select_remainder(item, item.manifest)) for item in versions
        )
        return list_referenced_names(versions) - list_referenced_names(remainders)

    def select_remainder(version: Registration, manifest: Manifest) -> Manifest:
        return manifest.select_partitions(lambda partition: not is_removed(version, partition))

    if list_removed_names():
        with lock_datasets(layout):
            for name in list_removed_names():
                create_cell_store(layout).delete_file(name)
    edit_manifests(layout, select_remainder)
    delete_unreferenced_cells(layout)
