"""Keeps both copies of a serving site's imported cells intact."""

import logging
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from fedmatch.errors import FedmatchError, InputError
from fedmatch.site.governance.erasure import create_withdrawal_test
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.cells import create_cell_store, list_referenced_names
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.system import LAZY_IMPORT_LOCK

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 1.0
_DELAY_PER_FILE_SECONDS = 0.002
"""Limits the polling of many files to about 1% of one core."""
_SCRUB_INTERVAL_SECONDS = 24 * 3600.0
_MAX_RETRY_DELAY_SECONDS = 300.0


class CellMonitor:
    """Verifies each file at the start, whenever a copy changes, and once a day. It imports lost partitions again.

    It has its own thread, because the cells are far larger than anything that a run needs.
    """

    def __init__(
        self, layout: SiteLayout, list_versions: Callable[[], Sequence[Registration]], thread_count: int
    ) -> None:
        self._layout, self._list_versions, self._thread_count = layout, list_versions, thread_count
        self._store = create_cell_store(layout)
        self._verified_stats: dict[str, list[tuple[int, ...]]] = {}
        """The state of the copies when each file was last found intact, or lost."""
        self._lost_names: set[str] = set()
        self._failed_sources: set[str] = set()
        """The fingerprints of the sources that do not give the lost files. Importing them again would be in vain."""
        self._next_scrub_time = self._next_import_time = 0.0
        self._import_delay_seconds = _POLL_SECONDS

    def start_thread(self) -> None:
        threading.Thread(target=self._repair_continuously, daemon=True).start()

    def _repair_continuously(self) -> None:
        delay_seconds = _POLL_SECONDS
        while True:
            time.sleep(delay_seconds + _DELAY_PER_FILE_SECONDS * len(self._verified_stats))
            try:
                self.repair_files()
                delay_seconds = _POLL_SECONDS
            except Exception as error:
                is_expected = isinstance(error, FedmatchError | OSError)
                _LOGGER.error("cannot repair the imported cells: %s", error, exc_info=not is_expected)
                delay_seconds = min(1.5 * delay_seconds, _MAX_RETRY_DELAY_SECONDS)

    def _read_stats(self, name: str) -> list[tuple[int, ...]]:
        stats: list[tuple[int, ...]] = []
        for path in self._store.get_paths(name):
            with suppress(OSError):
                stats.append(((status := path.stat()).st_dev, status.st_ino, status.st_size, status.st_ctime_ns))
        return stats

    def _verify_file(self, name: str) -> None:
        if (stats := self._read_stats(name)) != self._verified_stats.get(name):
            is_intact = self._store.repair_file(name).content
            self._verified_stats[name] = stats
            (self._lost_names.discard if is_intact else self._lost_names.add)(name)

    def repair_files(self) -> None:
        """Make one pass. A file that cannot be repaired does not keep the others from it; its error is raised last."""
        names, errors = list_referenced_names(self._list_versions()), []
        if time.monotonic() >= self._next_scrub_time:
            self._verified_stats, self._next_scrub_time = {}, time.monotonic() + _SCRUB_INTERVAL_SECONDS
            self._failed_sources.clear()
        self._verified_stats = {name: stats for name, stats in self._verified_stats.items() if name in names}
        for name in sorted(names):
            try:
                self._verify_file(name)
            except OSError as error:
                errors.append(error)
        self._lost_names &= names
        if not self._lost_names:
            self._import_delay_seconds = _POLL_SECONDS
        elif time.monotonic() >= self._next_import_time:
            self._import_lost_files()
            self._import_delay_seconds = min(1.5 * self._import_delay_seconds, _MAX_RETRY_DELAY_SECONDS)
            self._next_import_time = time.monotonic() + self._import_delay_seconds
        if errors:
            raise errors[0]

    def _import_lost_files(self) -> None:
        """A command may have deleted the files since. A withdrawal does so before it edits the catalog."""
        versions, is_withdrawn = list_all_registrations(self._layout), create_withdrawal_test(self._layout)
        for version in reversed(versions):
            partitions = version.manifest.partitions if version.manifest else ()
            kept = [partition for partition in partitions if not is_withdrawn(version, partition)]
            names = (
                f"{version.info.name}/{name}" for item in kept for name in (item.values_name, item.annotations_name)
            )
            if self._lost_names.isdisjoint(names):
                continue
            if (fingerprint := version.read_source_state().fingerprint) not in self._failed_sources:
                with LAZY_IMPORT_LOCK:
                    from fedmatch.site.commands.imports import restore_cells  # The readers take a second to import.

                _LOGGER.warning("importing lost cells of dataset %s again from their source", version.info.name)
                try:
                    restore_cells(self._layout, version, thread_count=self._thread_count)
                except FedmatchError as error:
                    _LOGGER.error("%s", error)
                    if fingerprint and isinstance(error, InputError):
                        self._failed_sources.add(fingerprint)
