"""Temporary directories outside a node, for cell-level data and keys. They are deleted even after SIGKILL.

The owner holds a lock in the directory. A watcher process, which is this module, deletes the directory once it gets
that lock. If the watcher has ended too, as after a power loss, the next command with the same parent directory does.
"""

import fcntl
import os
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fedmatch.storage.files import lock_file, open_descriptor, sync_path

_NAME_FORMAT = ".fedmatch-{}.tmp"
_LOCK_NAME = "owner.lock"
_CHILD_EXIT_SECONDS = 5.0
"""The owner's child processes can write files for this long after its end."""


def _delete_abandoned_directories(parent: Path) -> None:
    for directory in parent.glob(_NAME_FORMAT.format("[0-9a-f]" * 32)):
        with suppress(OSError), open_descriptor(directory / _LOCK_NAME, os.O_RDWR) as descriptor:
            if len(list(directory.iterdir())) > 1:  # Otherwise its owner may be about to take the lock.
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(directory)


@contextmanager
def create_temporary_directory(parent: Path | None = None) -> Iterator[Path]:
    """Yield a new directory of mode 0700 below `parent`, which is the system's temporary directory by default."""
    parent = (parent or Path(tempfile.gettempdir())).absolute()
    _delete_abandoned_directories(parent)
    directory = parent / _NAME_FORMAT.format(uuid.uuid4().hex)
    directory.mkdir(mode=0o700)
    with ExitStack() as stack:
        stack.enter_context(lock_file(directory / _LOCK_NAME))
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        subprocess.run(
            [sys.executable, "-P", "-m", __name__, directory],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
            check=False,
        )
        (directory / "content").mkdir(mode=0o700)
        yield directory / "content"


def _move_files(directory: Path, targets: Sequence[Path]) -> None:
    """Move the files that are still in `directory`. At no time does an old target exist beside a new one."""
    pending_targets = [path for path in targets if (directory / path.name).exists()]
    for path in reversed(pending_targets[1:]):
        path.unlink(missing_ok=True)
        sync_path(path.parent)
    for path in pending_targets:
        (directory / path.name).replace(path)
    sync_path(targets[0].parent)


@contextmanager
def replace_private_files(paths: Sequence[Path]) -> Iterator[list[Path]]:
    """Yield an empty file of mode 0600 for each of `paths`, which share a directory; replace them after the block.

    A kill leaves no temporary file. It can leave the last of `paths` missing, but no mix of old and new files.
    """
    with create_temporary_directory(paths[0].parent) as directory:
        temporary_paths = [directory / path.name for path in paths]
        for path in temporary_paths:
            path.touch(mode=0o600)
        yield temporary_paths
        for path in temporary_paths:
            sync_path(path)
        try:
            _move_files(directory, paths)
        except (KeyboardInterrupt, SystemExit):
            _move_files(directory, paths)
            raise


@contextmanager
def replace_private_file(path: Path) -> Iterator[Path]:
    """Like `replace_file`, but a kill leaves no temporary file."""
    with replace_private_files([path]) as (temporary_path,):
        yield temporary_path


def _watch_directory(directory: Path) -> None:
    with open_descriptor(directory / _LOCK_NAME, os.O_RDWR) as descriptor:
        if os.fork():
            return
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    if (directory / _LOCK_NAME).exists():
        shutil.rmtree(directory, ignore_errors=True)
        time.sleep(_CHILD_EXIT_SECONDS)
    shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    _watch_directory(Path(sys.argv[1]))
