"""Keeps a serving site's tombstones, files and run records in agreement."""

import logging
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import msgspec

from fedmatch.errors import FedmatchError
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.messages import Cursor
from fedmatch.protocol.records import (
    EXPIRY_TOKEN,
    MAX_WITHDRAWAL_NOTICE_COUNT,
    OutcomeStage,
    RunRecord,
    Signed,
    SiteNotice,
)
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.daemon.changes import POLL_SECONDS, ChangeDetector
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.retention import RetentionTimer
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.donors.tokens import read_withdrawal_keys
from fedmatch.site.governance.erasure import ResultRedactor, complete_erasures, is_redacted
from fedmatch.site.governance.withdrawal import repeat_withdrawals
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.scratch import remove_scratch_directories
from fedmatch.site.storage.tombstones import DIRECTORY_NAMES, read_removed_runs, write_run_tombstone

_LOGGER = logging.getLogger(__name__)
_CLEANUP_INTERVAL_SECONDS = 10.0
"""Bounds the life of the files of a killed export, and the delay before a failed erasure is repeated."""
_SWEEP_DELAY_PER_CPU_SECOND = 1000.0
"""A sweep lists every run, to find erased files that a backup tool has put back. This limits it to 0.1% of a core."""
_MAX_SWEEP_DELAY_SECONDS = 3600.0


@contextmanager
def _log_errors() -> Iterator[None]:
    try:
        yield
    except (FedmatchError, OSError) as error:
        _LOGGER.error("%s", error)
    except Exception:
        _LOGGER.exception("cannot complete an erasure")


