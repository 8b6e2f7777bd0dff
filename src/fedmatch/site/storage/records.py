"""A site's run records. A change is in the write-ahead log first, and later in the ledger and in a file of the mirror.

The ledger can be rebuilt from those files. One is not damaged if it lacks commits of an unfinished run, which release
0.3.0 did not write.
"""

import math
import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from dataclasses import dataclass

from fedmatch.protocol.messages import PAGE_RECORD_COUNT, Cursor, Page
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import FileStatus, MirroredStore, create_content_store
from fedmatch.site.state.log_segments import LogSegments
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import open_descriptor

_LOCK_COUNT = 64
_VERIFICATION_REQUEST = "verify-ledger"
"""An empty file in the data directory, by which a command tells the serving site that it could not read the ledger."""
_MERGED_TIME_SETTING = "mirror_merged_time"
"""A time of the mirror's clock. The ledger includes the files that are older, so a start does not read them."""
_MERGED_TIME_LAG_SECONDS = 10.0
"""Covers the interval between the two writes of a record, during which the log still has the change."""


def _get_mirrored_fields(record: RunRecord | None) -> tuple[object, ...] | None:
    """Return the fields that the mirror must have."""
    if record is None:
        return None
    return record.additions, record.outcome_stage, record.outcome, record.outcome and record.commits


def needs_mirror(stored: RunRecord | None, record: RunRecord) -> bool:
    """Return whether the change must fail with the mirror. A removal has to free a full one, and gets a tombstone."""
    return _get_mirrored_fields(record) != _get_mirrored_fields(stored) and record.tombstone is None


@dataclass(frozen=True, kw_only=True)
class _RecordStore(MirroredStore[RunRecord]):
    """The store's only root is in the mirror. The ledger counts as a further intact copy."""

    ledger: "SiteLedger"

    def _list_root_names(self, pattern: str) -> list[set[str]]:
        names = super()._list_root_names(pattern)
        with self.ledger.tolerate_damage():
            names.append(self.ledger.list_all_run_ids())
        return names

    def verify_file(self, name: str) -> FileStatus[RunRecord]:
        stored = None
        with self.ledger.tolerate_damage() as errors:
            stored = self.ledger.read_record(name)
        status = super().verify_file(name)
        if errors and status.content is None:
            raise errors[0]
        if stored is None:
            return status
        record = merge_records(status.content, stored)
        is_current = _get_mirrored_fields(record) == _get_mirrored_fields(status.content)
        return FileStatus(name, record, () if is_current else tuple(self.get_paths(name)))


