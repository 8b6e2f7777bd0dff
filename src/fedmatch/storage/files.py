"""Durable file operations."""

import errno
import fcntl
import os
import shutil
import threading
import time
import uuid
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.storage.direct import DirectWriter
from fedmatch.storage.mount_points import check_pinned_mount_point

LOCK_FILE_NAME = "service.lock"
TEMPORARY_PATTERN = ".*.tmp"
_LOCK_TIMEOUT_SECONDS = 10.0
"""A killed process keeps its lock until its last thread has exited, which takes seconds on a busy machine."""
_READ_BYTES = 64 << 10
_NODE_USER_IDS: set[int] = set()
"""The owners of the node directories that this process has opened as root."""
_DIRECTORY_LOCK = threading.Lock()
"""Without this lock, a thread could use a directory that another has created but not flushed."""
_OWNER_PATHS: dict[Path, Path] = {}
"""Those node directories, by their data and mirror directories, whose parents may belong to root."""


def register_node_owner(node_directory: Path, storage_paths: Iterable[str] = ()) -> None:
    """Call it before writing a node's files. Its service could not read those that belong to root."""
    with suppress(OSError):
        if os.geteuid() == 0 and (user_id := node_directory.stat().st_uid):
            _NODE_USER_IDS.add(user_id)
            _OWNER_PATHS.update((node_directory / path, node_directory) for path in storage_paths)


def inherit_owner(path: Path, owner_path: Path | None = None) -> None:
    """Give the new `path` the owner of `owner_path` or else of its parent, if that user is in `_NODE_USER_IDS`."""
    with suppress(OSError):  # The file system or the container forbids it.
        if _NODE_USER_IDS and (owner := (owner_path or path.parent).stat()).st_uid in _NODE_USER_IDS:
            os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)


@contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY, mode: int = 0o600) -> Iterator[int]:
    """A file object makes three more system calls, and after each one its thread may have to wait for the GIL."""
    descriptor = os.open(path, flags, mode)
    try:
        if flags & os.O_CREAT:
            inherit_owner(path)
        yield descriptor
    finally:
        os.close(descriptor)


def read_small_file(path: Path) -> bytes:
    with open_descriptor(path) as descriptor:
        return b"".join(iter(partial(os.read, descriptor, _READ_BYTES), b""))


def sync_path(path: Path) -> None:
    """Flush a file's content, or a directory's entries, to disk."""
    with open_descriptor(path) as descriptor:
        os.fsync(descriptor)


def create_directory(directory: Path, owner_path: Path | None = None) -> None:
    """Create `directory` and its missing parents durably, accessible to the owner only."""
    check_pinned_mount_point(directory)
    if not directory.is_dir():
        check_link_target(directory)
        owner_path = _OWNER_PATHS.get(directory, owner_path)
        create_directory(directory.parent, owner_path)
        directory.mkdir(mode=0o700, exist_ok=True)
        inherit_owner(directory, owner_path)
        sync_path(directory.parent)


def _create_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.{uuid.uuid4().hex}.tmp")


@contextmanager
def _rename_on_success(path: Path, mode: int, deletes_link_target: bool = False) -> Iterator[tuple[Path, int]]:
    """Yield a new file and its descriptor. One that is opened after a failed write may not report the error."""
    check_pinned_mount_point(path.parent)
    temporary_path = _create_temporary_path(path)
    try:
        with open_descriptor(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode) as descriptor:
            yield temporary_path, descriptor
            os.fsync(descriptor)
        if deletes_link_target:
            delete_link(path)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_path(path.parent)


@contextmanager
def replace_file(path: Path) -> Iterator[Path]:
    """Yield an empty file of mode 0600, which replaces `path` atomically and durably unless the block raises."""
    with _rename_on_success(path, 0o600) as (temporary_path, _):
        yield temporary_path
        inherit_owner(temporary_path)  # A library may have deleted the file and created it again.
        sync_path(temporary_path)


def write_file(path: Path, *parts: bytes, mode: int = 0o600, deletes_link_target: bool = False) -> None:
    """Replace `path` with the concatenation of `parts` atomically and durably. See also `delete_link`."""
    with (
        _rename_on_success(path, mode, deletes_link_target) as (_, descriptor),
        os.fdopen(descriptor, "wb", closefd=False) as file,
    ):
        file.writelines(parts)


def _write_and_flush(descriptor: int, parts: Iterable[tuple[int, bytes]]) -> None:
    for offset, data in parts:
        if os.pwrite(descriptor, data, offset) < len(data):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    os.fdatasync(descriptor)


def write_at_offset(path: Path, data: bytes, offset: int) -> None:
    """Write `data` durably, and create `path` if necessary. Other threads may be writing other ranges.

    Each call opens the path, so it neither writes to a deleted file nor misses an error that another flush has seen.
    The write at offset 0 always flushes the directory: a thread that has created the file may not have done so yet.
    """
    if offset:
        with suppress(FileNotFoundError), open_descriptor(path, os.O_WRONLY) as descriptor:
            _write_and_flush(descriptor, [(offset, data)])
            return
    with _DIRECTORY_LOCK:
        create_directory(path.parent)
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        _write_and_flush(descriptor, [(offset, data)])
    sync_path(path.parent)


