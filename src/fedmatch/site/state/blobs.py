"""The mirrored store: files that have a copy in each of several directories, and one rule to verify and repair them.

A write returns once every copy is durable. The content of a file is the merge of its intact copies. A copy is damaged
if it is missing, unreadable, corrupt or different from that merge. See journal/mirrored-store.md.
"""

import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial, reduce
from pathlib import Path
from typing import Any, Generic, TypeVar

from fedmatch.site.state.content import encode_content, read_content, write_copies
from fedmatch.site.state.kinds import Directories, StoredKind
from fedmatch.storage.files import copy_file, create_directory, delete_link, delete_path, lock_file

HEX_NAME_PATTERN = "[0-9a-f]*"
_LOGGER = logging.getLogger(__name__)
_Content = TypeVar("_Content")


@dataclass(frozen=True)
class FileStatus(Generic[_Content]):
    name: str
    content: _Content | None
    """None if no copy is intact."""
    damaged_paths: tuple[Path, ...]
    """Empty if every copy is intact, or if none exists."""

    @property
    def is_lost(self) -> bool:
        return self.content is None and bool(self.damaged_paths)


def _select_last_copy(_: _Content, last: _Content) -> _Content:
    """The last copy is written last, so its content belongs to a completed write."""
    return last


@dataclass(frozen=True)
class MirroredStore(Generic[_Content]):
    """A `name` is a path relative to each of `roots`. Any thread or process may call any method at any time.

    Only two writes of different content under one name need a lock of the caller.
    """

    kind: str
    """What the files hold, as a plural noun for messages."""
    roots: Sequence[Path]
    lock_path: Path
    read_copy: Callable[[Path], _Content | None]
    """Returns None for a corrupt copy, and returns None or raises `FileNotFoundError` for a missing one."""
    encode_copy: Callable[[Any], tuple[bytes, ...]] = encode_content
    pattern: str = HEX_NAME_PATTERN
    """The glob pattern of all names. It must not match temporary files, which start with a dot."""
    merge_copies: Callable[[_Content, _Content], _Content] = _select_last_copy
    restore_copy: Callable[[Path, Path], None] = copy_file
    """Replaces its second argument by the intact copy in its first, atomically and durably."""

    def get_paths(self, name: str) -> list[Path]:
        return [root / name for root in self.roots]

    def has_file(self, name: str) -> bool:
        return any(path.exists() for path in self.get_paths(name))

    def _list_root_names(self, pattern: str) -> list[set[str]]:
        return [{"/".join(path.parts[len(root.parts) :]) for path in root.glob(pattern)} for root in self.roots]

    def list_names(self, pattern: str | None = None) -> list[str]:
        return sorted(set.union(*self._list_root_names(pattern or self.pattern)))

    def list_incomplete_names(self) -> list[str]:
        """Return the names that some root has and another one lacks. This opens no file."""
        names = self._list_root_names(self.pattern)
        return sorted(set.union(*names) - set.intersection(*names))

    def exclude_repairs(self) -> AbstractContextManager[None]:
        """Keep a repair from taking a write or a deletion in progress for damage."""
        return lock_file(self.lock_path, is_shared=True)

    def write_file(self, name: str, content: _Content) -> None:
        with self.exclude_repairs():
            write_copies(self.get_paths(name), self.encode_copy(content))

    def delete_file(self, name: str) -> None:
        """Durably delete every copy of the file or directory `name`."""
        if self.has_file(name):
            with self.exclude_repairs():
                for path in self.get_paths(name):
                    delete_path(path)

    def read_file(self, name: str) -> _Content | None:
        return self.verify_file(name).content

    def verify_file(self, name: str) -> FileStatus[_Content]:
        """Read every copy. A read error is raised if no copy is intact, so that it never counts as a loss."""
        copies: dict[Path, _Content | None] = dict.fromkeys(self.get_paths(name))
        errors = []
        for path in copies:
            try:
                copies[path] = self.read_copy(path)
            except FileNotFoundError:
                continue
            except OSError as error:
                errors.append(error)
        if intact_copies := [copy for copy in copies.values() if copy is not None]:
            content = reduce(self.merge_copies, intact_copies)
            return FileStatus(name, content, tuple(path for path, copy in copies.items() if copy != content))
        if errors:
            raise errors[0]
        return FileStatus(name, None, tuple(copies) if self.has_file(name) else ())

    def find_intact_path(self, status: FileStatus[_Content]) -> Path | None:
        return next((path for path in self.get_paths(status.name) if path not in status.damaged_paths), None)

    def repair_file(self, name: str) -> FileStatus[_Content]:
        """Replace each damaged copy unless the file is lost, and return the status before the repair."""
        if not (status := self.verify_file(name)).damaged_paths:
            return status
        with lock_file(self.lock_path):
            status = self.verify_file(name)
            source = self.find_intact_path(status)
            for path in () if status.is_lost else status.damaged_paths:
                _LOGGER.log(logging.WARNING if path.exists() else logging.INFO, "restoring %s from another copy", path)
                create_directory(path.parent)
                delete_link(path)
                if source is None:
                    write_copies([path], self.encode_copy(status.content))
                else:
                    self.restore_copy(source, path)
        return status


def create_store(
    layout: Directories, kind: StoredKind, read_copy: Callable[[Path], _Content | None], **options: Any
) -> MirroredStore[_Content]:
    """`options` are further fields of `MirroredStore`."""
    roots, lock_path = kind.get_roots(layout), kind.get_lock_path(layout)
    return MirroredStore(kind.description or kind.name, roots, lock_path, read_copy, pattern=kind.pattern, **options)


def create_content_store(
    layout: Directories,
    kind: StoredKind,
    content_type: type[_Content],
    merge_copies: Callable[[_Content, _Content], _Content] = _select_last_copy,
) -> MirroredStore[_Content]:
    """Return a store of checksummed structs."""
    return create_store(layout, kind, partial(read_content, content_type=content_type), merge_copies=merge_copies)
