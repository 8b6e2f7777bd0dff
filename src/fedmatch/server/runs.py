"""The server's run records: the ledger, and the unsettled runs in memory."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace
from prometheus_client import Counter, Histogram

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Cursor, Merged
from fedmatch.protocol.records import OutcomeStage, RunRecord, merge_records
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.replication.progress import Progress, SiteCopies, get_record_progress
from fedmatch.server.ledger import LedgerWorker, WriteBatch
from fedmatch.server.shards import SolveContext

_LOGGER = logging.getLogger(__name__)
_LEDGER_RETRY_SECONDS = 1.0
_GROUP_SECONDS_PER_RUN, _MAX_GROUP_SECONDS = 0.002, 0.05
"""The least interval between a transaction and one that nobody waits for yet. Rounds get longer with the load too."""
_Changes = list[tuple[RunRecord | None, RunRecord]]
_SETTLED_RUNS = Counter("fedmatch_runs_settled", "Runs whose outcome this server has learned.", ["state"])
_RUN_SECONDS = Histogram(
    "fedmatch_run_seconds", "Submit-to-result time of succeeded runs.", buckets=(1, 2, 4, 8, 16, 32, 64, 128, 512)
)


class SiteReply(NamedTuple):
    request_time: float
    """The monotonic time before the request was sent."""
    merged: Merged


@dataclass
class ActiveRun:
    """An unsettled run, or a succeeded run that a site has to replay."""

    record: RunRecord
    driver: asyncio.Task[None] | None = None
    rank: int = 0
    """The position of the current attempt's arrays on a saturated link."""
    summary_bytes: int = 0
    """The estimated size of a round's two summaries. It changes only while the run has no driver."""
    is_computing: bool = False
    pause: RejectionError | None = None
    """Why the last attempt failed; cleared by progress."""
    failure_count: int = 0
    retry_time: float = 0.0
    queue_reason: str | None = None
    """What the run waited for when it was last refused admission."""
    is_open_blocking: bool = False
    """Set once a site has been full. The first attempt opens both sites at once, which saves a round trip."""
    stall_time: float | None = None
    """The time since which a site has been stalled during the current attempt."""
    stall_count: int = 0
    decline_end: float = 0.0
    """The time until which this server asks the others to drive the run, because it or its shards have failed it."""
    decline_count: int = 0
    has_missed_quorum: bool = False
    """Whether attempts have failed for lack of a read quorum, which a server at level 2 may have."""
    own_round_count: int | None = None
    """The length of the commits after the last one that this process has made, until a site is known to hold it."""
    has_own_cancellation: bool = False
    """Whether this process has stored the cancellation from a client, and no site is known to hold it yet."""
    outcome_replies: dict[str, SiteReply] = field(default_factory=dict)
    """Each site's last reply to the driver while that settled the outcome."""
    queue_time: float = field(init=False)
    solve_context: SolveContext = field(init=False)
    progress: asyncio.Event = field(default_factory=asyncio.Event)
    """Set, and replaced, when the record changes."""
    is_settled: asyncio.Event = field(default_factory=asyncio.Event)

    def __post_init__(self) -> None:
        self.queue_time = self.record.get_queue_time(time.time())
        self.solve_context = SolveContext(self.record.request.researcher)

    def update_record(self, record: RunRecord) -> None:
        merged = merge_records(self.record, record)
        if merged != self.record:
            self.record, self.pause, self.failure_count, self.retry_time = merged, None, 0, 0.0
            self.progress.set()
            self.progress = asyncio.Event()
            if merged.is_settled:
                self.is_settled.set()


