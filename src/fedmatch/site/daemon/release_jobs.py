"""Queues the jobs of releases and filters. No state has to survive a restart, because whoever needs a result polls."""

import asyncio
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from fedmatch.errors import FedmatchError
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import Rejected, ReleasePending
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.site.daemon.workers.job_pool import JobWorkerPool
from fedmatch.site.daemon.workers.jobs import Job, JobOutput, ReleaseJob
from fedmatch.site.storage.catalog import find_version
from fedmatch.site.storage.layout import load_layout

_WAIT_SECONDS = 1.0
_MAX_QUEUE_LENGTH = 256
_ABANDONMENT_SECONDS = 30.0
"""A job that nobody has polled for this long loses its turn."""
_MIN_BACKLOG_COUNT = 4
"""While a queue has this many unfinished jobs, its releases have the lowest CPU priority, like a large one."""
_RETENTION_SECONDS = 60.0
"""How long a result waits for the next poll."""


class QueueKey(NamedTuple):
    """Each queue runs one job at a time, so that a small job never waits for a large one."""

    kind: str
    is_large: bool = False


@dataclass
class _JobState:
    queue: QueueKey
    poll_time: float = field(init=False)
    task: asyncio.Task[JobOutput] = field(init=False)


class JobQueues:
    """Runs jobs in low-priority processes, outside the queue of the runs."""

    def __init__(self, directory: Path) -> None:
        self._layout = load_layout(directory)
        self._states: dict[Job, _JobState] = {}
        self._locks: defaultdict[QueueKey, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.workers = JobWorkerPool(self._layout)

    async def poll_job(
        self, job: Job, queue: QueueKey, wait_seconds: float | None = None
    ) -> ReleaseContent | ReleasePending | None:
        """Start `job` unless it has been started, and wait briefly. Raise `RejectionError` if it has failed.

        An abandoned request may have started the job, so a result from before an edit of the source is discarded.
        """
        state = self._states.get(job) or self._start_job(job, queue)
        state.poll_time = time.monotonic()
        await asyncio.wait([state.task], timeout=wait_seconds or _WAIT_SECONDS)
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
        self.workers.stop_idle_workers(dataset_digests)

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
            if time.monotonic() - state.poll_time > _ABANDONMENT_SECONDS:
                self._forget_job(job, state)
                return JobOutput(Rejected("busy", "the job was abandoned before its turn"))
            job_count = sum(other.queue == state.queue and not other.task.done() for other in self._states.values())
            is_backlog = isinstance(job, ReleaseJob) and job_count >= _MIN_BACKLOG_COUNT
            return await self.workers.execute_job(job, is_large=state.queue.is_large, is_backlog=is_backlog)
