"""Tombstones: the permanent records of the runs, datasets and donors that a site has erased.

Writing the tombstone is the erasure's commit; the deletion of files follows and can be repeated at any time. A
tombstone never changes, and counts if any of the node, data and mirror directories has it. That of a run is an empty
file named after the run, so that it can be written to a full disk. The others are JSON, named after their SHA-256.
"""

import shutil
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from pathlib import Path
from typing import ClassVar, Literal, TypeVar

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.storage.layout import REMOVED_RUNS, SiteLayout
from fedmatch.storage.files import create_directory, replace_file, write_file


class Tombstone(msgspec.Struct, frozen=True, kw_only=True):
    directory_name: ClassVar[str]
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    format_version: Literal[1] = 1


class RegistrationKey(msgspec.Struct, frozen=True):
    """The key includes the time, because the steward may prepare the same content again after removing it."""

    name: str
    digest: str
    registered_at: float


class DatasetRemoval(Tombstone, frozen=True):
    directory_name = "removed-datasets"
    registrations: tuple[RegistrationKey, ...]
    generation: int = 0
    """If not 0, the removal also covers the lower generations of the same digests, which a backup may hold."""
    is_whole_name: bool = False
    """Whether it covers those of every digest of the name."""

    @property
    def is_single_version(self) -> bool:
        """Whether it removes a superseded version. Without a `generation`, only its keys show what it covers."""
        return bool(self.generation) and not self.is_whole_name


_Tombstone = TypeVar("_Tombstone", bound=Tombstone)
DIRECTORY_NAMES = (
    REMOVED_RUNS,
    "removed-datasets",
    "withdrawals",
    "withdrawn-persons",
    "persons",
    "row-donors",
    "deferred-searches",
    "undecided-searches",
    "suspicions",
)
"""`REMOVED_RUNS`, and the `directory_name` of each subclass of `Tombstone`."""


def _read_copy(path: Path) -> bytes | None:
    if path.parent.name == REMOVED_RUNS:
        return b"" if path.exists() else None
    return content if compute_digest(content := path.read_bytes()) == path.name else None


def _copy_with_time(source: Path, target: Path) -> None:
    with replace_file(target) as temporary_path:
        shutil.copy2(source, temporary_path)


def create_tombstone_store(layout: SiteLayout, directory_name: str) -> MirroredStore[bytes]:
    roots = tuple(root / directory_name for root in layout.tombstone_roots)
    lock_path = kinds.TOMBSTONES.get_lock_path(layout)
    return MirroredStore("tombstones", roots, lock_path, _read_copy, restore_copy=_copy_with_time)


def _write_copies(layout: SiteLayout, directory_name: str, name: str, content: bytes) -> None:
    """The first copy is the commit. `replicate_tombstones` writes any other one that fails here."""
    store = create_tombstone_store(layout, directory_name)
    first_path, *other_paths = store.get_paths(name)
    with store.exclude_repairs():
        create_directory(first_path.parent)
        write_file(first_path, content)
        for path in other_paths:
            with suppress(OSError):
                create_directory(path.parent)
                _copy_with_time(first_path, path)


def write_run_tombstone(layout: SiteLayout, run_id: str) -> None:
    if not layout.is_run_removed(run_id):
        _write_copies(layout, REMOVED_RUNS, run_id, b"")


def read_removed_runs(layout: SiteLayout) -> dict[str, datetime]:
    """Return the time of each run's removal."""
    store = create_tombstone_store(layout, REMOVED_RUNS)
    paths = (next(filter(Path.exists, store.get_paths(run_id))) for run_id in store.list_names())
    return {path.name: datetime.fromtimestamp(path.stat().st_mtime, UTC) for path in paths}


def write_tombstone(layout: SiteLayout, tombstone: Tombstone) -> None:
    content = msgspec.json.encode(tombstone)
    _write_copies(layout, tombstone.directory_name, compute_digest(content), content)


@lru_cache(maxsize=1024)
def _read_tombstone(store: MirroredStore[bytes], name: str, kind: type[_Tombstone]) -> _Tombstone:
    if (content := store.read_file(name)) is None:
        raise InputError(f"every copy of the tombstone {store.get_paths(name)[0]} is damaged; restore it from a backup")
    return msgspec.json.decode(content, type=kind)


def read_tombstones(layout: SiteLayout, kind: type[_Tombstone]) -> dict[str, _Tombstone]:
    """Return the tombstones of `kind` by their SHA-256, oldest first."""
    if not any((root / kind.directory_name).exists() for root in layout.tombstone_roots):
        return {}  # A site asks for every message, and listing a store costs several times as much.
    store = create_tombstone_store(layout, kind.directory_name)
    tombstones = ((name, _read_tombstone(store, name, kind)) for name in store.list_names())
    return dict(sorted(tombstones, key=lambda item: item[1].time))


def replicate_tombstones(layout: SiteLayout) -> None:
    """Copy each tombstone, with its modification time, to the directories that lack an intact copy."""
    for directory_name in DIRECTORY_NAMES:
        store = create_tombstone_store(layout, directory_name)
        for name in store.list_incomplete_names() if directory_name == REMOVED_RUNS else store.list_names():
            store.repair_file(name)
