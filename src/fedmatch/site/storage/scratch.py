"""Temporary files with cell-level content. What a killed process leaves is found and deleted by the next one.

The exception is a directory with a resume marker. It stays for a week, unless a withdrawal or any other change of the
site's persons and datasets comes first.
"""

import logging
import os
import re
import shutil
import subprocess
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import REMOVED_RUNS, SiteLayout
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES
from fedmatch.storage.files import (
    create_directory,
    delete_path,
    inherit_owner,
    lock_file,
    replace_file,
    sync_path,
    write_file,
)

SCRATCH_PREFIX = "preparing-"
_OWNER_LOCK = "owner.lock"
"""A lock file in each scratch directory; its process holds it."""
_LISTING_LOCK = "scratch.lock"
"""A lock file in the node directory; it covers the time between the creation of a scratch directory and that of its
lock.
"""
_OUTPUT_LINK = "output"
_MARKER_NAME = "resume"
_RESUME_SECONDS = 7 * 24 * 3600
_DELETION_TIMEOUT_SECONDS = 2.0
_DELETIONS: dict[Path, subprocess.Popen[bytes]] = {}
"""The last attempt for each partial output that is not deleted yet."""
_LOGGER = logging.getLogger(__name__)


def create_resume_marker(layout: SiteLayout, key: str) -> str:
    """Call it before reading the registry. The marker is valid only while the site has no other tombstones."""
    directories = (root / name for root in layout.tombstone_roots for name in DIRECTORY_NAMES if name != REMOVED_RUNS)
    names = {path.name for directory in directories for path in directory.glob("[0-9a-f]*")}
    return f"{compute_digest(' '.join(sorted(names)).encode())} {key}"


def write_resume_marker(directory: Path, marker: str) -> None:
    """Let the scratch `directory` survive a kill, SIGTERM and SIGHUP."""
    write_file(directory / _MARKER_NAME, marker.encode())


def _read_valid_marker(layout: SiteLayout, directory: Path) -> str | None:
    with suppress(OSError, ValueError):
        marker, age_seconds = (path := directory / _MARKER_NAME).read_text(), time.time() - path.stat().st_mtime
        if abs(age_seconds) < _RESUME_SECONDS and marker.startswith(create_resume_marker(layout, "")):
            return marker
    return None


def _is_scratch_directory(path: Path) -> bool:
    """The mirror's disk may hold directories of other programs. Releases up to 0.3.0 chose shorter names."""
    return bool(re.fullmatch(SCRATCH_PREFIX + "[0-9a-f]{32}", path.name)) or os.access(path / _OWNER_LOCK, os.F_OK)


def _delete_output(path: Path) -> bool:
    """Return whether the partial output `path` is gone. Another process deletes it, because its volume may hang."""
    if (process := _DELETIONS.get(path)) is None or process.poll():
        process = subprocess.Popen(["rm", "-f", "--", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        with suppress(subprocess.TimeoutExpired):
            process.wait(_DELETION_TIMEOUT_SECONDS)
    if process.poll() == 0:
        _DELETIONS.pop(path, None)
        return True
    if path not in _DELETIONS:
        _LOGGER.warning("cannot delete %s, the partial output of a killed command; it may hold cell-level data", path)
    _DELETIONS[path] = process
    return False


def remove_scratch_directories(layout: SiteLayout) -> None:
    """Delete the scratch directories of killed processes, and the partial output files that those link to.

    An output that cannot be deleted stays for a later call. It is outside the site, so it fails no erasure.
    """
    with lock_file(layout.directory / _LISTING_LOCK):
        roots = layout.data_directory, layout.mirror_directory
        directories = [path for root in roots for path in root.glob(f"{SCRATCH_PREFIX}*")]
        for directory in filter(_is_scratch_directory, directories):
            with suppress(BlockingIOError, FileNotFoundError), lock_file(directory / _OWNER_LOCK, is_blocking=False):
                if _read_valid_marker(layout, directory):
                    continue
                if (link := directory / _OUTPUT_LINK).is_symlink():
                    if link.readlink().suffix == ".tmp" and not _delete_output(link.readlink()):
                        continue
                    link.unlink()
                delete_path(directory)


def _lock_marked_directory(layout: SiteLayout, root: Path, marker: str, stack: ExitStack) -> Path | None:
    for directory in root.glob(f"{SCRATCH_PREFIX}*"):
        if _read_valid_marker(layout, directory) == marker:
            with suppress(BlockingIOError):
                stack.enter_context(lock_file(directory / _OWNER_LOCK, is_blocking=False))
                return directory
    return None


@contextmanager
def create_scratch_directory(layout: SiteLayout, root: Path | None = None, marker: str | None = None) -> Iterator[Path]:
    """Yield a directory in `root`, which is the data directory by default, or the mirror directory.

    It is new, unless a process that has ended has left one with the resume `marker`.
    """
    root = root or layout.data_directory
    create_directory(root)
    with suppress(OSError):  # An erasure repeats the deletion, and reports its failure.
        remove_scratch_directories(layout)

    def delete_directory(error_type: type[BaseException] | None, *_: object) -> None:
        if not (error_type is SystemExit and _read_valid_marker(layout, directory)):
            shutil.rmtree(directory, ignore_errors=True)

    with ExitStack() as locks, ExitStack() as stack:
        with lock_file(layout.directory / _LISTING_LOCK):
            marked_directory = _lock_marked_directory(layout, root, marker, locks) if marker else None
            directory = marked_directory or root / f"{SCRATCH_PREFIX}{uuid.uuid4().hex}"
            stack.push(delete_directory)
            if not marked_directory:
                directory.mkdir(mode=0o700)
                inherit_owner(directory)
                locks.enter_context(lock_file(directory / _OWNER_LOCK))
        yield directory


@contextmanager
def replace_output_file(layout: SiteLayout, path: Path) -> Iterator[Path]:
    """Like `replace_file`, for a `path` outside the site. After a kill, the site deletes the temporary file."""
    with ExitStack() as scratch_stack, replace_file(path) as temporary_path:
        with suppress(OSError):  # A full data directory must not prevent an export to another disk.
            directory = scratch_stack.enter_context(create_scratch_directory(layout))
            (directory / _OUTPUT_LINK).symlink_to(temporary_path.absolute())
            sync_path(directory)
            sync_path(directory.parent)
        yield temporary_path
