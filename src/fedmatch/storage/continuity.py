"""Tells a directory that a node has been using from an empty one, a copy or a restored backup.

A ctime marker is a file with a random id, and one with that file's status change time. No program can set that time, so
the marker of a copy is invalid.
"""

import uuid
from pathlib import Path

from fedmatch.storage.files import sync_path, write_file

_ID_NAME, _CTIME_NAME = ".anchor", ".caught-up"


def _read_ctime(directory: Path) -> bytes:
    return f"1 {(directory / _ID_NAME).stat().st_ctime_ns}\n".encode()


def has_ctime_marker(directory: Path) -> bool:
    """Return whether `directory`, or the one that it is a copy of, has ever had a marker."""
    return (directory / _ID_NAME).exists()


def read_ctime_marker_inode(directory: Path) -> int:
    return (directory / _ID_NAME).stat().st_ino


def read_ctime_marker_id(directory: Path) -> bytes:
    """Return the random content of the marker."""
    return (directory / _ID_NAME).read_bytes()


def has_valid_ctime_marker(directory: Path) -> bool:
    try:
        return (directory / _CTIME_NAME).read_bytes() == _read_ctime(directory)
    except FileNotFoundError:
        return False


def is_copy(directory: Path) -> bool:
    """Return whether `directory` has the marker of another one."""
    return (directory / _CTIME_NAME).exists() and not has_valid_ctime_marker(directory)


def invalidate_ctime_marker(directory: Path) -> None:
    (directory / _CTIME_NAME).unlink(missing_ok=True)
    write_file(directory / _ID_NAME, uuid.uuid4().hex.encode())


def delete_ctime_marker(directory: Path) -> None:
    for name in (_CTIME_NAME, _ID_NAME):
        (directory / name).unlink(missing_ok=True)
    sync_path(directory)


def write_ctime_marker(directory: Path) -> None:
    invalidate_ctime_marker(directory)
    write_file(directory / _CTIME_NAME, _read_ctime(directory))
