"""The two copies of each prepared dataset, in the data directory and in the mirror.

A dataset from which donors have been withdrawn is replaced by a redacted one in a directory of another name. A copy
that comes back from a backup is therefore never read.
"""

import logging
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array, sort_distinct
from fedmatch.datasets.prepared import MANIFEST_NAME, PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError, VerifiedDataset, raise_resource_error
from fedmatch.errors import InputError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.donors.records import ErasedCells
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.storage.columns import create_column_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.site.storage.tombstones import read_tombstones
from fedmatch.storage.files import (
    copy_file,
    create_directory,
    inherit_owner,
    lock_file,
    move_file,
    sync_path,
    write_file,
)

_LOGGER = logging.getLogger(__name__)


def _get_lock_path(layout: SiteLayout) -> Path:
    return layout.directory / "datasets.lock"


def lock_datasets(layout: SiteLayout) -> AbstractContextManager[None]:
    """Exclude every other process and thread that installs, repairs, redacts or deletes a dataset. Not reentrant."""
    return lock_file(_get_lock_path(layout))


def freeze_datasets(layout: SiteLayout) -> AbstractContextManager[None]:
    """Exclude only the holders of `lock_datasets`, so that a slow backup delays no release and no filter."""
    return lock_file(_get_lock_path(layout), is_shared=True)


def lock_withdrawals(layout: SiteLayout, *, is_blocking: bool = True) -> AbstractContextManager[None]:
    """Exclude the search of a withdrawal, so that it misses no new dataset. Take it before `lock_datasets`."""
    return lock_file(layout.directory / "withdrawal.lock", is_blocking=is_blocking)


@contextmanager
def lock_datasets_and_withdrawals(layout: SiteLayout) -> Iterator[None]:
    """Hold both locks. It waits for either without the other, so a long backup delays no withdrawal's tombstone."""
    while True:
        with lock_datasets(layout), ExitStack() as stack:
            try:
                stack.enter_context(lock_withdrawals(layout, is_blocking=False))
            except BlockingIOError:
                pass
            else:
                yield
                return
        with lock_withdrawals(layout):
            pass


def get_dataset_directories(layout: SiteLayout, digest: str) -> list[Path]:
    tokens = "".join(sorted({withdrawal.token for withdrawal in list_withdrawals(layout, digest)}))
    name = f"{digest}-{compute_digest(tokens.encode())[:16]}" if tokens else digest
    return [root / name for root in layout.dataset_roots]


def list_stored_directories(layout: SiteLayout) -> dict[str, list[Path]]:
    """Return the directories that exist for each digest, redacted or not."""
    directories: dict[str, list[Path]] = {}
    for root in layout.dataset_roots:
        for directory in sorted(root.glob("[0-9a-f]*")):
            directories.setdefault(directory.name.partition("-")[0], []).append(directory)
    return directories


def _open_manifest(
    directory: Path, directories: Sequence[Path], on_damage: Callable[[], object] = lambda: None
) -> VerifiedDataset:
    dataset = VerifiedDataset(directory, directories, on_damage)
    digest, _, redaction = directory.name.partition("-")
    if redaction:
        dataset.digest = digest  # Runs know the redacted dataset by the digest of the original.
    elif dataset.digest != digest:
        raise InputError(f"{directory} holds the manifest of dataset {dataset.digest}")
    return dataset


def open_copies(directories: Sequence[Path], on_damage: Callable[[], object] = lambda: None) -> VerifiedDataset:
    """Open a dataset with the first intact manifest in `directories`. This reads no array."""
    causes = []
    for directory in directories:
        try:
            return _open_manifest(directory, directories, on_damage)
        except InputError as error:
            raise_resource_error(error.__cause__)
            causes.append(str(error).removesuffix("; prepare it again"))
    raise DamagedDatasetError(f"a prepared dataset is lost: {'; '.join(causes)}")


def describe_incomplete_withdrawal(digest: str) -> str:
    return f"a withdrawal from dataset {digest} is incomplete; repeat `fedmatch site withdraw`, or start the site"


def open_dataset(layout: SiteLayout, digest: str) -> PreparedDataset:
    """Return the dataset `digest`, with the cells of withdrawn donors zeroed; see `read_withdrawn_rows`.

    This call and any later read raise `DamagedDatasetError` if neither copy of a file is intact.
    """
    directories = get_dataset_directories(layout, digest)
    if directories[0].name != digest and not any(directory.exists() for directory in directories):
        raise DamagedDatasetError(describe_incomplete_withdrawal(digest))
    return open_copies(directories).create_view()


