"""Whether a site's directories are its own and current.

A copy or a restored backup may lack later erasures. Two sites that share a directory would replace each other's half of
a result.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.site.state.kinds import Directories
from fedmatch.site.state.volumes import check_former_directories
from fedmatch.storage.continuity import (
    delete_ctime_marker,
    has_ctime_marker,
    has_valid_ctime_marker,
    is_copy,
    read_ctime_marker_id,
    write_ctime_marker,
)
from fedmatch.storage.files import create_directory, write_file

_NODE_MARKER_DIRECTORY = ".continuity"
"""This directory holds the ctime marker that stands for the node directory, whose own is the steward's confirmation."""
_TOMBSTONE_MARKER_DIRECTORY = f"{_NODE_MARKER_DIRECTORY}/tombstones"
_ID_MARKER_DIRECTORY = f"{_NODE_MARKER_DIRECTORY}/id"
_USER_FILE = ".directory-id"
"""In an external mirror or data directory: the id of the node directory that has served with it last, and its inode."""
_DATA_PREFIX, _MIRROR_PREFIX = ".data-of-", ".mirror-of-"
"""A marker is empty and has the site's name in its own, so it has no content that could become corrupt."""
_DESCRIPTIONS = {_DATA_PREFIX: "data directory", _MIRROR_PREFIX: "mirror"}


def _holds_for_any(predicate: Callable[[Path], bool], *directories: Path) -> bool:
    for directory in directories:
        with suppress(OSError):  # An unreadable mirror must prevent neither a start nor an export.
            if predicate(directory):
                return True
    return False


def is_restored(layout: Directories) -> bool:
    """Return whether the site was restored or copied, and has neither caught up nor been confirmed by its steward.

    `fedmatch restore` leaves an invalid ctime marker in the node directory, and `site confirm-withdrawals` a valid one.
    """
    is_data_current = _holds_for_any(has_valid_ctime_marker, layout.data_directory)
    has_only_copy = _holds_for_any(is_copy, layout.mirror_directory) and not is_data_current
    is_from_backup = (has_ctime_marker(layout.directory) or has_only_copy) and not has_valid_ctime_marker(
        layout.directory
    )
    try:
        return is_from_backup or is_copy(layout.data_directory)
    except OSError:
        if _holds_for_any(has_valid_ctime_marker, layout.mirror_directory):
            return False
        raise


def has_regained_tombstones(layout: Directories) -> bool:
    """Return whether this restored directory, and not its original, has served and applied its servers' keys."""
    return _holds_for_any(has_valid_ctime_marker, layout.directory / _TOMBSTONE_MARKER_DIRECTORY)


def mark_tombstones_regained(layout: Directories) -> None:
    if is_restored(layout) and not has_regained_tombstones(layout):
        create_directory(directory := layout.directory / _TOMBSTONE_MARKER_DIRECTORY)
        write_ctime_marker(directory)


def read_directory_id(layout: Directories) -> bytes | None:
    """Return what tells this node directory from its original and its copies, or None if it has never served."""
    directory = layout.directory / _ID_MARKER_DIRECTORY
    with suppress(OSError):
        return read_ctime_marker_id(directory) if has_valid_ctime_marker(directory) else None
    return None


def ensure_directory_id(layout: Directories) -> None:
    if read_directory_id(layout) is None:
        create_directory(directory := layout.directory / _ID_MARKER_DIRECTORY)
        write_ctime_marker(directory)


def list_shared_directories(layout: Directories) -> list[Path]:
    """Return the mirror and the data directory, each if it is outside this node directory or has been outside any."""
    return [
        directory
        for directory in (layout.mirror_directory, layout.data_directory)
        if not directory.resolve().is_relative_to(layout.directory.resolve()) or _read_user(directory)
    ]


def _read_id_with_inode(layout: Directories) -> bytes:
    """It is the inode of the marker's directory, which a copy with hard links does not share."""
    directory = layout.directory / _ID_MARKER_DIRECTORY
    return b"%b %d" % (read_ctime_marker_id(directory), directory.stat().st_ino)


def _read_user(directory: Path) -> bytes:
    with suppress(OSError):
        return (directory / _USER_FILE).read_bytes()
    return b""


def record_directory_user(layout: Directories) -> None:
    for directory in list_shared_directories(layout):
        with suppress(OSError):  # One full disk must not leave the other without the id.
            # A file in an empty mount point would hide that its volume is missing.
            if (content := _read_id_with_inode(layout)) != _read_user(directory) and any(directory.iterdir()):
                write_file(directory / _USER_FILE, content)


def read_user_id(directory: Path) -> bytes | None:
    """Return the id of the node directory that has served with the shared `directory` last, or None if unknown."""
    return _read_user(directory).partition(b" ")[0] or None


def recover_directory_id(layout: Directories) -> bytes | None:
    """Return the id if a shared directory has its inode. Unlike a copy, a `chown -R` keeps that, but not the ctime."""
    with suppress(OSError):
        if (content := _read_id_with_inode(layout)) in map(_read_user, list_shared_directories(layout)):
            return content.partition(b" ")[0]
    return None


def may_lack_tombstones(layout: Directories) -> bool:
    """Return whether the site has a restored or copied directory, and none that it has used without interruption."""
    directories = layout.directory / _NODE_MARKER_DIRECTORY, layout.data_directory, layout.mirror_directory
    has_copy = is_restored(layout) or _holds_for_any(is_copy, *directories)
    return has_copy and not _holds_for_any(has_valid_ctime_marker, *directories)


def end_restored_state(layout: Directories) -> None:
    """Mark the directories, which also makes later copies of them recognisable."""
    if not has_valid_ctime_marker(layout.data_directory):
        write_ctime_marker(layout.data_directory)
    with suppress(OSError):  # A directory without a marker merely proves nothing.
        create_directory(layout.directory / _NODE_MARKER_DIRECTORY)
        for directory in (layout.directory / _NODE_MARKER_DIRECTORY, layout.mirror_directory):
            if not has_valid_ctime_marker(directory):
                write_ctime_marker(directory)
    for directory in filter(has_ctime_marker, (layout.directory, layout.directory / _TOMBSTONE_MARKER_DIRECTORY)):
        delete_ctime_marker(directory)


def check_mirror_owner(layout: Directories, site: str) -> None:
    """Raise `InputError` if the mirror or the data directory belongs to another site."""
    for directory in (layout.data_directory, layout.mirror_directory):
        for prefix, description in _DESCRIPTIONS.items():
            for path in directory.glob(f"{prefix}*"):
                if (owner := path.name.removeprefix(prefix)) != site:
                    raise InputError(
                        f"{directory} is the {description} of site {owner}; give site {site} its own directory. "
                        f"If {owner} is this site's earlier name, delete {path}"
                    )


def claim_mirror(layout: Directories, site: str) -> None:
    """Mark the mirror and the data directory as those of `site`."""
    check_mirror_owner(layout, site)
    for path in (layout.data_directory / f"{_DATA_PREFIX}{site}", layout.mirror_directory / f"{_MIRROR_PREFIX}{site}"):
        with suppress(OSError):  # A full or read-only disk must not keep its site from starting.
            if not path.exists():
                create_directory(path.parent)
                write_file(path)
    check_mirror_owner(layout, site)  # Another site may have claimed it at the same time.
    check_former_directories(layout)


def is_directory_of(directory: Path, site: str) -> bool:
    """Return whether `site` has claimed `directory` as its mirror or its data directory."""
    return any(os.path.lexists(directory / f"{prefix}{site}") for prefix in _DESCRIPTIONS)
