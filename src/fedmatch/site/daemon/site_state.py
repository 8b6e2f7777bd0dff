"""The one owner of a serving site's run records, checkpoints, admission marks and audit entries.

A change is durable once it is in the log, and readable from memory from then on. Seconds later, a thread applies the
log's segments to the long-term stores and deletes them. A run that has ended by then needs only its final checkpoint.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeVar

from fedmatch.errors import FedmatchError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.messages import Cursor
from fedmatch.protocol.records import OutcomeStage, RunRecord, merge_records
from fedmatch.site.daemon.record_view import RecordView
from fedmatch.site.state.blobs import MirroredStore
from fedmatch.site.state.content import write_copies
from fedmatch.site.state.log import Segment, WriteAheadLog
from fedmatch.site.state.log_segments import (
    AdmissionEntry,
    AuditLineEntry,
    CheckpointEntry,
    Entry,
    LogSegments,
    RecordEntry,
    merge_entries,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import SiteLedger, needs_mirror
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.segments import create_audit_store, write_logged_lines
from fedmatch.storage.timer import OperationTimer

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 0.5
_IDLE_SECONDS = 1.0
"""A log without a commit for this long is applied completely."""
_SEAL_SECONDS, _APPLY_SECONDS = 5.0, 10.0
"""The ages at which a segment gets no more entries, and at which it is applied. Most runs end in between."""
_APPLY_BYTES, _MAX_BYTES = 48 << 20, 96 << 20
"""The sizes of the log above which its oldest segments are applied at once, and above which commits wait for that."""
_MAX_THREAD_COUNT = 32
"""Threads start on demand. Only a filter's worker or a blocked disk keeps more than two or three busy."""
_Result = TypeVar("_Result")
_ChangeHandler = Callable[[RunRecord | None, RunRecord], Awaitable[None]]


