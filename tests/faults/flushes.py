"""Tracks which results, releases and entries of its log a site's process has flushed."""

import os
import threading
from collections import defaultdict
from pathlib import Path

from fedmatch.site.state.log_segments import iterate_frames

_DIRECTORY_NAMES = frozenset({"results", "releases"})


def _is_tracked(path):
    return not _DIRECTORY_NAMES.isdisjoint(path.parts[-3:-1])


class FlushTracker:
    """A file is durable once its content, and then its entry in its directory, have been flushed."""

    def __init__(self):
        self._lock = threading.Lock()
        self._written_paths, self._flushed_paths, self._durable_paths = set(), defaultdict(set), set()

    def handle_audit_event(self, event, arguments):
        is_open = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR) and not isinstance(arguments[0], int)
        if is_open or event == "os.rename":
            source, target = (Path(os.fsdecode(arguments[index])) for index in (0, 0 if is_open else 1))
            if _is_tracked(target) and not target.name.startswith("."):
                self._note_write(source.resolve(), target.resolve())

    def _note_write(self, source, target):
        with self._lock:
            self._written_paths.add(target)
            if source in self._flushed_paths[source.parent]:
                self._flushed_paths[source.parent].remove(source)
                self._flushed_paths[target.parent].add(target)

    def note_flush(self, path):
        """`path` is the target of a link in /proc/self/fd. A removal of the run may just have deleted it."""
        path = path.with_name(path.name.removesuffix(" (deleted)"))
        with self._lock:
            self._durable_paths |= self._flushed_paths.get(path, set())
            if _is_tracked(path):
                self._flushed_paths[path.parent].add(path)

    def list_unflushed_copies(self, name):
        """Return the copies of the file `name`, such as results/RUN, that this process wrote and never made durable."""
        with self._lock:
            return sorted(str(path) for path in self._written_paths - self._durable_paths if path.match(name))


class LogTracker:
    """An entry is durable once a flush has followed its write, and the directory entry of its segment is flushed too.

    `describe_entry` returns the key under which an entry is counted.
    """

    def __init__(self, describe_entry):
        self._describe_entry, self._lock = describe_entry, threading.Lock()
        self._unflushed_writes, self._flushed_paths, self._linked_paths = defaultdict(list), defaultdict(set), set()

    def write_at_offset(self, write, descriptor, data, offset):
        byte_count = write(descriptor, data, offset)
        if (path := Path(f"/proc/self/fd/{descriptor}").readlink()).suffix == ".wal":
            with self._lock:
                self._unflushed_writes[path].append((descriptor, data[:byte_count]))
        return byte_count

    def flush_file(self, flush, descriptor, path):
        """Call `flush`. A write counts only for its own descriptor, which alone is sure to report its failure."""
        segment_paths = set(path.glob("*.wal")) if path.name == "log" else set()
        with self._lock:
            writes = self._unflushed_writes.pop(path, [])
            if other_writes := [write for write in writes if write[0] != descriptor]:
                self._unflushed_writes[path] = other_writes
        flush(descriptor)
        frames = (frame for key, data in writes if key == descriptor for frame in iterate_frames(path.stem, data))
        keys = [self._describe_entry(entry) for frame in frames if (entry := frame.decode_entry())]
        with self._lock:
            self._linked_paths |= segment_paths
            for key in keys:
                self._flushed_paths[key].add(path)

    def count_durable_copies(self, key):
        with self._lock:
            return len({path.parent for path in self._flushed_paths[key] & self._linked_paths})

    def forget_entry(self, key):
        with self._lock:
            del self._flushed_paths[key]
