"""What the stores do not list and an erasure must not miss: temporary files, and links whose target is missing."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from fedmatch.errors import UnavailableError
from fedmatch.site.state import kinds
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES, create_tombstone_store
from fedmatch.storage.files import TEMPORARY_PATTERN, check_link_target, delete_path, lock_file

_LOCK_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.01


def _delete_temporary_file(path: Path, lock_path: Path) -> None:
    """A running write holds the lock, and renames its file soon. A link is left only by a deletion."""
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    while path.exists():
        with suppress(BlockingIOError), lock_file(lock_path, is_blocking=False):
            delete_path(path)
            return
        if time.monotonic() > deadline:
            raise UnavailableError(f"cannot delete {path}, because another process keeps holding {lock_path}")
        time.sleep(_POLL_SECONDS)


def delete_temporary_files(layout: SiteLayout) -> None:
    """Delete what killed writes and deletions have left. Those in a run's or a dataset's directory go with it."""
    roots = {root: kind for kind in kinds.KINDS for root in kind.get_roots(layout)}
    for name in DIRECTORY_NAMES:
        roots |= dict.fromkeys(create_tombstone_store(layout, name).roots, kinds.TOMBSTONES)
    for root, kind in roots.items():
        for path in list(root.glob(TEMPORARY_PATTERN)):
            if path.is_symlink():
                delete_path(path)
            elif kind.is_scrubbed:
                _delete_temporary_file(path, kind.get_lock_path(layout))


def _iterate_links(directory: Path, depth: int) -> Iterator[Path]:
    with suppress(FileNotFoundError, NotADirectoryError), os.scandir(directory) as entries:
        for entry in entries:
            if entry.is_symlink():
                yield Path(entry.path)
            if depth > 1:
                yield from _iterate_links(Path(entry.path), depth - 1)


def check_link_targets(layout: SiteLayout) -> None:
    """Raise `OSError` for a link with a missing target. To a store it looks like a file that is already deleted."""
    for kind in (kind for kind in kinds.KINDS if kind.erasure in ("run", "dataset")):
        for root in kind.get_roots(layout):
            for path in (root, *_iterate_links(root, 2 if kind.erasure == "dataset" else 1)):
                check_link_target(path)