def read_withdrawn_rows(layout: SiteLayout, digest: str) -> Array:
    """Return the ascending input rows of the cells that are erased in the dataset `digest`, once it opens."""
    rows = [cells.rows for cells in read_tombstones(layout, ErasedCells).values() if cells.digest == digest]
    return sort_distinct(np.concatenate(rows)) if rows else np.zeros(0, np.int32)


def list_file_names(dataset: VerifiedDataset) -> list[str]:
    """The manifest is last, so that a directory that is being restored gets it when it is complete."""
    return [*(file.paths[0].name for file in dataset.files.values()), MANIFEST_NAME]


def _restore_file(source: Path, target: Path) -> None:
    for temporary_path in target.parent.glob(f".{target.name}.*.tmp"):
        temporary_path.unlink()
    copy_file(source, target)


def create_dataset_store(
    layout: SiteLayout, directories: Sequence[Path], dataset: VerifiedDataset
) -> MirroredStore[bool]:
    """Return the store of the files in `list_file_names`. It verifies a file without keeping its content."""

    def verify_copy(path: Path) -> bool | None:
        if path.name != MANIFEST_NAME:
            return dataset.files[path.stem].is_copy_intact(path) or None
        try:
            _open_manifest(path.parent, directories)
        except InputError as error:
            raise_resource_error(error.__cause__)
            return None
        return True

    return MirroredStore("datasets", directories, _get_lock_path(layout), verify_copy, restore_copy=_restore_file)


def repair_dataset(layout: SiteLayout, directories: Sequence[Path], dataset: VerifiedDataset) -> None:
    """Replace each damaged file by its other copy. Raise `DamagedDatasetError` if some file has no intact copy."""
    store = create_dataset_store(layout, directories, dataset)
    if lost_names := [name for name in list_file_names(dataset) if not store.repair_file(name).content]:
        raise DamagedDatasetError(f"both copies of {', '.join(lost_names)} of dataset {dataset.digest} are damaged")


def install_copies(layout: SiteLayout, staged_directories: Sequence[Path], name: str) -> None:
    """Move a directory on each disk to the directory `name` of its datasets. Call it with `lock_datasets` held."""
    for staged_directory, root in zip(staged_directories, layout.dataset_roots, strict=True):
        create_directory(root)
        if not (root / name).exists() and root.stat().st_dev == staged_directory.stat().st_dev:
            staged_directory.rename(root / name)
        else:  # Any content is equal or damaged. Runs may be reading it, so no file is ever absent.
            create_directory(root / name)
            for path in sorted(staged_directory.iterdir(), key=lambda path: path.name == MANIFEST_NAME):
                move_file(path, root / name / path.name)
            sync_path(root / name)
        sync_path(root)


@contextmanager
def stage_dataset(layout: SiteLayout, directory: Path) -> Iterator[Callable[[str], None]]:
    """Copy the new dataset in `directory`, which is inside a scratch directory, to a scratch directory in the mirror.

    Yields `install_copies` for both copies.
    """
    with create_scratch_directory(layout, layout.mirror_directory) as scratch_directory:
        create_directory(mirror_copy := scratch_directory / "dataset")
        for path in directory.iterdir():
            path.chmod(0o600)
            inherit_owner(path)
            copy_file(path, mirror_copy / path.name)
        yield partial(install_copies, layout, (directory, mirror_copy))


def has_columns(layout: SiteLayout, digest: str) -> bool:
    return create_column_store(layout).has_file(digest)


def delete_columns(layout: SiteLayout, digest: str) -> None:
    create_column_store(layout).delete_file(digest)


def get_unpublished_directory(layout: SiteLayout) -> Path:
    return layout.directory / "unpublished-datasets"


def mark_unpublished(layout: SiteLayout, digest: str) -> None:
    """Record that a dataset with a withdrawal has no successor. Without the marker, its runs are accepted and fail."""
    with suppress(OSError):
        create_directory(get_unpublished_directory(layout))
        write_file(get_unpublished_directory(layout) / digest, b"")


def list_unpublished_digests(layout: SiteLayout) -> set[str]:
    return {path.name for path in get_unpublished_directory(layout).glob("[0-9a-f]*")}