class RunTable:
    def __init__(self, server: str, ledger: Ledger, on_change: Callable[[], None]) -> None:
        self.ledger, self.worker = ledger, LedgerWorker(server, on_change)
        self.active = {record.run_id: ActiveRun(record) for record in ledger.list_unsettled_records()}
        self.on_addition: Callable[[RunRecord], None] = lambda record: None
        """Called with each record that has gained something which its sites may not learn from a driver."""
        self.site_copies = SiteCopies()
        self._server, self._on_change = server, on_change
        self._last_write: tuple[WriteBatch[RunRecord, _Changes], asyncio.Future[_Changes]] | None = None
        self._deferred_records: list[RunRecord] = []
        self._write_time = 0.0
        self._max_sort_time = ledger.read_max_sort_time()
        self._write_error: str | None = None
        self._write_retry: asyncio.Task[None] | None = None

    def describe_ledger_fault(self) -> str | None:
        """Return why the ledger cannot be written, or None. Other servers take over until a write succeeds again."""
        return self.worker.describe_blockage() or self._write_error

    def create_logical_time(self, clock_time: float) -> float:
        """Return the `RunRecord.logical_time` of a new run that was submitted at `clock_time`."""
        self._max_sort_time = max(clock_time, math.nextafter(self._max_sort_time, math.inf))
        return self._max_sort_time

    def note_site_copy(self, site: str, record: RunRecord) -> None:
        self.note_site_progress(site, record.run_id, get_record_progress(record))

    def note_site_progress(self, site: str, run_id: str, progress: Progress) -> None:
        self.site_copies.add_copy(site, run_id, progress)
        if (run := self.active.get(run_id)) and progress.round_count >= (run.own_round_count or 0):
            run.own_round_count = None
        if run and progress.is_cancel_requested:
            run.has_own_cancellation = False

    def note_own_cancellation(self, run_id: str) -> None:
        """Call it before the write of a cancellation that has come from a client."""
        if (run := self.active.get(run_id)) and run.record.cancellation is None:
            run.has_own_cancellation = True

    def omit_own_commit(self, record: RunRecord) -> RunRecord:
        """Return `record` without a last commit or a cancellation that no status has shown, and no site may hold."""
        run = self.active.get(record.run_id)
        if run and run.has_own_cancellation and record.cancellation and record.outcome is None:
            record = replace(record, cancellation=None)
        if run and run.own_round_count == len(record.commits) and record.outcome_stage < OutcomeStage.COPIED:
            return replace(record, commits=record.commits[:-1])
        return record

    async def list_copy_sites(self, records: Sequence[RunRecord]) -> dict[str, set[str]]:
        """Return by run id the sites that are known to have stored the progress of `records`, which are stored here."""
        copies, copy_sites = self.site_copies, {record.run_id: set[str]() for record in records}
        queries = list[tuple[str, str]]()
        for record in records:
            progress = get_record_progress(record)
            for site in record.request.sites:
                if copies.has_copy(site, record.run_id, progress):
                    copy_sites[record.run_id].add(site)
                elif site in copies.cursors:
                    queries.append((record.run_id, site))
        if queries:
            with suppress(LedgerError):  # The client then needs the reply of another server.
                for run_id, site in await self.worker.call(self.ledger.select_pulled, queries, dict(copies.cursors)):
                    copy_sites[run_id].add(site)
        return copy_sites

    async def read_record(self, run_id: str) -> RunRecord | None:
        run = self.active.get(run_id)
        return run.record if run else await self.worker.call(self.ledger.read_record, run_id)

    async def store_record(self, record: RunRecord) -> RunRecord:
        """Like `store_records`, but concurrent calls share a flush."""
        self._start_deferred_writes()
        write, index = self._start_write(record)
        return (await self.worker.wait_for_result(write))[index][1]

    def defer_write(self, record: RunRecord) -> None:
        """Store `record` soon, with others. Its `ActiveRun` shows when that has succeeded."""
        if not self._deferred_records:
            group_seconds = min(_GROUP_SECONDS_PER_RUN * len(self.active), _MAX_GROUP_SECONDS)
            delay_seconds = self._write_time + group_seconds - time.monotonic()
            asyncio.get_running_loop().call_later(max(delay_seconds, 0.0), self._start_deferred_writes)
        self._deferred_records.append(record)

    def _start_deferred_writes(self) -> None:
        records, self._deferred_records = self._deferred_records, []
        with suppress(LedgerError):  # Each driver repeats its write, and then gets the error.
            for record in records:
                self._start_write(record)

    def _start_write(self, record: RunRecord) -> tuple[asyncio.Future[_Changes], int]:
        self.worker.check_not_blocked()
        if self._last_write is None or not self._last_write[0].add_record(record):
            batch, self._write_time = WriteBatch(self.ledger.store_records, record), time.monotonic()
            self._last_write = batch, self.worker.start_operation(batch.store_records)
            self._last_write[1].add_done_callback(partial(self._finish_write, batch.records))
        batch, write = self._last_write
        return write, len(batch.records) - 1

    async def store_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, Cursor] | None = None
    ) -> list[RunRecord]:
        """Merge `records` durably. A write that has started also reaches `active` if the caller is cancelled."""
        write = self.worker.start_operation(self.ledger.store_records, records, peer_cursor)
        write.add_done_callback(partial(self._finish_write, records))
        return [record for _, record in await self.worker.wait_for_result(write)]

    async def _retry_write(self, records: Sequence[RunRecord]) -> None:
        while self._write_error is not None:
            await asyncio.sleep(_LEDGER_RETRY_SECONDS)
            with suppress(LedgerError):
                await self.store_records(records)
                self._write_error = None

    def _finish_write(self, records: Sequence[RunRecord], write: asyncio.Future[_Changes]) -> None:
        if write.cancelled():
            return
        if (error := write.exception()) is None:
            for previous, record in write.result():
                self._apply_change(previous, record)
        elif isinstance(error, LedgerError):
            if self._write_error is None:
                self._write_retry = asyncio.create_task(self._retry_write(records))
            self._write_error = f"server {self._server}: {error}"
            self._on_change()

    def _apply_change(self, previous: RunRecord | None, record: RunRecord) -> None:
        self._max_sort_time = max(self._max_sort_time, record.sort_time)
        if run := self.active.get(record.run_id):
            run.update_record(record)
            if record.is_settled and not (previous and previous.is_settled):
                _report_outcome(record)
        elif not record.is_settled:
            self.active[record.run_id] = ActiveRun(record)
        if previous is None or record.is_stopped or record.is_settled:
            self._on_change()
        is_addition = previous and (previous.is_settled or previous.additions != record.additions)
        if previous and is_addition and previous.differs_beyond_deliveries(record):
            self.on_addition(record)


def _report_outcome(record: RunRecord) -> None:
    if outcome := record.outcome:
        _LOGGER.info("run %s", outcome.state, extra={"run_id": record.run_id, "reason": outcome.reason})
        _SETTLED_RUNS.labels(outcome.state).inc()
        if outcome.state == "succeeded":
            _RUN_SECONDS.observe(outcome.run_seconds)
