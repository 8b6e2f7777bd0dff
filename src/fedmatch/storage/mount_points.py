"""Keeps a process from changing a directory whose volume has been mounted or unmounted since it opened it."""

import errno
import os
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass
class _Pin:
    directory: Path
    mount_point: Path
    inode: tuple[int, int] | None = None
    """The directory's device and inode when it last had `mount_point`. Comparing them takes one system call."""


_PINS: dict[tuple[str, ...], _Pin] = {}
"""The pinned directories by their `parts`."""


def find_mount_point(directory: Path) -> Path:
    resolved = directory.resolve()
    return next(filter(os.path.ismount, (resolved, *resolved.parents)))


def pin_mount_point(directory: Path) -> None:
    _PINS[directory.parts] = _Pin(directory, find_mount_point(directory))


def _check_pin(pin: _Pin) -> None:
    inode = None
    with suppress(OSError):
        inode = (status := pin.directory.stat()).st_dev, status.st_ino
    if inode is None or inode != pin.inode:
        if (actual := find_mount_point(pin.directory)) != pin.mount_point:
            reason = f"its mount point has changed from {pin.mount_point} to {actual}"
            raise OSError(errno.ENODEV, reason, str(pin.directory))
        pin.inode = inode


def check_pinned_mount_point(path: Path) -> None:
    """Raise `OSError` if `path` is or lies in a pinned directory that now has another mount point."""
    parts = path.parts
    for length in range(len(parts), 0, -1):
        if pin := _PINS.get(parts[:length]):
            _check_pin(pin)
