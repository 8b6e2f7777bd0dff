"""Verifies and repairs a serving site's mirrored files in the background, at a rate that ignores their number."""

import logging
import math
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from fedmatch.errors import FedmatchError
from fedmatch.site.state.blobs import MirroredStore

_LOGGER = logging.getLogger(__name__)
_MIN_SCAN_DELAY_SECONDS = 2.0
_FILE_DELAY_SECONDS = 0.02
_DELAY_PER_CPU_SECOND = 100.0
"""Limits the verification to 1% of one core, and likewise the scans of the timestamps."""
_FULL_PASS_INTERVAL_SECONDS = 24 * 3600.0
"""A full pass finds damage that changes no timestamp."""
_TIMESTAMP_RESOLUTION_SECONDS = 1.0


class _File(NamedTuple):
    store_index: int
    name: str


class _Change(NamedTuple):
    """The greater one is the more urgent."""

    is_partial: bool
    """Whether a copy is missing or has changed without the others. A write changes all copies at once."""
    time: float


def _read_change(store: MirroredStore[Any], name: str) -> _Change:
    try:
        times = [path.stat().st_ctime for path in store.get_paths(name)]
    except OSError:
        return _Change(True, math.inf)
    return _Change(max(times) - min(times) > _TIMESTAMP_RESOLUTION_SECONDS, max(times))


def _read_root_ids(store: MirroredStore[Any]) -> dict[Path, tuple[int, int]]:
    """Return the device and inode of each root that exists. A mount changes them, but no file's timestamp."""
    root_ids = {}
    for root in store.roots:
        with suppress(OSError):
            root_ids[root] = (status := root.stat()).st_dev, status.st_ino
    return root_ids


class Scrubber:
    def __init__(
        self, stores: Sequence[MirroredStore[Any]], on_loss: Callable[[str, str], None] = lambda *_: None
    ) -> None:
        """`on_loss` gets the store's `kind` and the name of each file that has no intact copy."""
        self._stores, self._on_loss = stores, on_loss
        self._root_ids: list[dict[Path, tuple[int, int]]] = [{} for _ in stores]
        """For each store, what its roots were when they last existed."""
        self._failed_files: set[_File] = set()
        """The files whose last repair raised an error."""
        self._changed_files = OrderedDict[_File, None]()
        self._full_pass_files: list[_File] = []
        """The next one is last."""
        self._scan_time, self._full_pass_time = math.inf, -math.inf

    def restore_missing_copies(self) -> None:
        """Call it before the site connects, so that a connected site survives the loss of its other disk."""
        for index, store in enumerate(self._stores):
            for name in store.list_incomplete_names():
                self._repair_file(_File(index, name))

    def start_thread(self) -> None:
        threading.Thread(target=self._scrub_continuously, daemon=True).start()

    def _scrub_continuously(self) -> None:
        time.sleep(_MIN_SCAN_DELAY_SECONDS)
        while True:
            delay_seconds = max(_run_task(self.scan_files), _MIN_SCAN_DELAY_SECONDS)
            next_scan_time = time.monotonic() + delay_seconds
            while (self._changed_files or self._full_pass_files) and time.monotonic() < next_scan_time:
                time.sleep(_run_task(self.verify_next_files))
            time.sleep(max(next_scan_time - time.monotonic(), 0))

    def scan_files(self) -> None:
        """Queue the changed files, those of a store with a replaced root, and all at the start and once a day."""
        root_ids = [known | _read_root_ids(store) for known, store in zip(self._root_ids, self._stores, strict=True)]
        is_replaced = [not old.items() <= new.items() for old, new in zip(self._root_ids, root_ids, strict=True)]
        since_time, start_time = self._scan_time - _TIMESTAMP_RESOLUTION_SECONDS, time.time()
        is_full = not self._full_pass_files and start_time > self._full_pass_time + _FULL_PASS_INTERVAL_SECONDS
        changes = sorted(
            (change, _File(index, name))
            for index, store in enumerate(self._stores)
            for name in store.list_names()
            if (change := _read_change(store, name)).time >= since_time or is_full or is_replaced[index]
        )
        self._changed_files.update(dict.fromkeys(self._failed_files))
        for change, file in changes:
            if (change.time >= since_time or is_replaced[file.store_index]) and file not in self._failed_files:
                self._changed_files[file] = None
                if change.is_partial:
                    self._changed_files.move_to_end(file, last=False)
        if is_full:
            self._full_pass_files, self._full_pass_time = [file for _, file in changes], start_time
        self._scan_time, self._root_ids = start_time, root_ids

    def verify_next_files(self) -> bool:
        """Verify one file of each queue, so that neither starves the other. Return whether a copy has been replaced."""
        files = [self._changed_files.popitem(last=False)[0]] if self._changed_files else []
        files += [self._full_pass_files.pop()] if self._full_pass_files else []
        return sum(map(self._repair_file, files)) > 0

    def _repair_file(self, file: _File) -> bool:
        """Return whether a copy has been replaced."""
        store, name = self._stores[file.store_index], file.name
        try:
            status = store.repair_file(name)
        except (FedmatchError, OSError) as error:
            if file not in self._failed_files:
                _LOGGER.error("cannot repair the file %s of the %s: %s", name, store.kind, error)
            self._failed_files.add(file)
            return False
        self._failed_files.discard(file)
        if status.is_lost:
            _LOGGER.error("no copy of the file %s of the %s is intact", name, store.kind)
            self._on_loss(store.kind, name)
        return bool(status.damaged_paths) and not status.is_lost


def _run_task(task: Callable[[], bool | None]) -> float:
    """Return the delay that the CPU time of `task` requires. There is none if it returns True, which means a repair."""
    start_cpu_seconds = time.thread_time()
    try:
        if task():
            return 0.0
    except (FedmatchError, OSError) as error:
        _LOGGER.error("cannot list the mirrored files: %s", error)
    except Exception:
        _LOGGER.exception("cannot verify the mirrored files")
    return _FILE_DELAY_SECONDS + _DELAY_PER_CPU_SECOND * (time.thread_time() - start_cpu_seconds)
