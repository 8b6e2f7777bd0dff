"""Keeps both copies of every dataset of a serving site intact."""

import logging
import os
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError, VerifiedDataset
from fedmatch.errors import FedmatchError, NotFoundError
from fedmatch.site.governance.erasure import is_redacted
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.dataset_loss import record_preparation_failure
from fedmatch.site.storage.datasets import get_dataset_directories, open_copies, repair_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.system import LAZY_IMPORT_LOCK

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 1.0
_SCRUB_INTERVAL_SECONDS = 24 * 3600.0
"""Finds damage that changes no timestamp, in a copy that no run reads."""
_MAX_RETRY_DELAY_SECONDS = 300.0


@dataclass
class _State:
    directories: Sequence[Path]
    dataset: VerifiedDataset | None = None
    is_lost: bool = False
    is_suspect: threading.Event = field(default_factory=threading.Event)
    """Whether a read has found damage since the last repair began. `dataset` refers to it, so there is no cycle."""
    file_stats: set[tuple[object, ...]] = field(default_factory=set)
    next_repair_time: float = 0.0
    retry_delay_seconds: float = 0.0
    """0 unless the last repair failed."""


def _read_file_stats(directories: Sequence[Path]) -> set[tuple[object, ...]]:
    stats: set[tuple[object, ...]] = set()
    for directory in directories:
        with suppress(OSError), os.scandir(directory) as entries:
            files = (entry for entry in entries if not entry.name.startswith("."))
            stats.update((file.path, file.inode(), file.stat().st_size, file.stat().st_ctime_ns) for file in files)
    return stats


class IntegrityMonitor:
    """Verifies each dataset at the start, whenever its files change or a read fails, and once a day."""

    def __init__(
        self, layout: SiteLayout, list_registrations: Callable[[], Sequence[Registration]], thread_count: int
    ) -> None:
        self._layout, self._list_registrations, self._thread_count = layout, list_registrations, thread_count
        self._states: dict[tuple[str, str], _State] = {}
        """The states by digest and directory name. A withdrawal changes that name."""

    def _get_state(self, digest: str) -> _State:
        directories = get_dataset_directories(self._layout, digest)
        return self._states.setdefault((digest, directories[0].name), _State(directories))

    def close_erased_datasets(self) -> set[str]:
        """Close the datasets with a removal or a withdrawal since they were opened, and return their digests."""
        digests = {registration.info.digest for registration in self._list_registrations()}
        erased_keys = [
            (digest, name)
            for digest, name in self._states.copy()
            if digest not in digests or name != get_dataset_directories(self._layout, digest)[0].name
        ]
        for key in erased_keys:
            del self._states[key]
        return {digest for digest, _ in erased_keys}

    @staticmethod
    def _open_dataset(state: _State) -> VerifiedDataset:
        if state.dataset is None:
            state.dataset = open_copies(state.directories, state.is_suspect.set)
        return state.dataset

    def get_dataset(self, digest: str) -> PreparedDataset | None:
        """Return a view of a dataset without withdrawals, or None while it is known to be lost. It is thread-safe."""
        state = self._states.get((digest, digest)) or self._get_state(digest)
        with suppress(DamagedDatasetError):
            return None if state.is_lost else self._open_dataset(state).create_view()
        return None

    def report_damage(self, digest: str) -> None:
        """Have the dataset verified, because a read in another process has failed."""
        self._get_state(digest).is_suspect.set()

    def start_thread(self) -> None:
        threading.Thread(target=self._repair_continuously, daemon=True).start()

    def _repair_continuously(self) -> None:
        while True:
            registrations = {registration.info.digest: registration for registration in self._list_registrations()}
            for registration in registrations.values():
                try:
                    self._repair_if_due(registration)
                except (FedmatchError, OSError) as error:
                    _LOGGER.error("cannot repair dataset %s: %s", registration.info.name, error)
                except Exception:
                    _LOGGER.exception("cannot repair dataset %s", registration.info.name)
            time.sleep(_POLL_SECONDS)

    def _repair_if_due(self, registration: Registration) -> None:
        state = self._get_state(registration.info.digest)
        if state.directories[0].name != registration.info.digest and not is_redacted(
            self._layout, registration.info.digest
        ):
            return  # A withdrawal is replacing its files.
        file_stats = _read_file_stats(state.directories)
        has_new_damage = state.is_suspect.is_set() and not state.retry_delay_seconds
        if not (has_new_damage or file_stats != state.file_stats or time.monotonic() >= state.next_repair_time):
            return
        state.is_suspect.clear()
        state.file_stats = file_stats
        try:
            self._repair_dataset(registration, state)
            state.retry_delay_seconds = 0.0
        except Exception:
            state.retry_delay_seconds = min(1.5 * state.retry_delay_seconds or _POLL_SECONDS, _MAX_RETRY_DELAY_SECONDS)
            raise
        finally:
            state.next_repair_time = time.monotonic() + (state.retry_delay_seconds or _SCRUB_INTERVAL_SECONDS)

    def _repair_dataset(self, registration: Registration, state: _State) -> None:
        if registration.manifest is None:  # The files of an old dataset, or its source, may have come back.
            migrate_site(self._layout, thread_count=self._thread_count)
        try:
            repair_dataset(self._layout, state.directories, self._open_dataset(state))
        except DamagedDatasetError as error:
            state.is_lost = True
            _LOGGER.warning("%s; preparing dataset %s again from its cells", error, registration.info.name)
            self._restore_dataset(registration.info.digest)
        except OSError:
            state.is_lost = False  # A copy cannot be written. Runs can still read the other one.
            raise
        state.is_lost = False

    def _restore_dataset(self, digest: str) -> None:
        """Try the cells of each name that has `digest`. The catalog is read again: it may have been removed."""
        with LAZY_IMPORT_LOCK:
            from fedmatch.site.commands.prepare import restore_dataset  # The preparation takes a second to import.

        registrations = [item for item in list_all_registrations(self._layout) if item.info.digest == digest]
        for registration in registrations:
            try:
                with record_preparation_failure(self._layout, registration):
                    return restore_dataset(self._layout, registration, thread_count=self._thread_count)
            except FedmatchError:
                if registration is registrations[-1]:
                    raise
        raise NotFoundError(f"dataset {digest} has been removed")
