"""Queues the jobs of `release_worker`. No state has to survive a restart, because whoever needs a result polls."""

import asyncio
import sys
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from fedmatch.atlas.populations import MapQuery
from fedmatch.errors import FedmatchError
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Rejected, ReleasePending
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.storage.catalog import find_version
from fedmatch.site.storage.layout import load_layout

_WAIT_SECONDS = 1.0
_MAX_QUEUE_LENGTH = 16
_RETENTION_SECONDS = 60.0
"""How long a result waits for the next poll."""
_IDLE_SECONDS, _MAX_IDLE_COUNT = 30.0, 3
"""A worker's imports take a second, and an atlas sends it a job for each run, its summary and its map."""
FRAME_HEADER_BYTES = 8
_NICENESS, _LARGE_NICENESS = 5, 15
_MIN_STALL_TIMEOUT_SECONDS = 10.0
"""A worker that uses no CPU time for this long, and for the round deadline, is stopped or blocked."""


class ReleaseJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    request: ReleaseRequest
    min_donor_count: int
    """The policy's floor."""
    is_cell_column: bool = False
    """Whether the policy declares that the requested column describes cells."""


class FilterJob(msgspec.Struct, frozen=True, tag=True):
    """Freezes a filter; its result is None."""

    dataset_name: str
    dataset_digest: str
    cell_filter: CellFilter
    is_cell_column: bool = False


class ColumnJob(msgspec.Struct, frozen=True, tag=True):
    """Caches the labels of a column; its result is None."""

    dataset_name: str
    dataset_digest: str
    column: str
    is_cell_column: bool


class SummaryJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    atlas_key: str


class PopulationJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    request: PopulationRequest
    run_id: str
    """Any run of the dataset in the atlas."""
    query: MapQuery
    is_cell_column: bool


Job = ReleaseJob | FilterJob | ColumnJob | SummaryJob | PopulationJob
JobResult = ReleaseContent | Rejected | None


class JobOutput(msgspec.Struct, frozen=True):
    result: JobResult
    source_digest: str | None = None
    """That of the `SourceState` before the job read the source. None if the result does not depend on the source."""


class QueueKey(NamedTuple):
    """Each queue runs one job at a time, so that a small job never waits for a large one."""

    kind: str
    is_large: bool = False


@dataclass
class _JobState:
    queue: QueueKey
    task: asyncio.Task[JobOutput] = field(init=False)


class _IdleWorker(NamedTuple):
    process: asyncio.subprocess.Process
    expiry: asyncio.TimerHandle


