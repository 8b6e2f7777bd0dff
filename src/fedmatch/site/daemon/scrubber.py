"""Verifies and repairs a serving site's mirrored files in the background, at a rate that ignores their number."""

import logging
import threading
import time
from collections.abc import Sequence
from typing import Any

from fedmatch.errors import FedmatchError
from fedmatch.site.storage.mirror import MirroredStore

_LOGGER = logging.getLogger(__name__)
_PASS_DELAY_SECONDS = 2.0
_FILE_DELAY_SECONDS = 0.02
_DELAY_PER_CPU_SECOND = 100.0
"""Limits the verification to 1% of one core."""
_FULL_PASS_INTERVAL_SECONDS = 24 * 3600.0
"""A full pass finds damage that changes no timestamp."""
_TIMESTAMP_RESOLUTION_SECONDS = 1.0


def _is_changed(store: MirroredStore[Any], name: str, since_time: float) -> bool:
    try:
        return any(path.stat().st_ctime >= since_time for path in store.get_paths(name))
    except OSError:
        return True


class Scrubber:
    def __init__(self, stores: Sequence[MirroredStore[Any]]) -> None:
        self._stores = stores
        self._failed_files: set[tuple[str, str]] = set()
        """The kind and name of each file whose last repair raised an error."""

    def restore_missing_copies(self) -> None:
        """Call it before the site connects, so that a connected site survives the loss of its other disk."""
        for store in self._stores:
            for name in store.list_incomplete_names():
                self._repair_file(store, name)

    def start_thread(self) -> None:
        threading.Thread(target=self._scrub_continuously, daemon=True).start()

    def _scrub_continuously(self) -> None:
        since_time, full_pass_time = 0.0, time.time()
        while True:
            time.sleep(_PASS_DELAY_SECONDS)
            if (start_time := time.time()) > full_pass_time + _FULL_PASS_INTERVAL_SECONDS:
                since_time, full_pass_time = 0.0, start_time
            try:
                self.scrub_files(since_time)
                since_time = start_time - _TIMESTAMP_RESOLUTION_SECONDS
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot list the mirrored files: %s", error)
            except Exception:
                _LOGGER.exception("cannot verify the mirrored files")

    def scrub_files(self, since_time: float) -> None:
        """Verify each file of which a copy is missing or has changed after `since_time`. A repair adds no delay."""
        for store in self._stores:
            for name in store.list_names():
                start_cpu_seconds = time.thread_time()
                is_due = (store.kind, name) in self._failed_files or _is_changed(store, name, since_time)
                if not (is_due and self._repair_file(store, name)):
                    time.sleep(_FILE_DELAY_SECONDS + _DELAY_PER_CPU_SECOND * (time.thread_time() - start_cpu_seconds))

    def _repair_file(self, store: MirroredStore[Any], name: str) -> bool:
        """Return whether a copy has been replaced."""
        try:
            status = store.repair_file(name)
        except (FedmatchError, OSError) as error:
            if (store.kind, name) not in self._failed_files:
                _LOGGER.error("cannot repair the file %s of the %s: %s", name, store.kind, error)
            self._failed_files.add((store.kind, name))
            return False
        self._failed_files.discard((store.kind, name))
        if status.is_lost:
            _LOGGER.error("no copy of the file %s of the %s is intact", name, store.kind)
        return bool(status.damaged_paths) and not status.is_lost
