"""The local workers that compute jobs. They take no runs, whose steps would wait for a job's GIL."""

import asyncio
import logging
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import NamedTuple
from weakref import WeakKeyDictionary

import psutil

from fedmatch.protocol.messages import Rejected
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.jobs import Job, JobOutput
from fedmatch.site.daemon.workers.local import LocalWorker, start_local_worker
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_IDLE_SECONDS, _MAX_IDLE_COUNT = 30.0, 3
"""A worker's imports take a second, and an atlas sends it a job for each run, its summary and its map."""
_NICENESS, _BULK_NICENESS = 10, 9
"""The niceness of the process, like that of the runs' results, and added to that for a large job or one of a backlog.
"""
_MIN_STALL_TIMEOUT_SECONDS = 10.0
"""A worker that uses no CPU time for this long, and for the round deadline, is stopped or blocked."""
_POLL_SECONDS = 1.0


class _WorkerKey(NamedTuple):
    """A large job takes no worker of the small ones, which would then wait for the start of another."""

    dataset_digest: str
    """The dataset of the worker's last job."""
    is_large: bool


class _IdleWorker(NamedTuple):
    worker: LocalWorker
    expiry: asyncio.TimerHandle


class JobWorkerPool:
    """Each worker computes one job at a time, of any dataset. It ends when one that it has read is erased."""

    def __init__(self, layout: SiteLayout) -> None:
        self._layout = layout
        self._idle_workers: dict[_WorkerKey, _IdleWorker] = {}
        """Oldest first."""
        self._read_digests = WeakKeyDictionary[object, set[str]]()
        """By process, the datasets that each reusable worker has read."""

    async def execute_job(self, job: Job, *, is_large: bool, is_backlog: bool) -> JobOutput:
        """Cancelling the call kills its worker, and so does a rejection."""
        worker, is_reusable = await self._take_worker(key := _WorkerKey(job.dataset_digest, is_large)), False
        self._read_digests.setdefault(worker.process, set()).add(job.dataset_digest)
        try:
            worker.channel.send_message(messages.ExecuteJob(0, job, _BULK_NICENESS * (is_large or is_backlog)))
            output = await self._receive_output(worker)
            is_reusable = not isinstance(output.result, Rejected) and worker.process in self._read_digests
            return output
        finally:
            if is_reusable:
                self._keep_idle_worker(key, worker)
            else:
                worker.kill()

    def stop_idle_workers(self, dataset_digests: Collection[str]) -> None:
        """Kill the workers that have read one of these datasets. A busy one first finishes its job."""
        for process, digests in list(self._read_digests.items()):
            if not digests.isdisjoint(dataset_digests):
                del self._read_digests[process]
        idle_workers = self._idle_workers.items()
        self._kill_idle_workers([key for key, idle in idle_workers if idle.worker.process not in self._read_digests])

    def _kill_idle_workers(self, keys: Iterable[_WorkerKey]) -> None:
        for key in keys:
            if worker := self._remove_idle_worker(key):
                worker.kill()

    async def _receive_output(self, worker: LocalWorker) -> JobOutput:
        """Pings cannot detect a stall: a working job may hold the GIL for seconds, and a blocked one releases it."""
        timeout_seconds = max(self._layout.config.round_deadline_seconds, _MIN_STALL_TIMEOUT_SECONDS)
        reply = asyncio.create_task(worker.channel.receive_message())
        stall = asyncio.create_task(_wait_for_stall(worker.process.pid, timeout_seconds))
        try:
            await asyncio.wait([reply, stall], return_when=asyncio.FIRST_COMPLETED)
            if not reply.done():
                return JobOutput(Rejected("unavailable", f"reading the cells has stalled for {timeout_seconds:g} s"))
            if isinstance(output := reply.result().output, JobOutput):
                return output
            _LOGGER.error("a job has failed in worker process %d: %s", worker.process.pid, output.text)
            return JobOutput(Rejected("unavailable", "reading the cells has failed; see the site's log"))
        except ConnectionError:
            return JobOutput(Rejected("unavailable", f"the worker exited with code {await worker.kill()}"))
        finally:
            reply.cancel()
            stall.cancel()

    async def _take_worker(self, key: _WorkerKey) -> LocalWorker:
        keys = (other for other in self._idle_workers if other.is_large == key.is_large)
        if worker := self._remove_idle_worker(key if key in self._idle_workers else next(keys, key)):
            if worker.process.poll() is None:
                return worker
            worker.kill()
        return await start_local_worker(self._layout, 1, _NICENESS)

    def _remove_idle_worker(self, key: _WorkerKey) -> LocalWorker | None:
        if (idle := self._idle_workers.pop(key, None)) is None:
            return None
        idle.expiry.cancel()
        return idle.worker

    def _keep_idle_worker(self, key: _WorkerKey, worker: LocalWorker) -> None:
        self._kill_idle_workers([key])
        expiry = asyncio.get_running_loop().call_later(_IDLE_SECONDS, self._kill_idle_workers, [key])
        self._idle_workers[key] = _IdleWorker(worker, expiry)
        self._kill_idle_workers(list(self._idle_workers)[:-_MAX_IDLE_COUNT])


async def _wait_for_stall(process_id: int, timeout_seconds: float) -> None:
    """Return once the process has used no CPU time for `timeout_seconds`."""
    cpu_seconds, idle_seconds = 0.0, 0.0
    while idle_seconds < timeout_seconds:
        await asyncio.sleep(_POLL_SECONDS)
        previous_seconds = cpu_seconds
        with suppress(psutil.NoSuchProcess):
            cpu_seconds = sum(psutil.Process(process_id).cpu_times()[:2])
        idle_seconds = idle_seconds + _POLL_SECONDS if cpu_seconds == previous_seconds else 0.0