class ErasureWorker:
    """Completes erasures, and copies them in both directions between the tombstones and the run records.

    The notice in a record tells the partner and the researcher. It also returns to the site from the servers, and
    then restores a tombstone that was written after the site's last backup.
    """

    def __init__(self, layout: SiteLayout, host: SiteHost, catch_up: CatchUp, on_change: Callable[[], None]) -> None:
        self._layout, self._host, self._catch_up, self._on_change = layout, host, catch_up, on_change
        self._changes = ChangeDetector([layout.directory / name for name in DIRECTORY_NAMES])
        self._cursor = Cursor()
        self._last_page: dict[str, RunRecord] = {}
        """A record is in every page until the log has been applied."""
        self._next_cleanup_time = self._next_sweep_time = 0.0
        self._removed_run_ids: set[str] = set()
        self._unpublished_run_ids: set[str] = set()
        """The runs that the steward has removed. A researcher's removal reaches the servers in the run's record."""
        self._tokens: dict[str, set[str]] = {}
        """The withdrawals from each dataset digest."""
        self._pending_run_ids: set[str] = set()
        """The runs to update at the next sweep."""
        storage = RunStorage(layout)
        self._result_roots = *storage.result_store.roots, *storage.checkpoint_roots
        self._result_changes = ChangeDetector(self._result_roots)
        self._redacted_times: dict[str, list[int]] = {}
        """For each run of a dataset with a withdrawal, the change times of its files before its last redaction."""
        self._redactor = ResultRedactor(layout)
        self._retention = RetentionTimer(layout, catch_up)
        self._failed_keys: set[WithdrawalKey] = set()
        self._retry_time = 0.0
        """When to try again to restore the tombstone of `_failed_keys`."""

    def start_thread(self) -> None:
        """Complete the erasures, so that the site connects without erased data, and continue in the background."""
        self._sweep_files()
        threading.Thread(target=self._run_continuously, daemon=True).start()

    def _run_continuously(self) -> None:
        while True:
            with _log_errors():
                self._run_pass()
            time.sleep(POLL_SECONDS)

    def _run_pass(self) -> None:
        # First, so that the pass covers what the quorum has sent.
        has_quorum = self._catch_up.state.has_withdrawal_quorum()
        is_changed, now = self._changes.poll_paths(), time.monotonic()
        if is_changed:
            self._next_sweep_time = 0.0
        if is_cleanup := is_changed or now >= self._next_cleanup_time:
            self._next_cleanup_time = now + _CLEANUP_INTERVAL_SECONDS
        if is_sweep := is_cleanup and now >= self._next_sweep_time:
            self._read_tombstones()
        while True:
            page = self._host.ledger.read_page(self._cursor, self._host.site)
            for record in page.records:
                if record != self._last_page.get(record.run_id):
                    self._update_run(record)
            self._cursor, self._last_page = page.cursor, {record.run_id: record for record in page.records}
            if page.is_last:
                break
        if missing_keys := self._catch_up.reported_withdrawals - (self._catch_up.local_withdrawals or frozenset()):
            with _log_errors():
                self._repeat_withdrawals(missing_keys)
        with _log_errors():
            if self._catch_up.store_progress(has_quorum):
                self._on_change()
        if is_cleanup:
            with _log_errors():
                remove_scratch_directories(self._layout)
            with _log_errors():
                self._retention.remove_expired_data()
            if is_sweep:
                self._sweep_files()
            self._update_pending_runs()
            self._redactor = ResultRedactor(self._layout)  # This frees its mask.
        if self._unpublished_run_ids:
            self._catch_up.restrictions.add_run_removals(self._unpublished_run_ids)
            self._unpublished_run_ids.clear()
            self._on_change()

    def _read_result_times(self, run_id: str) -> list[int]:
        return [(root / run_id).stat().st_ctime_ns for root in self._result_roots if (root / run_id).exists()]

    def _update_pending_runs(self) -> None:
        """A result or checkpoint that was computed before a withdrawal can be written after its redaction."""
        if self._redacted_times and self._result_changes.poll_paths():
            self._pending_run_ids |= {
                run_id for run_id, times in self._redacted_times.items() if times != self._read_result_times(run_id)
            }
        for run_id in sorted(self._pending_run_ids):
            if stored := self._host.ledger.read_record(run_id):
                self._update_run(stored)
            else:
                self._unpublished_run_ids |= self._removed_run_ids & {run_id}
                self._pending_run_ids.discard(run_id)

    def _sweep_files(self) -> None:
        start_cpu_seconds = time.thread_time()
        with _log_errors():
            complete_erasures(self._layout)
            delay_seconds = _SWEEP_DELAY_PER_CPU_SECOND * (time.thread_time() - start_cpu_seconds)
            self._next_sweep_time = time.monotonic() + min(delay_seconds, _MAX_SWEEP_DELAY_SECONDS)

    def _read_tombstones(self) -> None:
        run_ids = set(read_removed_runs(self._layout))
        tokens: dict[str, set[str]] = {}
        for key in (keys := read_withdrawal_keys(self._layout)):
            tokens.setdefault(key.dataset_digest, set()).add(key.token)
        if tokens != self._tokens:
            self._cursor, self._last_page = Cursor(), {}
        self._pending_run_ids |= run_ids - self._removed_run_ids
        self._removed_run_ids, self._tokens = run_ids, tokens
        self._host.registry.overcounting_digests = read_registry(self._layout).overcounting_digests
        with _log_errors():
            self._catch_up.set_local_withdrawals(keys)
        self._on_change()

    def _update_run(self, record: RunRecord) -> None:
        digest = record.request.spec.get_dataset(record.request.get_side(self._host.site))
        self._pending_run_ids.add(record.run_id)
        with _log_errors():
            self._add_notices(record, digest)
            self._restore_tombstones(record, digest)
            if digest in self._tokens:
                if not is_redacted(self._layout, digest):
                    return
                self._redacted_times[record.run_id] = self._read_result_times(record.run_id)
                self._redactor.redact_result(record)
            self._pending_run_ids.discard(record.run_id)

    def _add_notices(self, record: RunRecord, digest: str) -> None:
        if record.tombstone is not None:
            return
        run_id, site = record.run_id, self._host.site
        is_expired = run_id in self._retention.expired_run_ids or not record.needs_removal_key(site)
        removal = SiteNotice(run_id, site, "removed", EXPIRY_TOKEN if is_expired else "")
        notices = [removal] if run_id in self._removed_run_ids else []
        named = {notice.token for notice in record.notices if (notice.site, notice.kind) == (site, "withdrawn")}
        tokens = sorted(self._tokens.get(digest, ()), key=lambda token: (token not in named, token))
        notices += [SiteNotice(run_id, site, "withdrawn", token) for token in tokens[:MAX_WITHDRAWAL_NOTICE_COUNT]]
        updated = record
        for body in map(msgspec.msgpack.encode, notices):
            if not any(signed.body == body and signed.is_consistent for signed in record.signed_notices):
                updated = updated.add_notice(Signed(body, *sign_message(self._layout.directory, body)))
        if updated != record:
            self._host.store_records([updated])
        if run_id in self._removed_run_ids and not is_expired:
            self._unpublished_run_ids.add(run_id)

    def _restore_tombstones(self, record: RunRecord, digest: str) -> None:
        """Write the run's tombstone if `record` implies one, and report the withdrawals that it names."""
        notices = [notice for notice in record.notices if notice.site == self._host.site]
        is_removed = record.tombstone is not None and record.outcome_stage >= OutcomeStage.COPIED
        if record.run_id not in self._removed_run_ids and (is_removed or any(n.kind == "removed" for n in notices)):
            write_run_tombstone(self._layout, record.run_id)
        self._catch_up.reported_withdrawals |= {
            WithdrawalKey(digest, n.token) for n in notices if n.kind == "withdrawn"
        }

    def _repeat_withdrawals(self, keys: set[WithdrawalKey]) -> None:
        self._host.registry.suspended_digests.update(key.dataset_digest for key in keys)
        if keys != self._failed_keys or time.monotonic() >= self._retry_time:
            self._failed_keys, self._retry_time = keys, time.monotonic() + _CLEANUP_INTERVAL_SECONDS
            try:
                migrate_site(self._layout)
                repeat_withdrawals(self._layout, keys)
            finally:
                self._catch_up.attempted_withdrawals |= keys
            complete_erasures(self._layout)
