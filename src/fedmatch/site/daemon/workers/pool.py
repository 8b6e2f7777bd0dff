"""Starts, supervises and replaces a site's workers."""

import asyncio
import logging
from collections.abc import Callable, Collection, Sequence
from contextlib import AbstractAsyncContextManager, closing, suppress
from functools import partial
from weakref import WeakSet

from prometheus_client import Gauge

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import FedmatchError
from fedmatch.method.self_test import check_kernels
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.workers.base import RunInputs, Worker
from fedmatch.site.daemon.workers.connection import ConnectedWorker
from fedmatch.site.daemon.workers.local import start_local_worker
from fedmatch.site.daemon.workers.model import PooledModel
from fedmatch.site.daemon.workers.threads import ThreadWorker
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_READY_WORKERS = Gauge("fedmatch_site_workers", "Workers that are ready for runs.")
_MIN_METACELL_COUNT = 20_000
"""By default, a site starts workers only for a dataset of this size. Each costs 100 MiB and 1.5 s of CPU time."""
_START_WAIT_SECONDS = 10.0
"""A starting site waits this long for its workers, so that it need not load the datasets into its own process."""
_MAX_RESTART_DELAY_SECONDS = 60.0

_Connect = Callable[[], AbstractAsyncContextManager[ConnectedWorker]]


class WorkerPool:
    """While no worker is ready, the site's own threads compute. Only `create_model` may be called outside the loop."""

    def __init__(self, layout: SiteLayout, registry: DatasetRegistry, thread_count: int) -> None:
        self._layout, self._registry, self._thread_count = layout, registry, thread_count
        self._loop = asyncio.get_running_loop()
        self._own_threads = ThreadWorker(max(thread_count // 4, 2), thread_count)
        self._workers: list[ConnectedWorker] = []
        self._supervisors: list[asyncio.Task[None]] = []
        self._models = WeakSet[PooledModel]()
        self._are_kernels_cached, self._is_worker_added = asyncio.Event(), asyncio.Event()
        _READY_WORKERS.set_function(lambda: len(self._list_ready_workers()))

    async def start(self) -> None:
        """Check the kernels, which the workers await so that only one process compiles. Then wait for the workers."""
        self.add_missing_workers()
        await asyncio.to_thread(check_kernels)
        self._are_kernels_cached.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(_START_WAIT_SECONDS):
                while len(self._list_ready_workers()) < len(self._supervisors):
                    await self._is_worker_added.wait()
                    self._is_worker_added.clear()

    def add_missing_workers(self) -> None:
        """Start the workers that the configuration or the current datasets need and that do not exist yet."""
        worker_count = self._layout.config.worker_count
        if worker_count is None:
            is_large = any(info.metacell_count >= _MIN_METACELL_COUNT for info in self._registry.list_datasets())
            worker_count = self._thread_count // 2 * is_large
        while len(self._supervisors) < worker_count:
            connect = partial(start_local_worker, self._thread_count, self._layout.dataset_roots)
            self._supervisors.append(asyncio.create_task(self._supervise_continuously(connect)))

    def create_model(self, dataset: PreparedDataset, record: RunRecord, selection: Selection | None) -> PooledModel:
        model = PooledModel(record, RunInputs(dataset, record.request.spec, selection), self._list_workers, self._loop)
        self._loop.call_soon_threadsafe(self._models.add, model)
        return model

    def list_slow_runs(self, min_seconds: float) -> tuple[str, ...]:
        """Return the runs whose current call has been executing for longer than `min_seconds`."""
        queues = (queue for worker in (self._own_threads, *self._workers) for queue in (worker.steps, worker.results))
        return tuple(run_id for queue in queues for run_id in queue.list_slow_runs(min_seconds))

    def is_stalled(self, min_seconds: float) -> bool:
        """Return whether slow runs occupy all slots for steps, or all slots for results."""
        return any(
            all(len(queue.list_slow_runs(min_seconds)) == queue.slot_count for queue in queues)
            for queues in zip(*((worker.steps, worker.results) for worker in self._list_workers()), strict=True)
        )

    def replace_workers(self, dataset_digests: Collection[str]) -> None:
        """End the workers that have read any of these erased datasets. Their other runs move."""
        for model in self._models:
            model.is_erased |= model.inputs.dataset.digest in dataset_digests
        for worker in self._workers:
            if not worker.dataset_digests.isdisjoint(dataset_digests):
                worker.close()

    def _list_ready_workers(self) -> list[ConnectedWorker]:
        return [worker for worker in self._workers if worker.is_ready]

    def _list_workers(self) -> Sequence[Worker]:
        return self._list_ready_workers() or [self._own_threads]

    async def _supervise_continuously(self, connect: _Connect) -> None:
        failure_count = 0
        while True:
            try:
                async with connect() as worker:
                    with closing(worker):
                        await self._supervise_worker(worker)
                failure_count = 0
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot start a worker: %s", error)
                await asyncio.sleep(min(2**failure_count, _MAX_RESTART_DELAY_SECONDS))
                failure_count += 1

    async def _supervise_worker(self, worker: ConnectedWorker) -> None:
        """Return when `worker` has ended. Raise an exception if it has never been ready."""
        await self._are_kernels_cached.wait()
        self._workers.append(worker)
        try:
            # Noted before the withdrawals are read, so that `replace_workers` sees a digest if one is added meanwhile.
            worker.dataset_digests.update(digests := [info.digest for info in self._registry.list_datasets()[-1:]])
            withdrawn_digests = {item.digest for item in await asyncio.to_thread(list_withdrawals, self._layout)}
            await worker.initialize(set(digests) - withdrawn_digests)
            _LOGGER.info("%s is ready", worker.name)
            self._is_worker_added.set()
            await worker.receive_messages(self._registry.report_damage)
        finally:
            self._workers.remove(worker)