async def await_all(*awaitables: Awaitable[object]) -> None:
    """Unlike `asyncio.gather`, raise an exception only once none of them is running."""
    for result in await asyncio.gather(*awaitables, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result


class SiteState:
    """Call it on the event loop. Only the constructor and the methods that say so block."""

    def __init__(self, layout: SiteLayout, index: SiteLedger, is_withdrawn: Callable[[RunRecord], bool]) -> None:
        """`is_withdrawn` tells whether a donor has been withdrawn from the site's dataset in a run. It may block."""
        self.records, self.files = RecordView(index), RunStorage(layout)
        self.disk_timer = OperationTimer()
        self.commit_count = 0
        """Rises whenever entries have become durable."""
        self._audit_store, self._is_withdrawn = create_audit_store(layout), is_withdrawn
        self._log = WriteAheadLog(LogSegments(layout), self._publish_entries)
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        self._checkpoints: dict[str, dict[str, Checkpoint]] = {}
        """The checkpoints in the log, by run and version."""
        self._admitted_run_ids: set[str] = set()
        self._pin_counts = dict[str, int]()
        """A record stays in memory while a transaction may merge with it."""
        self._deciding_run_ids: set[str] = set()
        """The runs with an outcome in flight."""
        self._has_progress, self._apply_lock = asyncio.Event(), asyncio.Lock()
        self._undeleted_segments: list[Segment] = []
        """Those of failed commits whose files could not be deleted either."""
        self._apply_error: Exception | None = None
        self._recover_log()
        self.files.may_be_logged = self._may_have_logged_checkpoint

    def _recover_log(self) -> None:
        self.records.index.restore_records()
        self.files.recover_files()
        entries = self._log.recover_segments()
        for run_id, record in merge_entries(entries).items():
            self.records.recent_records[run_id] = merge_records(self.records.index.read_record(run_id), record)
        self._publish_entries([entry for entry in entries if not isinstance(entry, RecordEntry)])
        self.files.computing_run_ids.clear()

    def _publish_entries(self, entries: Sequence[Entry]) -> None:
        self.commit_count += 1
        for entry in entries:
            match entry:
                case RecordEntry(run_id, record):
                    self.records.recent_records[run_id] = merge_records(self.records.recent_records.get(run_id), record)
                case CheckpointEntry(run_id, checkpoint):
                    self._checkpoints.setdefault(run_id, {})[checkpoint.version] = checkpoint
                    run_ids = self.files.computing_run_ids
                    (run_ids.discard if checkpoint.is_final else run_ids.add)(run_id)
                case AdmissionEntry(run_id):
                    self._admitted_run_ids.add(run_id)

    def _may_have_logged_checkpoint(self, run_id: str) -> bool:
        return any(run_id in segment.checkpoint_run_ids for segment in self._log.segments.copy())

    def get_blocked_seconds(self) -> float:
        """Return the duration so far of the longest disk operation in progress."""
        return max(self.disk_timer.get_longest_seconds(), self._log.get_flush_seconds())

    async def call_in_thread(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    async def call_disk(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        """Like `call_in_thread`, for a function that waits for nothing but the disk."""
        with self.disk_timer.track_operation():
            return await self.call_in_thread(function, *arguments)

    async def write_file(self, store: MirroredStore[_Result], name: str, content: _Result) -> None:
        """Write the copies concurrently. After a crash any of them can be the newer one, so `name` should be new."""

        def prepare_write() -> tuple[bytes, ...]:
            stack.enter_context(store.exclude_repairs())
            return store.encode_copy(content)

        with ExitStack() as stack:
            parts = await self.call_disk(prepare_write)
            await await_all(*(self.call_disk(write_copies, [path], parts) for path in store.get_paths(name)))

    def is_admitted(self, run_id: str) -> bool:
        """This call blocks."""
        return run_id in self._admitted_run_ids or self.files.is_admitted(run_id)

    def _get_checkpoints(self, run_id: str) -> dict[str, Checkpoint]:
        record, checkpoints = self.records.recent_records.get(run_id), self._checkpoints.get(run_id, {})
        return {
            version: checkpoint
            for version, checkpoint in checkpoints.items()
            if record is None or self.files.is_checkpoint_needed(record, version)
        }

    def has_checkpoint(self, run_id: str) -> bool:
        """This call blocks."""
        return run_id in self._checkpoints or bool(self.files.list_checkpoints(run_id))

    async def list_checkpoints(self, run_id: str) -> tuple[str, ...]:
        logged_versions = self._get_checkpoints(run_id).keys()
        return tuple(sorted(logged_versions | set(await self.call_disk(self.files.list_checkpoints, run_id))))

    async def read_checkpoint(self, run_id: str, version: str) -> Checkpoint | None:
        checkpoint = self._get_checkpoints(run_id).get(version)
        return checkpoint or await self.call_disk(self.files.read_checkpoint, run_id, version)

    def may_have_ended(self, run_id: str) -> bool:
        record = self.records.recent_records.get(run_id)
        return record is None or record.outcome_stage >= OutcomeStage.COPIED

    def discard_files_of_ended_run(self, run_id: str) -> None:
        """Repeat a deletion that a crash has interrupted, or that has missed a write which overlapped it. It blocks."""
        if (record := self.records.read_record(run_id)) is not None:
            self.files.discard_obsolete_files(record)
            # Until its redaction, a result of release 0.1.0 needs its checkpoint.
            if not self.files.has_result(run_id) and self._is_withdrawn(record):
                self.files.delete_checkpoints(run_id)

    @contextmanager
    def open_transaction(self, on_change: _ChangeHandler | None = None) -> Iterator["Transaction"]:
        """`on_change` gets the previous and the current state of each record that the transaction has committed."""
        transaction = Transaction(self, on_change)
        try:
            yield transaction
        finally:
            for run_id in transaction.pinned_run_ids:
                if (count := self._pin_counts.pop(run_id)) > 1:
                    self._pin_counts[run_id] = count - 1

    async def _wait_for_progress(self) -> None:
        await self._has_progress.wait()

    def _notify_progress(self) -> None:
        self._has_progress.set()
        self._has_progress.clear()

    @contextmanager
    def _mark_deciding(self, run_ids: Collection[str]) -> Iterator[None]:
        self._deciding_run_ids.update(run_ids)
        try:
            yield
        finally:
            self._deciding_run_ids.difference_update(run_ids)
            self._notify_progress()

    def _count_log_bytes(self) -> int:
        return sum(segment.byte_count for segment in self._log.segments)

    async def _commit_entries(self, entries: Sequence[Entry], needs_mirror: bool) -> None:
        while needs_mirror and self._count_log_bytes() > _MAX_BYTES:
            if self._apply_error is not None:
                raise self._apply_error.with_traceback(None)
            await self._wait_for_progress()
        await self._log.commit_entries(entries, needs_mirror=needs_mirror)

    async def apply_continuously(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            await self.apply_log(is_complete=time.monotonic() > self._log.last_commit_time + _IDLE_SECONDS)

    def _select_due_segments(self, is_complete: bool) -> list[Segment]:
        """Seal the open segment if it is old enough, and return the oldest segments that are to be applied."""
        now, byte_count, due_segments = math.inf if is_complete else time.monotonic(), self._count_log_bytes(), []
        if self._log.open_segment and now > self._log.open_segment.create_time + _SEAL_SECONDS:
            self._log.open_segment = None
        for segment in self._log.segments:
            is_due = now > segment.create_time + _APPLY_SECONDS or byte_count > _APPLY_BYTES
            if segment is self._log.open_segment or segment.pending_group_count or not is_due:
                break
            due_segments.append(segment)
            byte_count -= segment.byte_count
        return due_segments

    async def apply_log(self, *, is_complete: bool = True) -> None:
        """Move the segments that are due, or all, to the other stores. After a failure, the log keeps them."""
        async with self._apply_lock:
            segments = self._select_due_segments(is_complete)
            if not (segments or (is_complete and (self.records.cursors or self.records.recent_records))):
                return
            cursors = self.records.cursors.copy()
            try:
                await self.call_in_thread(self._apply_segments, segments, cursors)
            except (FedmatchError, OSError) as error:
                if str(error) != str(self._apply_error):
                    _LOGGER.error("cannot apply the log, which keeps its entries; it is retried: %s", error)
                self._apply_error = error
                await self._delete_empty_segments(segments)
            else:
                self._apply_error = None
                self._evict_entries(segments, cursors)
            self._notify_progress()

    async def _delete_empty_segments(self, segments: Sequence[Segment]) -> None:
        """Each failed commit ends a segment, and they must not accumulate while a disk is full."""
        for segment in (segment for segment in segments if not segment.entries):
            try:
                await self.call_in_thread(self._log.delete_files, segment)
            except OSError:
                self._undeleted_segments.append(segment)
            self._log.segments.remove(segment)

    def _apply_segments(self, segments: Sequence[Segment], cursors: Mapping[str, Cursor]) -> None:
        """Every step can be repeated."""
        for segment in segments:
            if lines := tuple(entry.line for entry in segment.entries if isinstance(entry, AuditLineEntry)):
                write_logged_lines(self._audit_store, segment.name, lines)
        self.records.update_index()
        for peer_cursor in cursors.items():
            self.records.index.store_records([], peer_cursor)
        run_entries: dict[str, list[CheckpointEntry | AdmissionEntry]] = {}
        for entry in (entry for segment in segments for entry in segment.entries):
            if isinstance(entry, CheckpointEntry | AdmissionEntry):
                run_entries.setdefault(entry.run_id, []).append(entry)
        for run_id, entries in run_entries.items():
            self._apply_run_entries(run_id, entries)
        for segment in segments:
            self._log.delete_files(segment)
        with suppress(OSError):  # The next call tries again.
            while self._undeleted_segments:
                self._log.delete_files(self._undeleted_segments[-1])
                self._undeleted_segments.pop()

    def _is_erased(self, run_id: str, record: RunRecord | None) -> bool:
        return self.files.is_removed(run_id) or (record is not None and self._is_withdrawn(record))

    def _apply_run_entries(self, run_id: str, entries: Sequence[CheckpointEntry | AdmissionEntry]) -> None:
        """An erasure writes its tombstone and then deletes files. This writes files and then reads the tombstones."""
        for entry in () if self._is_erased(run_id, record := self.records.read_record(run_id)) else entries:
            if isinstance(entry, AdmissionEntry):
                if record is None or record.outcome_stage < OutcomeStage.COPIED:
                    self.files.mark_admitted(run_id)
            elif record is None or self.files.is_checkpoint_needed(record, entry.checkpoint.version):
                self.files.write_checkpoint(run_id, entry.checkpoint)
        if (record := self.records.read_record(run_id)) is not None:
            self.files.discard_obsolete_files(record)
        if self._is_erased(run_id, record):
            self.files.delete_checkpoints(run_id)

    def _evict_entries(self, segments: Sequence[Segment], cursors: Mapping[str, Cursor]) -> None:
        for segment in segments:
            self._log.segments.remove(segment)
        entries = [entry for segment in self._log.segments for entry in segment.entries]
        self._admitted_run_ids = {entry.run_id for entry in entries if isinstance(entry, AdmissionEntry)}
        checkpoints: dict[str, dict[str, Checkpoint]] = {}
        for entry in entries:
            if isinstance(entry, CheckpointEntry):
                checkpoints.setdefault(entry.run_id, {})[entry.checkpoint.version] = entry.checkpoint
        self._checkpoints = checkpoints
        self.records.evict_records(lambda run_id: run_id in self._pin_counts or run_id in self._checkpoints)
        for peer, cursor in cursors.items():
            if self.records.cursors.get(peer) is cursor:
                del self.records.cursors[peer]


class Transaction:
    """The changes of one request. Nothing else sees them until `commit` has made them durable."""

    def __init__(self, state: SiteState, on_change: _ChangeHandler | None) -> None:
        self._state, self._on_change = state, on_change
        self.pinned_run_ids: set[str] = set()
        self._indexed_records: dict[str, RunRecord | None] = {}
        self._staged_records: dict[str, RunRecord] = {}
        self._entries: list[Entry] = []

    async def load_records(self, run_ids: Collection[str]) -> None:
        """Call it before `get_record` and `stage_record`."""
        records, pin_counts = self._state.records, self._state._pin_counts
        for run_id in set(run_ids) - self.pinned_run_ids:
            self.pinned_run_ids.add(run_id)
            pin_counts[run_id] = pin_counts.get(run_id, 0) + 1
        if ids := [key for key in run_ids if key not in records.recent_records and key not in self._indexed_records]:
            self._indexed_records |= await self._state.call_disk(lambda: {key: records.read_record(key) for key in ids})

    def _get_durable_record(self, run_id: str) -> RunRecord | None:
        return self._state.records.recent_records.get(run_id) or self._indexed_records[run_id]

    def get_record(self, run_id: str) -> RunRecord | None:
        """Return the durable record with this transaction's changes."""
        record, staged = self._get_durable_record(run_id), self._staged_records.get(run_id)
        return merge_records(record, staged) if staged else record

    def stage_record(self, received: RunRecord) -> RunRecord:
        """Return the merged record."""
        record = self._staged_records[received.run_id] = merge_records(self.get_record(received.run_id), received)
        return record

    def stage_entry(self, entry: CheckpointEntry | AdmissionEntry | AuditLineEntry) -> None:
        self._entries.append(entry)

    async def commit(self) -> bool:
        """Make the staged changes durable and return whether there were any, or drop them and raise.

        A run has one new outcome in flight at a time, so that the first one that is durable wins.
        """
        state, staged, entries = self._state, self._staged_records, self._entries
        self._staged_records, self._entries = {}, []
        deciding_ids = [run_id for run_id, record in staged.items() if record.outcome is not None]
        while not state._deciding_run_ids.isdisjoint(deciding_ids):
            await state._wait_for_progress()
        changes = [(stored := self._get_durable_record(key), merge_records(stored, new)) for key, new in staged.items()]
        if not (changes := [change for change in changes if change[0] != change[1]]) and not entries:
            return False
        with state._mark_deciding(deciding_ids):
            await state._commit_entries(
                [*(RecordEntry(record.run_id, record) for _, record in changes), *entries],
                needs_mirror=bool(entries) or any(needs_mirror(*change) for change in changes),
            )
        for stored, record in changes:
            if self._on_change is not None:
                await self._on_change(stored, state.records.recent_records[record.run_id])
        return True