class JobQueues:
    """Runs jobs in low-priority processes, outside the queue of the runs."""

    def __init__(self, directory: Path) -> None:
        self._layout = load_layout(directory)
        self._states: dict[Job, _JobState] = {}
        self._locks: defaultdict[QueueKey, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._idle_workers: dict[str, _IdleWorker] = {}
        """By the digest of the only dataset that each has read, oldest first."""

    async def poll_job(self, job: Job, queue: QueueKey) -> ReleaseContent | ReleasePending | None:
        """Start `job` unless it has been started, and wait briefly. Raise `RejectionError` if it has failed.

        An abandoned request may have started the job, so a result from before an edit of the source is discarded.
        """
        state = self._states.get(job) or self._start_job(job, queue)
        await asyncio.wait([state.task], timeout=_WAIT_SECONDS)
        if not state.task.done():
            return ReleasePending(0.0)  # A fraction of the source's blocks would reveal the number of local cells.
        self._forget_job(job, state)
        if state.task.cancelled():
            raise RejectionError("failed", "the dataset has been removed, or a donor has been withdrawn from it")
        if not await asyncio.to_thread(self._is_current, job, output := state.task.result()):
            return ReleasePending(0.0)
        if isinstance(result := output.result, Rejected):
            raise RejectionError(result.kind, result.reason)
        return result

    def _is_current(self, job: Job, output: JobOutput) -> bool:
        if output.source_digest is None:
            return True
        try:
            registration = find_version(self._layout, job.dataset_name, job.dataset_digest)
            return registration.read_source_state().digest == output.source_digest
        except (FedmatchError, OSError):  # The next worker reports it.
            return False

    def cancel_jobs(self, dataset_digests: set[str]) -> None:
        """Kill the workers of these datasets, and discard their results."""
        for job in [job for job in self._states if job.dataset_digest in dataset_digests]:
            self._states.pop(job).task.cancel()
        for digest in dataset_digests:
            self._stop_idle_worker(digest)

    def _start_job(self, job: Job, queue: QueueKey) -> _JobState:
        if sum(state.queue == queue for state in self._states.values()) >= _MAX_QUEUE_LENGTH:
            raise RejectionError("busy", f"{_MAX_QUEUE_LENGTH} jobs for {queue.kind} are queued")
        state = self._states[job] = _JobState(queue)
        state.task = asyncio.create_task(self._run_in_turn(job, state))
        loop = asyncio.get_running_loop()
        state.task.add_done_callback(lambda _: loop.call_later(_RETENTION_SECONDS, self._forget_job, job, state))
        return state

    def _forget_job(self, job: Job, state: _JobState) -> None:
        if self._states.get(job) is state:
            del self._states[job]

    async def _run_in_turn(self, job: Job, state: _JobState) -> JobOutput:
        async with self._locks[state.queue]:
            return await self._run_worker(job, state)

    async def _take_worker(self, job: Job, queue: QueueKey) -> asyncio.subprocess.Process:
        """Return the idle worker of the job's dataset, or else a new one. A large job needs another niceness."""
        if not queue.is_large and (idle := self._idle_workers.pop(job.dataset_digest, None)):
            idle.expiry.cancel()
            if idle.process.returncode is None:
                return idle.process
        arguments = (str(self._layout.directory), str(_LARGE_NICENESS if queue.is_large else _NICENESS))
        command = (sys.executable, "-P", "-m", "fedmatch.site.daemon.release_worker", *arguments)
        pipe = asyncio.subprocess.PIPE
        return await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)

    def _keep_idle_worker(self, digest: str, worker: asyncio.subprocess.Process) -> None:
        self._stop_idle_worker(digest)
        expiry = asyncio.get_running_loop().call_later(_IDLE_SECONDS, self._stop_idle_worker, digest)
        self._idle_workers[digest] = _IdleWorker(worker, expiry)
        if len(self._idle_workers) > _MAX_IDLE_COUNT:
            self._stop_idle_worker(next(iter(self._idle_workers)))

    def _stop_idle_worker(self, digest: str) -> None:
        if idle := self._idle_workers.pop(digest, None):
            idle.expiry.cancel()
            _kill_worker(idle.process)

    async def _run_worker(self, job: Job, state: _JobState) -> JobOutput:
        worker, is_reusable = await self._take_worker(job, state.queue), False
        timeout_seconds = max(self._layout.config.round_deadline_seconds, _MIN_STALL_TIMEOUT_SECONDS)
        output = asyncio.create_task(_exchange_messages(worker, job))
        stall = asyncio.create_task(_wait_for_stall(worker.pid, timeout_seconds))
        try:
            await asyncio.wait([output, stall], return_when=asyncio.FIRST_COMPLETED)
            if not output.done():
                return JobOutput(Rejected("unavailable", f"reading the cells has stalled for {timeout_seconds:g} s"))
            is_reusable = not (isinstance(output.result().result, Rejected) or state.queue.is_large)
            if not is_reusable:
                _kill_worker(worker)
                await worker.wait()
            return output.result()
        finally:
            output.cancel()
            stall.cancel()
            if is_reusable:
                self._keep_idle_worker(job.dataset_digest, worker)
            else:
                _kill_worker(worker)


def _kill_worker(worker: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        worker.kill()


def encode_frame(message: Job | JobOutput) -> bytes:
    data = msgspec.msgpack.encode(message)
    return len(data).to_bytes(FRAME_HEADER_BYTES) + data


async def _exchange_messages(worker: asyncio.subprocess.Process, job: Job) -> JobOutput:
    assert worker.stdin and worker.stdout
    worker.stdin.write(encode_frame(job))
    try:
        data = await worker.stdout.readexactly(int.from_bytes(await worker.stdout.readexactly(FRAME_HEADER_BYTES)))
    except asyncio.IncompleteReadError:
        return JobOutput(Rejected("unavailable", f"the release worker exited with code {await worker.wait()}"))
    return msgspec.msgpack.decode(data, type=JobOutput)


async def _wait_for_stall(process_id: int, timeout_seconds: float) -> None:
    """Return once the process has used no CPU time for `timeout_seconds`."""
    cpu_seconds, idle_seconds = 0.0, 0.0
    while idle_seconds < timeout_seconds:
        await asyncio.sleep(_WAIT_SECONDS)
        previous_seconds = cpu_seconds
        with suppress(psutil.NoSuchProcess):
            cpu_seconds = sum(psutil.Process(process_id).cpu_times()[:2])
        idle_seconds = idle_seconds + _WAIT_SECONDS if cpu_seconds == previous_seconds else 0.0