class SiteLedger(Ledger):
    """A ledger that writes to the mirror first, so that the mirror has whatever the ledger has."""

    def __init__(self, layout: SiteLayout, *, is_owner: bool = True) -> None:
        super().__init__(layout.data_directory, is_owner=is_owner)
        self.store = _RecordStore(**vars(create_content_store(layout, kinds.RECORDS, RunRecord)), ledger=self)
        self._run_locks = [threading.Lock() for _ in range(_LOCK_COUNT)]
        self._restore_lock = threading.Lock()
        self._needs_restore, self._next_advance_time = is_owner, 0.0 if is_owner else math.inf
        self._request_path = layout.data_directory / _VERIFICATION_REQUEST
        self.read_error: LedgerError | None = None
        """The last error after which a command has read the mirror alone."""

    @contextmanager
    def tolerate_damage(self) -> Iterator[list[LedgerError]]:
        """In a command, yield a list that gets the block's `LedgerError`, and ask the site to verify its ledger."""
        errors: list[LedgerError] = []
        try:
            yield errors
        except LedgerError as error:
            if self._is_owner:
                raise
            errors.append(error)
            self.read_error = error
            with suppress(OSError), open_descriptor(self._request_path, os.O_WRONLY | os.O_CREAT):
                pass

    def _verify_on_request(self) -> None:
        with suppress(OSError):  # Usually there is none.
            self._request_path.unlink()
            self.verify_file()

    def list_all_run_ids(self) -> set[str]:
        with self._open_transaction() as database:
            return {run_id for (run_id,) in database.execute("SELECT run_id FROM runs")}

    def restore_records(self) -> None:
        """Merge the mirror's records into the ledger, once after the start and after each quarantine."""
        with self._restore_lock:
            if not self._needs_restore:
                return
            run_ids = sorted(set(self.store.list_names()) - self._list_merged_run_ids())
            for start in range(0, len(run_ids), PAGE_RECORD_COUNT):
                records = map(self.read_merged_record, run_ids[start : start + PAGE_RECORD_COUNT])
                super().store_records(list(filter(None, records)))
            self._needs_restore = False
        self._advance_merged_time()

    def _list_merged_run_ids(self) -> set[str]:
        merged_time = self.read_setting(_MERGED_TIME_SETTING, float) or 0.0
        settled_run_ids = self.list_all_run_ids() - {record.run_id for record in self.list_unsettled_records()}
        with suppress(OSError), os.scandir(self.store.roots[0]) as entries:
            return settled_run_ids.intersection(entry.name for entry in entries if entry.stat().st_ctime < merged_time)
        return set()

    def _advance_merged_time(self) -> None:
        if self._needs_restore or time.monotonic() < self._next_advance_time:
            return
        self._next_advance_time = time.monotonic() + _MERGED_TIME_LAG_SECONDS
        with suppress(OSError, LedgerError):  # The next start then reads more files.
            self.store_setting(_MERGED_TIME_SETTING, self.store.roots[0].stat().st_ctime - _MERGED_TIME_LAG_SECONDS)

    def read_merged_record(self, run_id: str) -> RunRecord | None:
        """Return the merge of both copies, or the ledger's copy if the mirror is unreadable."""
        try:
            return self.store.read_file(run_id)
        except OSError:
            return self.read_record(run_id)

    def _quarantine_database(self) -> None:
        self._needs_restore = True
        super()._quarantine_database()

    def read_page(self, cursor: Cursor, site: str | None, is_selected: Callable[[str], bool] = bool) -> Page:
        if self._is_owner:
            self._verify_on_request()
        self.restore_records()
        return super().read_page(cursor, site, is_selected)

    def store_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, Cursor] | None = None
    ) -> list[tuple[RunRecord | None, RunRecord]]:
        changes = super().store_records([self._mirror_record(record) for record in records], peer_cursor)
        self._advance_merged_time()
        return changes

    def _mirror_record(self, received: RunRecord) -> RunRecord:
        """Return what the ledger has to store. Of two concurrent outcomes, both copies get the mirror's first."""
        stored = self.read_record(run_id := received.run_id)
        record = merge_records(stored, received)
        is_required = _get_mirrored_fields(record) != _get_mirrored_fields(stored)
        if stored and not is_required and len(record.commits) == len(stored.commits):
            return received
        try:
            with self._run_locks[hash(run_id) % _LOCK_COUNT]:
                status = self.store.verify_file(run_id)
                record = merge_records(status.content, record)
                if status.damaged_paths or record != status.content:
                    self.store.write_file(run_id, record)
        except OSError:
            if needs_mirror(stored, record):
                raise
        return record


class RecordReader:
    """Reads the records for a command, whether or not the site serves: the log's first, and then the ledger's."""

    def __init__(self, layout: SiteLayout, run_id: str | None = None) -> None:
        """With `run_id`, it serves only that run."""
        self._logged_records = LogSegments(layout).read_records(run_id)
        self._ledger, self._result_roots = SiteLedger(layout, is_owner=False), kinds.RESULTS.get_roots(layout)

    def close(self) -> None:
        self._ledger.close()

    def read_record(self, run_id: str) -> RunRecord | None:
        stored, logged = None, self._logged_records.get(run_id)
        with suppress(LedgerError) if logged else nullcontext():  # A logged record is whole.
            stored = self._ledger.read_merged_record(run_id)
        return merge_records(stored, logged) if logged else stored

    def list_run_ids(self) -> list[str]:
        run_ids = {*self._ledger.store.list_names(), *self._logged_records}
        if error := self._ledger.read_error:  # A mirror that has just been replaced lacks records.
            paths = (path for root in self._result_roots for path in root.glob(kinds.RESULTS.pattern))
            if not run_ids.issuperset(path.name for path in paths):
                raise error
        return sorted(run_ids)


def read_site_record(layout: SiteLayout, run_id: str) -> RunRecord | None:
    with closing(RecordReader(layout, run_id)) as reader:
        return reader.read_record(run_id)


def list_site_run_ids(layout: SiteLayout) -> list[str]:
    """Return every run of which the site has a record, removed ones included."""
    with closing(RecordReader(layout)) as reader:
        return reader.list_run_ids()


def list_site_records(layout: SiteLayout) -> list[RunRecord]:
    """Return the runs that their researcher has not removed, newest first."""
    with closing(RecordReader(layout)) as reader:
        records = filter(None, map(reader.read_record, reader.list_run_ids()))
        return sorted((record for record in records if record.tombstone is None), key=lambda item: -item.sort_time)


def find_ledger_damage(layout: SiteLayout) -> LedgerError | None:
    """Read the whole ledger. A serving site rebuilds it within seconds after this has returned an error."""
    with closing(SiteLedger(layout, is_owner=False)) as ledger:
        with ledger.tolerate_damage():
            ledger.verify_file()
        return ledger.read_error
