"""Scans that a lead shard spreads over other shards."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from pathlib import Path

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.assignment.tasks import ScanWorker
from fedmatch.errors import UnavailableError
from fedmatch.pki.identity import Identity
from fedmatch.protocol import messages
from fedmatch.protocol.versions import compute_digest
from fedmatch.shard.worker import Worker
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import dial

_LOGGER = logging.getLogger(__name__)
_LEAD_LINK = LinkOptions(messages.ShardToLead, messages.MAX_MESSAGE_BYTES)
_MIN_WAIT_SECONDS = 0.3
_WAIT_FACTOR = 3
"""The lead waits this many times the duration of its own tasks for a scan shard, and then does the work itself."""
_MIN_BYTES_PER_SECOND = 50e6
"""That wait starts only once the problem could have reached every scan shard at this rate."""


class _ScanShard:
    """The lead's connection to one scan shard during one solve. All methods run on the event loop."""

    def __init__(self, directory: Path, address: messages.ShardAddress) -> None:
        self.name = address.name
        self._connection: asyncio.Future[Connection | None] = asyncio.get_running_loop().create_future()
        self._lock = asyncio.Lock()  # Keeps each task behind the problem that it refers to.
        self._task = asyncio.create_task(self._hold_connection(directory, address))

    def close(self) -> None:
        self._task.cancel()

    async def _hold_connection(self, directory: Path, address: messages.ShardAddress) -> None:
        expected = Identity(address.name, "shard")
        try:
            async with dial(directory, address.url + messages.SCAN_PATH, expected, _LEAD_LINK) as connection:
                self._connection.set_result(connection)
                await connection.serve(_reject_request)
        except UnavailableError as error:
            _LOGGER.warning("%s", error)
        finally:
            if not self._connection.done():
                self._connection.set_result(None)

    async def call(self, message: messages.LeadToShard) -> object:
        """Return the reply, or None if the shard is unavailable."""
        async with self._lock:
            connection = await asyncio.shield(self._connection)
            try:
                return await connection.call(message) if connection else None
            except UnavailableError:
                return None


async def _reject_request(connection: Connection, message: messages.Message) -> None:
    connection.close(f"{type(message).__name__} is not a request", logging.WARNING)


class RemoteScanPool:
    """A `ScanPool` of other shards. It is created and closed on the event loop, and used by the solver's thread."""

    def __init__(self, directory: Path, addresses: Sequence[messages.ShardAddress], timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._shards = [_ScanShard(directory, address) for address in addresses]
        self._usable_shards = list(self._shards)
        self._problem_digest = ""
        self._load_deadline = 0.0
        self.worker_count = 1 + len(addresses)

    def close(self) -> None:
        for shard in self._shards:
            shard.close()

    def _call_shard(self, shard: _ScanShard, message: messages.LeadToShard) -> Future[object]:
        return asyncio.run_coroutine_threadsafe(shard.call(message), self._loop)

    def load_problem(self, problem: Arrays) -> None:
        message = messages.LoadProblem(encode_arrays(problem), self._timeout_seconds)
        for shard in self._usable_shards:
            self._call_shard(shard, message)
        self._problem_digest = compute_digest(message.problem)
        self._load_deadline = time.monotonic() + len(self._usable_shards) * len(message.problem) / _MIN_BYTES_PER_SECOND

    def run_tasks(self, tasks: Sequence[Arrays], run_locally: Callable[[Arrays], Arrays]) -> list[Arrays]:
        calls = {}
        workers = [None, *self._usable_shards]
        for index, task in enumerate(tasks):
            if shard := workers[index % len(workers)]:
                request = messages.Scan(self._problem_digest, encode_arrays(task))
                calls[index] = shard, request, self._call_shard(shard, request)
        start_time = time.monotonic()
        results = {index: run_locally(task) for index, task in enumerate(tasks) if index not in calls}
        end_time = time.monotonic()
        deadline = max(end_time, self._load_deadline) + max(_MIN_WAIT_SECONDS, _WAIT_FACTOR * (end_time - start_time))
        for index, (shard, request, call) in calls.items():
            result = _get_scan_result(request, call, deadline)
            if result is None and shard in self._usable_shards:
                _LOGGER.warning("scan shard %s is slow or lost; the lead takes over its tasks", shard.name)
                self._usable_shards.remove(shard)
                self.worker_count -= 1
            results[index] = run_locally(tasks[index]) if result is None else result
        return [results[index] for index in range(len(tasks))]


def _get_scan_result(request: messages.Scan, call: Future[object], deadline: float) -> Arrays | None:
    try:
        reply = call.result(max(deadline - time.monotonic(), 0))
    except TimeoutError:
        return None
    expected = (request.problem_digest, compute_digest(request.task))
    is_valid = isinstance(reply, messages.Scanned) and (reply.problem_digest, reply.task_digest) == expected
    return decode_arrays(reply.result) if is_valid and isinstance(reply, messages.Scanned) else None


class ScanSession:
    """A scan shard's state for one lead: the current problem, which is freed with the connection."""

    def __init__(self, thread: Worker) -> None:
        self._thread, self._timeout_seconds = thread, math.inf
        self._problem_digest = ""
        self._worker: ScanWorker | None = None

    async def handle_message(self, _: Connection, message: messages.LeadToShard) -> messages.ShardToLead | None:
        if isinstance(message, messages.LoadProblem):
            self._timeout_seconds = message.timeout_seconds
        return await self._thread.execute_call(partial(self._execute_request, message), self._timeout_seconds)

    def _execute_request(self, message: messages.LeadToShard) -> messages.ShardToLead | None:
        if isinstance(message, messages.LoadProblem):
            self._worker = ScanWorker(decode_arrays(message.problem))
            self._problem_digest = compute_digest(message.problem)
            return None
        if self._worker is None or message.problem_digest != self._problem_digest:
            return messages.Rejected("out_of_sync", f"problem {message.problem_digest} is not loaded")
        result = encode_arrays(self._worker.run_task(decode_arrays(message.task)))
        return messages.Scanned(self._problem_digest, compute_digest(message.task), result)
