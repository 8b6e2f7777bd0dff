"""Tells a volume that is not mounted from an empty disk. A mount hides the files below it from every erasure."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.site.storage.content import read_content, write_content

_FILE_NAME = "mount-points"
"""In the node directory. It describes this machine, so a backup omits it."""


class _Volumes(msgspec.Struct, frozen=True):
    mount_points: dict[bytes, bytes]
    """By the resolved path of the data or mirror directory."""


def record_mount_points(node_directory: Path, directories: Iterable[Path]) -> None:
    mount_points = {}
    for directory in map(Path.resolve, directories):
        mount_point = next(filter(os.path.ismount, (directory, *directory.parents)))
        if not node_directory.resolve().is_relative_to(mount_point):
            mount_points[bytes(directory)] = bytes(mount_point)
    path, volumes = node_directory / _FILE_NAME, _Volumes(mount_points)
    with suppress(OSError):  # A full disk must not keep the site from starting.
        if not mount_points:
            path.unlink(missing_ok=True)
        elif read_content(path, _Volumes) != volumes:
            write_content(path, volumes)


def check_volume_is_mounted(node_directory: Path, directory: Path) -> None:
    """Raise `UnavailableError` if `directory` is missing or empty, and its recorded mount point has no volume."""
    volumes = read_content(node_directory / _FILE_NAME, _Volumes)
    mount_point = volumes.mount_points.get(bytes(directory.resolve())) if volumes else None
    # The listing comes first, because it triggers an automounter.
    if mount_point and not any(directory.glob("*")) and not os.path.ismount(mount_point):
        raise UnavailableError(
            f"the volume of {directory} is not mounted at {os.fsdecode(mount_point)}. Mount it or a new one; to use "
            f"the directory without a volume, delete {node_directory / _FILE_NAME}"
        )
