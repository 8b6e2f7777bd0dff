"""Tracks which results and releases a site's process has written without flushing them."""

import os
import threading
from collections import defaultdict
from pathlib import Path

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
