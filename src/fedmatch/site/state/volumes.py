"""Every directory that may hold a site's data, with its mount point.

A volume that is not mounted looks like an empty disk. A mount hides the files below it from erasures, and so does a new
setting of `mirror_directory` or `data_directory`.
"""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.errors import UnavailableError
from fedmatch.site.state import kinds
from fedmatch.site.state.content import read_content, write_content
from fedmatch.storage.files import is_any_of
from fedmatch.storage.mount_points import find_mount_point, pin_mount_point

_MOUNT_POINTS_FILE = "mount-points"
"""A file in the node directory. It describes this machine, so a backup omits it."""
_DEFAULT_DIRECTORY_NAMES = ("data", "mirror")
"""Releases up to 0.5.0 recorded no former directory, so only these can be found."""
_OWN_FILE_PATTERNS = (f"{kinds.SECRETS.name}/{kinds.SECRETS.pattern}", f"{kinds.CELLS.name}/*/*.values")
"""These tell such a directory from a steward's own with the same name."""


class _Volumes(msgspec.Struct, frozen=True):
    mount_points: dict[bytes, bytes]
    """The mount points by the resolved path of each data or mirror directory, also of former ones that hold files.

    "/" stands for the volume of the node directory.
    """


def _read_mount_points(node_directory: Path) -> dict[Path, Path]:
    volumes = read_content(node_directory / _MOUNT_POINTS_FILE, _Volumes) or _Volumes({})
    return {Path(os.fsdecode(key)): Path(os.fsdecode(value)) for key, value in volumes.mount_points.items()}


def _find_own_mount_point(node_directory: Path, directory: Path) -> Path:
    """Return "/" if the node directory lies below the same mount point, so that the record moves with the files."""
    mount_point = find_mount_point(directory)
    return Path("/") if node_directory.resolve().is_relative_to(mount_point) else mount_point


def _is_mounted(directory: Path, mount_point: Path) -> bool:
    with suppress(OSError), os.scandir(directory):  # This triggers an automounter.
        pass
    return os.path.ismount(mount_point)


def _may_hold_erasable_files(directory: Path) -> bool:
    """Return False only if `directory` is known to have no file that a removal or a withdrawal would delete."""
    for kind in (kind for kind in kinds.KINDS if kind.erasure != "never" and kind.format_version):
        errors: list[OSError] = []
        if any(names for _, _, names in os.walk(directory / kind.name, onerror=errors.append, followlinks=True)):
            return True
        if not all(isinstance(error, FileNotFoundError | NotADirectoryError) for error in errors):
            return True
    return False


def _describe_former_directory(layout: kinds.Directories, directory: Path, mount_point: Path) -> str | None:
    """Return why the site must not forget `directory`. A copy's record also has those inside its original."""
    owner = next((parent for parent in directory.parents if os.path.lexists(parent / _MOUNT_POINTS_FILE)), None)
    if owner not in (None, layout.directory.resolve()):
        return None
    if not _is_mounted(directory, mount_point):
        return f"{directory}, whose volume is not mounted at {mount_point}"
    if is_any_of(directory, (layout.data_directory, layout.mirror_directory)):  # It has been moved, and linked.
        return None
    return f"{directory}, which still holds its files" if _may_hold_erasable_files(directory) else None


def list_external_directories(node_directory: Path) -> dict[Path, Path]:
    """Return the mount point of each recorded directory outside `node_directory`."""
    root = node_directory.resolve()
    return {path: value for path, value in _read_mount_points(node_directory).items() if not path.is_relative_to(root)}


def record_mount_points(layout: kinds.Directories, former_directories: Mapping[Path, Path] = {}) -> list[str]:
    """Add the site's directories to the record. Return the description of each other one that has to stay in it.

    `former_directories` has further ones, with their mount points.
    """
    recorded = _read_mount_points(layout.directory)
    current = layout.data_directory.resolve(), layout.mirror_directory.resolve()
    defaults = [(layout.directory / name).resolve() for name in _DEFAULT_DIRECTORY_NAMES]
    defaults = [path for path in defaults if any(any(path.glob(pattern)) for pattern in _OWN_FILE_PATTERNS)]
    mount_points = {path: _find_own_mount_point(layout.directory, path) for path in (*defaults, *current)}
    mount_points = {**former_directories, **mount_points, **recorded}
    descriptions = []
    for path in sorted(mount_points.keys() - current):
        if description := _describe_former_directory(layout, path, mount_points[path]):
            descriptions.append(description)
        else:
            del mount_points[path]
    if mount_points != recorded:
        volumes = _Volumes({bytes(key): bytes(value) for key, value in mount_points.items()})
        with suppress(OSError):  # A full disk must not keep the site from starting.
            write_content(layout.directory / _MOUNT_POINTS_FILE, volumes)
    return descriptions


def check_former_directories(layout: kinds.Directories, former_directories: Mapping[Path, Path] = {}) -> None:
    """Call `record_mount_points`, and raise `UnavailableError` if a directory that erasures miss may hold data."""
    if descriptions := record_mount_points(layout, former_directories):
        raise UnavailableError(
            f"the site has also used {'; and '.join(descriptions)}. No removal or withdrawal reaches a directory that "
            "node.toml does not name: set mirror_directory or data_directory back, or move or delete the files. If the "
            f"disk is gone or the files are another copy's, delete {layout.directory / _MOUNT_POINTS_FILE}"
        )


def open_volume(node_directory: Path, directory: Path) -> None:
    """Pin the mount point of `directory`. Raise `UnavailableError` if files could be hidden below a mount point."""
    path = node_directory / _MOUNT_POINTS_FILE
    if expected := _read_mount_points(node_directory).get(directory.resolve()):
        if not _is_mounted(directory, expected):
            raise UnavailableError(
                f"the volume of {directory} is not mounted at {expected}. Mount it or a new one; to use the directory "
                f"without that volume, as on a new machine, erase the volume and delete {path}"
            )
        if expected in (actual := _find_own_mount_point(node_directory, directory)).parents:
            raise UnavailableError(
                f"a volume has been mounted at {actual} since the site used {directory}, and hides the earlier files "
                f"from removals and withdrawals. Unmount it, move those files to the volume and mount it again; then "
                f"delete {path}"
            )
    pin_mount_point(directory)
