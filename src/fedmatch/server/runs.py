"""The server's run records: the ledger, and the unsettled runs in memory."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from prometheus_client import Counter, Histogram

from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Cursor
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.storage.ledger import Ledger, LedgerError

_LOGGER = logging.getLogger(__name__)
_LEDGER_RETRY_SECONDS = 5.0
_SETTLED_RUNS = Counter("fedmatch_runs_settled", "Runs whose outcome this server has learned.", ["state"])
_RUN_SECONDS = Histogram(
    "fedmatch_run_seconds", "Submit-to-result time of succeeded runs.", buckets=(1, 2, 4, 8, 16, 32, 64, 128, 512)
)


@dataclass
class ActiveRun:
    """An unsettled run, or a succeeded run that a site has to replay."""

    record: RunRecord
    driver: asyncio.Task[None] | None = None
    is_computing: bool = False
    pause: RejectionError | None = None
    """Why the last attempt failed; cleared by progress."""
    failure_count: int = 0
    retry_time: float = 0.0
    progress: asyncio.Event = field(default_factory=asyncio.Event)
    """Set, and replaced, when the record changes."""

    def update_record(self, record: RunRecord) -> None:
        merged = merge_records(self.record, record)
        if merged != self.record:
            self.record, self.pause, self.failure_count, self.retry_time = merged, None, 0, 0.0
            self.progress.set()
            self.progress = asyncio.Event()


class RunTable:
    def __init__(self, ledger: Ledger, on_change: Callable[[], None]) -> None:
        self.ledger = ledger
        self.active = {record.run_id: ActiveRun(record) for record in ledger.list_unsettled_records()}
        self._on_change = on_change
        self._writer = ThreadPoolExecutor(1)  # One thread, so that results arrive in the order of the writes.
        self._retry_time = 0.0

    @property
    def is_writable(self) -> bool:
        """False for a few seconds after a failed write, so that other servers take over."""
        return time.monotonic() >= self._retry_time

    async def read_record(self, run_id: str) -> RunRecord | None:
        run = self.active.get(run_id)
        return run.record if run else await asyncio.to_thread(self.ledger.read_record, run_id)

    async def store_record(self, record: RunRecord) -> RunRecord:
        return (await self.store_records([record]))[0]

    async def store_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, Cursor] | None = None
    ) -> list[RunRecord]:
        """Merge `records` durably. A write that has started also reaches `active` if the caller is cancelled."""
        return await asyncio.shield(self._write_records(records, peer_cursor))

    async def _write_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, Cursor] | None
    ) -> list[RunRecord]:
        loop = asyncio.get_running_loop()
        try:
            changes = await loop.run_in_executor(self._writer, self.ledger.store_records, records, peer_cursor)
        except LedgerError:
            self._retry_time = time.monotonic() + _LEDGER_RETRY_SECONDS
            self._on_change()
            raise
        for previous, record in changes:
            if run := self.active.get(record.run_id):
                run.update_record(record)
                if record.is_settled and not (previous and previous.is_settled):
                    _report_outcome(record)
            elif not record.is_settled:
                self.active[record.run_id] = ActiveRun(record)
            if previous is None or record.is_stopped or record.is_settled:
                self._on_change()
        return [record for _, record in changes]


def _report_outcome(record: RunRecord) -> None:
    if outcome := record.outcome:
        _LOGGER.info("run %s", outcome.state, extra={"run_id": record.run_id, "reason": outcome.reason})
        _SETTLED_RUNS.labels(outcome.state).inc()
        if outcome.state == "succeeded":
            _RUN_SECONDS.observe(outcome.run_seconds)
