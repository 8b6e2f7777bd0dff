"""The server's access to its ledger, which never waits for a disk that has stopped responding."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeVar

from fedmatch.replication.ledger import LedgerError
from fedmatch.storage.timer import OperationTimer
from fedmatch.transport.events import wait_for_event

_BLOCKED_SECONDS = 2.5
"""This timeout is below a client's timeout, so that the client gets the cause and tries the next server."""
_SLOW_SECONDS = 0.4
"""With writes that take this long, a run would last several times longer than at another server."""
_SLOW_HOLD_SECONDS = 10.0
"""How long a slow write counts. Each change of a run's owner repeats a round."""
_POLL_SECONDS = 0.25
_MAX_BATCH_COUNT = 32
"""Each statement waits for the GIL, so at a saturated server a long transaction would look like a blocked disk."""
_Record = TypeVar("_Record")
_Result = TypeVar("_Result")


class BlockedLedgerError(LedgerError):
    """An operation has not returned yet. It may still succeed."""


class WriteBatch(Generic[_Record, _Result]):
    """Records that share one transaction and flush. More can join until the worker's thread starts it."""

    def __init__(self, operation: Callable[[list[_Record]], _Result], record: _Record) -> None:
        self.records = [record]
        self._operation, self._lock, self._has_started = operation, threading.Lock(), False

    def add_record(self, record: _Record) -> bool:
        with self._lock:
            if is_open := not self._has_started and len(self.records) < _MAX_BATCH_COUNT:
                self.records.append(record)
            return is_open

    def store_records(self) -> _Result:
        with self._lock:
            self._has_started = True
        return self._operation(self.records)


class LedgerWorker:
    """Runs the operations on one thread, so that their results arrive in the order of the calls."""

    def __init__(self, server: str, on_slow: Callable[[], None] = lambda: None) -> None:
        self._server, self._on_slow = server, on_slow
        self._executor, self._timer = ThreadPoolExecutor(1), OperationTimer()
        self._slow_end_time = 0.0

    @property
    def is_slow(self) -> bool:
        """Whether the current operation or a recent one has been slow."""
        return self._timer.get_longest_seconds() > _SLOW_SECONDS or time.monotonic() < self._slow_end_time

    def get_blocked_seconds(self) -> float:
        """Return how long the current operation has taken, or 0 while that is normal."""
        seconds = self._timer.get_longest_seconds()
        return seconds if seconds > _BLOCKED_SECONDS else 0.0

    def describe_blockage(self) -> str | None:
        seconds = self.get_blocked_seconds()
        return f"the disk of server {self._server} has not responded for {seconds:.0f} s" if seconds else None

    def check_not_blocked(self) -> None:
        if reason := self.describe_blockage():
            raise BlockedLedgerError(reason)

    def _execute_operation(self, operation: Callable[..., _Result], *arguments: Any) -> _Result:
        start_time = time.monotonic()
        try:
            with self._timer.track_operation():
                return operation(*arguments)
        finally:
            if (now := time.monotonic()) > start_time + _SLOW_SECONDS:
                self._slow_end_time = now + _SLOW_HOLD_SECONDS

    def start_operation(self, operation: Callable[..., _Result], *arguments: Any) -> asyncio.Future[_Result]:
        self.check_not_blocked()
        future = asyncio.get_running_loop().run_in_executor(
            self._executor, self._execute_operation, operation, *arguments
        )
        future.add_done_callback(lambda done: done.cancelled() or done.exception())  # The caller may have left.
        return future

    async def wait_for_result(self, future: asyncio.Future[_Result]) -> _Result:
        """Return the result once the callbacks of `future` have applied it to the server's memory.

        Raise `BlockedLedgerError` if the disk blocks. Neither that nor a cancellation stops the operation.
        """
        is_applied = asyncio.Event()  # After a timeout, `future` can be done although its callbacks have not run.
        future.add_done_callback(lambda _: is_applied.set())
        while not await wait_for_event(is_applied, _POLL_SECONDS):
            if self.is_slow:
                self._on_slow()
            self.check_not_blocked()
        return future.result()

    async def call(self, operation: Callable[..., _Result], *arguments: Any) -> _Result:
        return await self.wait_for_result(self.start_operation(operation, *arguments))


class BatchWriter(Generic[_Record, _Result]):
    """Gives concurrent writes of one kind to a single call of `operation`."""

    def __init__(self, worker: LedgerWorker, operation: Callable[[list[_Record]], _Result]) -> None:
        self._worker, self._operation = worker, operation
        self._last_write: tuple[WriteBatch[_Record, _Result], asyncio.Future[_Result]] | None = None

    async def write_record(self, record: _Record) -> tuple[_Result, int]:
        """Return the result of the batch, and the index of `record` in it."""
        self._worker.check_not_blocked()
        if self._last_write is None or not self._last_write[0].add_record(record):
            batch = WriteBatch(self._operation, record)
            self._last_write = batch, self._worker.start_operation(batch.store_records)
        batch, write = self._last_write
        index = len(batch.records) - 1
        return await self._worker.wait_for_result(write), index
