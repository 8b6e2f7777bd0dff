"""Temporary files with cell-level content. What a killed process leaves is found and deleted by the next one."""

import os
import re
import shutil
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, delete_path, inherit_owner, lock_file, replace_file, sync_path

SCRATCH_PREFIX = "preparing-"
_OWNER_LOCK = "owner.lock"
"""In each scratch directory; its process holds it."""
_LISTING_LOCK = "scratch.lock"
"""In the node directory; it covers the time between the creation of a scratch directory and that of its lock."""
_OUTPUT_LINK = "output"


def _is_scratch_directory(path: Path) -> bool:
    """The mirror's disk may hold directories of other programs. Releases up to 0.3.0 chose shorter names."""
    return bool(re.fullmatch(SCRATCH_PREFIX + "[0-9a-f]{32}", path.name)) or os.access(path / _OWNER_LOCK, os.F_OK)


def remove_scratch_directories(layout: SiteLayout) -> None:
    """Delete the scratch directories of killed processes, and the partial output files that those link to."""
    with lock_file(layout.directory / _LISTING_LOCK):
        roots = layout.data_directory, layout.mirror_directory
        directories = [path for root in roots for path in root.glob(f"{SCRATCH_PREFIX}*")]
        for directory in filter(_is_scratch_directory, directories):
            with suppress(BlockingIOError, FileNotFoundError), lock_file(directory / _OWNER_LOCK, is_blocking=False):
                if (link := directory / _OUTPUT_LINK).is_symlink():
                    if link.readlink().suffix == ".tmp":
                        link.readlink().unlink(missing_ok=True)
                    link.unlink()
                delete_path(directory)


@contextmanager
def create_scratch_directory(layout: SiteLayout, root: Path | None = None) -> Iterator[Path]:
    """Yield a new directory in `root`, which is the data directory by default, or the mirror directory."""
    root = root or layout.data_directory
    create_directory(root)
    with suppress(OSError):  # An erasure repeats the deletion, and reports its failure.
        remove_scratch_directories(layout)
    with ExitStack() as stack:
        with lock_file(layout.directory / _LISTING_LOCK):
            (directory := root / f"{SCRATCH_PREFIX}{uuid.uuid4().hex}").mkdir(mode=0o700)
            inherit_owner(directory)
            stack.callback(shutil.rmtree, directory, ignore_errors=True)
            stack.enter_context(lock_file(directory / _OWNER_LOCK))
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
