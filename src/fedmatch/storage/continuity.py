"""Tells a directory that a node has been using from an empty one, a copy or a restored backup.

A stamp file holds the status change time of an anchor file. No program can set that time, so a copy does not match.
"""

import uuid
from pathlib import Path

from fedmatch.storage.files import sync_path, write_file

_ANCHOR_NAME, _STAMP_NAME = ".anchor", ".caught-up"


def _compute_stamp(directory: Path) -> bytes:
    return f"1 {(directory / _ANCHOR_NAME).stat().st_ctime_ns}\n".encode()


def has_anchor(directory: Path) -> bool:
    """Return whether `directory`, or the one that it is a copy of, was ever stamped or invalidated."""
    return (directory / _ANCHOR_NAME).exists()


def read_anchor_inode(directory: Path) -> int:
    return (directory / _ANCHOR_NAME).stat().st_ino


def count_anchor_links(directory: Path) -> int:
    return (directory / _ANCHOR_NAME).stat().st_nlink


def read_anchor_id(directory: Path) -> bytes:
    """Return the random content that each stamping gives the anchor."""
    return (directory / _ANCHOR_NAME).read_bytes()


def has_valid_stamp(directory: Path) -> bool:
    try:
        return (directory / _STAMP_NAME).read_bytes() == _compute_stamp(directory)
    except FileNotFoundError:
        return False


def is_copy(directory: Path) -> bool:
    """Return whether `directory` has the stamp of another one."""
    return (directory / _STAMP_NAME).exists() and not has_valid_stamp(directory)


def invalidate_stamp(directory: Path) -> None:
    (directory / _STAMP_NAME).unlink(missing_ok=True)
    write_file(directory / _ANCHOR_NAME, uuid.uuid4().hex.encode())


def delete_anchor(directory: Path) -> None:
    for name in (_STAMP_NAME, _ANCHOR_NAME):
        (directory / name).unlink(missing_ok=True)
    sync_path(directory)


def write_stamp(directory: Path) -> None:
    invalidate_stamp(directory)
    write_file(directory / _STAMP_NAME, _compute_stamp(directory))
