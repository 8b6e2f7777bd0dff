"""Tells a volume that is not mounted from an empty disk. A mount hides the files below it from every erasure."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.storage.mount_points import find_mount_point, pin_mount_point

_FILE_NAME = "mount-points"
"""In the node directory. It describes this machine, so a backup omits it."""


class _Volumes(msgspec.Struct, frozen=True):
    mount_points: dict[bytes, bytes]
    """By the resolved path of the data or mirror directory. "/" stands for the volume of the node directory."""


def _find_own_mount_point(node_directory: Path, directory: Path) -> Path:
    """Return "/" if the node directory lies below the same mount point, so that the record moves with the files."""
    mount_point = find_mount_point(directory)
    return Path("/") if node_directory.resolve().is_relative_to(mount_point) else mount_point


def record_mount_points(node_directory: Path, directories: Iterable[Path]) -> None:
    mount_points = {bytes(item.resolve()): bytes(_find_own_mount_point(node_directory, item)) for item in directories}
    path, volumes = node_directory / _FILE_NAME, _Volumes(mount_points)
    with suppress(OSError):  # A full disk must not keep the site from starting.
        if read_content(path, _Volumes) != volumes:
            write_content(path, volumes)


def open_volume(node_directory: Path, directory: Path) -> None:
    """Pin the mount point of `directory`. Raise `UnavailableError` if files could be hidden below a mount point."""
    path = node_directory / _FILE_NAME
    volumes = read_content(path, _Volumes)
    if recorded := volumes.mount_points.get(bytes(directory.resolve())) if volumes else None:
        expected = Path(os.fsdecode(recorded))
        # The listing comes first, because it triggers an automounter.
        if not any(directory.glob("*")) and not os.path.ismount(expected):
            raise UnavailableError(
                f"the volume of {directory} is not mounted at {expected}. Mount it or a new one; to use the directory "
                f"without a volume, delete {path}"
            )
        if expected in (actual := _find_own_mount_point(node_directory, directory)).parents:
            raise UnavailableError(
                f"a volume has been mounted at {actual} since the site used {directory}, and hides the earlier files "
                f"from removals and withdrawals. Unmount it, move those files to the volume and mount it again; then "
                f"delete {path}"
            )
    pin_mount_point(directory)
