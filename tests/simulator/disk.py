"""An in-memory file system for the production code of `fedmatch.storage.files` and a site's state.

It promises only what POSIX does: a power loss may drop a file's content unless the file was synced, and a directory
entry unless the directory was synced. Of what was written at an offset, it may keep any of the sectors.
"""

import errno
import os
from contextlib import contextmanager, nullcontext
from fnmatch import fnmatchcase
from types import SimpleNamespace

_SECTOR_BYTES = 64


class Inode:
    """A file, whose content is bytes, or a directory, whose content maps names to inodes."""

    __slots__ = ("content", "is_written_in_place", "synced_content")

    def __init__(self, content):
        self.content, self.is_written_in_place = content, False
        self.sync_content()

    @property
    def is_directory(self):
        return type(self.content) is dict

    def sync_content(self):
        self.synced_content = dict(self.content) if self.is_directory else self.content

    def copy_tree(self):
        if self.is_directory:
            return Inode({name: inode.copy_tree() for name, inode in self.content.items()})
        return Inode(self.content)

    def lose_power(self, is_written_back):
        """Drop the unsynced changes of each inode for which `is_written_back()` returns False."""
        if self.content != self.synced_content and not is_written_back():
            self.content = self._tear_content(is_written_back) if self.is_written_in_place else self.synced_content
        self.sync_content()
        if self.is_directory:
            for inode in self.content.values():
                inode.lose_power(is_written_back)

    def _tear_content(self, is_written_back):
        content = self.synced_content
        for offset in range(0, len(self.content), _SECTOR_BYTES):
            sector = self.content[offset : offset + _SECTOR_BYTES]
            if sector != content[offset : offset + _SECTOR_BYTES] and is_written_back():
                content = _write_bytes(content, sector, offset)
        return content

    def list_synced_files(self, *names):
        """Return the content that a power loss leaves of each file in the subdirectory `names`."""
        inode = self
        for name in names:
            if (inode := inode.synced_content.get(name)) is None:
                return []
        return [file.synced_content for file in inode.synced_content.values()]

    def list_files(self, path):
        """Yield the path and inode of each file in this tree."""
        if self.is_directory:
            for name, inode in self.content.items():
                yield from inode.list_files(f"{path}/{name}")
        else:
            yield path, self


def _write_bytes(content, data, offset):
    return content[:offset].ljust(offset, b"\0") + data + content[offset + len(data) :]


class MemoryPath:
    """The part of `pathlib.Path` that the site's storage uses. `node.files` is the root directory."""

    __slots__ = ("node", "parts")

    def __init__(self, node, parts):
        self.node, self.parts = node, parts

    def __truediv__(self, name):
        return MemoryPath(self.node, (*self.parts, name))

    def __str__(self):
        return "/".join(".tmp" if name.endswith(".tmp") else name[:12] for name in self.parts)

    @property
    def name(self):
        return self.parts[-1]

    @property
    def parent(self):
        return MemoryPath(self.node, self.parts[:-1])

    def with_name(self, name):
        return MemoryPath(self.node, (*self.parts[:-1], name))

    def find_inode(self):
        inode = self.node.files
        for name in self.parts:
            if (inode := inode.content.get(name)) is None:
                break
        return inode

    def get_inode(self):
        if (inode := self.find_inode()) is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        return inode

    def exists(self):
        return self.find_inode() is not None

    def is_symlink(self):
        return False

    def is_dir(self):
        inode = self.find_inode()
        return inode is not None and inode.is_directory

    def glob(self, pattern):
        inode = self.find_inode()
        return [self / name for name in (inode.content if inode else ()) if fnmatchcase(name, pattern)]

    def rglob(self, pattern):
        subdirectories = [path for path in self.glob("*") if path.is_dir()]
        return self.glob(pattern) + [path for directory in subdirectories for path in directory.rglob(pattern)]

    def read_bytes(self):
        return self.get_inode().content

    def create_inode(self, content):
        self.node.reach_crash_point("before creating", self)
        if self.node.is_disk_full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return self.parent.get_inode().content.setdefault(self.name, Inode(content))

    def mkdir(self, mode, exist_ok):
        self.create_inode({})

    def touch(self):
        self.create_inode(b"")

    def replace(self, target):
        self.node.reach_crash_point("before the rename to", target)
        target.parent.get_inode().content[target.name] = self.get_inode()
        del self.parent.get_inode().content[self.name]

    def unlink(self, missing_ok=False):
        if self.exists():
            self.node.reach_crash_point("before deleting", self)
        if not missing_ok:
            self.get_inode()
        if directory := self.parent.find_inode():
            directory.content.pop(self.name, None)


class _Descriptor:
    def __init__(self, path, flags, mode=0):
        self.path, self.inode = path, path.create_inode(b"") if flags & os.O_CREAT else path.get_inode()

    def writelines(self, parts):
        self.inode.content += b"".join(parts)

    def write_at_offset(self, data, offset):
        """A full disk takes half of the bytes that extend the file."""
        self.path.node.reach_crash_point("before a write to", self.path)
        if self.path.node.is_disk_full and offset + len(data) > len(self.inode.content):
            data = data[: len(data) // 2]
        self.inode.content, self.inode.is_written_in_place = _write_bytes(self.inode.content, data, offset), True
        return len(data)

    def sync_inode(self):
        self.path.node.reach_crash_point("before the fsync of", self.path)
        self.inode.sync_content()
        self.path.node.reach_crash_point("after the fsync of", self.path)


@contextmanager
def lock_memory_file(path, *, is_shared=False):
    """A simulated site has one thread, so a lock only has to tell the site when another thread would wait."""
    path.node.has_exclusive_lock = not is_shared
    try:
        yield
    finally:
        path.node.has_exclusive_lock = False


MEMORY_OS = SimpleNamespace(
    **{name: getattr(os, name) for name in dir(os) if name.startswith("O_")},
    open=_Descriptor,
    fdopen=lambda descriptor, mode, closefd: nullcontext(descriptor),
    fsync=_Descriptor.sync_inode,
    fdatasync=_Descriptor.sync_inode,
    pwrite=_Descriptor.write_at_offset,
    fstat=lambda descriptor: SimpleNamespace(st_size=len(descriptor.inode.content)),
    strerror=os.strerror,
    close=lambda descriptor: None,
)
MEMORY_SHUTIL = SimpleNamespace(rmtree=lambda path: path.unlink(missing_ok=True))