def overwrite_ranges(path: Path, ranges: Iterable[tuple[int, int]]) -> None:
    """Durably replace each range, given as offset and length, with zeros. The file does not grow."""
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        size = os.fstat(descriptor).st_size
        _write_and_flush(
            descriptor, ((start, bytes(min(count, size - start))) for start, count in ranges if start < size)
        )


def copy_file(source: Path, target: Path) -> None:
    """Replace `target` with a copy of `source` atomically and durably."""
    with source.open("rb") as file, _rename_on_success(target, 0o600) as (_, descriptor):
        shutil.copyfileobj(file, writer := DirectWriter([descriptor]))
        writer.finish()


def move_file(source: Path, target: Path) -> None:
    """Replace the stored file `target`, whose directory may be a link to another file system. Flush that afterwards."""
    delete_link(target)
    try:
        source.replace(target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        copy_file(source, target)


@contextmanager
def create_equal_files(paths: Iterable[Path]) -> Iterator[DirectWriter]:
    """Yield a writer to all of the new `paths`. Their content is durable after the block, but not their names."""
    with ExitStack() as stack:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        descriptors = [stack.enter_context(open_descriptor(path, flags)) for path in paths]
        yield (writer := DirectWriter(descriptors))
        writer.finish()
        for descriptor in descriptors:
            os.fsync(descriptor)


def is_any_of(path: Path, other_paths: Iterable[Path]) -> bool:
    """Return whether `path` names one of `other_paths`, also through a link, a bind mount or another letter case."""
    resolved_path = path.resolve()
    for other_path in other_paths:
        with suppress(OSError):  # One of the two is missing or inaccessible.
            if other_path.resolve() == resolved_path or other_path.samefile(path):
                return True
    return False


def check_link_target(link: Path) -> None:
    """Raise `OSError` for a dangling link, unless it is what an interrupted `delete_link` has left."""
    if link.is_symlink() and not (link.exists() or link.match(TEMPORARY_PATTERN)):
        reason = (
            f"the link's target {link.readlink()} is missing, and may be on a volume that is not mounted; mount it, "
            "or delete the link if the target is gone for good"
        )
        raise OSError(errno.ENODEV, reason, str(link))


def delete_link(path: Path) -> None:
    """If `path` is a symbolic link, delete it with its target. A rename over it would leave the target behind.

    The link gets a temporary name before its target goes, so that a kill leaves it for the next `delete_path`.
    """
    if not path.is_symlink():
        return
    check_link_target(path)
    if path.exists():
        target = path.resolve()
        if path.parent.resolve().is_relative_to(target) or path.lstat().st_uid not in (0, target.stat().st_uid):
            reason = f"the link's target {target} contains it or has another owner; delete the data there, and the link"
            raise PermissionError(errno.EPERM, reason, str(path))
        if not path.match(TEMPORARY_PATTERN):
            path = path.rename(_create_temporary_path(path))
            sync_path(path.parent)
        delete_path(target)
    path.unlink(missing_ok=True)
    sync_path(path.parent)


def delete_path(path: Path) -> None:
    """Delete a file or a directory durably, if it exists. Other threads and processes may be deleting it too.

    A symbolic link, at `path` or below it, stands for data that was moved elsewhere, so its target is deleted too.
    """
    check_pinned_mount_point(path)
    while path.exists() or path.is_symlink():
        with suppress(FileNotFoundError):
            for item in [path] if path.is_symlink() or not path.is_dir() else list(path.rglob("*")):
                delete_link(item)
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        sync_path(path.parent)


@contextmanager
def lock_file(path: Path, *, is_blocking: bool = True, is_shared: bool = False) -> Iterator[None]:
    """Hold a lock on `path`. Unless `is_blocking`, raise `BlockingIOError` instead of waiting for another holder."""
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | (0 if is_blocking else fcntl.LOCK_NB))
        yield


def _lock_until_exit(descriptor: int, directory: Path) -> None:
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    while True:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        if time.monotonic() > deadline:
            os.close(descriptor)
            raise InputError(f"another process is already serving {directory}")
        time.sleep(0.05)


def lock_directory(directory: Path) -> None:
    """Hold the node's lock file until this process exits, and write the process id into it."""
    descriptor = os.open(directory / LOCK_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
    inherit_owner(directory / LOCK_FILE_NAME)
    _lock_until_exit(descriptor, directory)
    with suppress(OSError):  # The lock does not depend on the process id, and a node must start on a full disk.
        os.pwrite(descriptor, f"{os.getpid():<10}\n".encode(), 0)  # With a fixed width, later starts need no new block.
        os.fsync(descriptor)


def is_locked(path: Path) -> bool:
    """Return whether a process holds the file or directory `path`. A starting node waits out this test."""
    try:
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:  # A missing path, or one that its file system cannot lock, has no holder.
        return isinstance(error, BlockingIOError)
    return False


def is_serving(directory: Path) -> bool:
    return is_locked(directory / LOCK_FILE_NAME)


def lock_storage_directory(directory: Path) -> None:
    """Lock a data or mirror directory itself until this process exits, which also keeps its volume mounted."""
    with suppress(OSError):  # The disk is full or failing, or its file system cannot lock a directory.
        create_directory(directory)
        _lock_until_exit(os.open(directory, os.O_RDONLY | os.O_DIRECTORY), directory)
