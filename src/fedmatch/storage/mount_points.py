"""Keeps a process from writing to a directory whose volume has been mounted or unmounted since it opened it."""

import errno
import os
from pathlib import Path

_PINNED_MOUNT_POINTS: dict[Path, Path] = {}


def find_mount_point(directory: Path) -> Path:
    resolved = directory.resolve()
    return next(filter(os.path.ismount, (resolved, *resolved.parents)))


def pin_mount_point(directory: Path) -> None:
    _PINNED_MOUNT_POINTS[directory] = find_mount_point(directory)


def check_pinned_mount_point(directory: Path) -> None:
    """Raise `OSError` if `directory` is pinned and now has another mount point."""
    if (expected := _PINNED_MOUNT_POINTS.get(directory)) and (actual := find_mount_point(directory)) != expected:
        raise OSError(errno.ENODEV, f"its mount point has changed from {expected} to {actual}", str(directory))
