"""Starts, supervises and replaces a site's workers."""

import asyncio
import logging
from collections.abc import Callable, Collection
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from pathlib import Path
from weakref import WeakSet

from prometheus_client import Gauge

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import FedmatchError
from fedmatch.method.self_test import check_kernels
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.workers.base import RunInputs
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.connection import ConnectedWorker
from fedmatch.site.daemon.workers.local import open_local_channel
from fedmatch.site.daemon.workers.model import PooledModel
from fedmatch.site.daemon.workers.remote.dialer import dial_worker
from fedmatch.site.daemon.workers.remote.sender import DatasetServer
from fedmatch.site.daemon.workers.selection import WorkerSelector
from fedmatch.site.daemon.workers.threads import ThreadWorker
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.workers import WORKER_FILE, list_worker_directories

_LOGGER = logging.getLogger(__name__)
_READY_WORKERS = Gauge("fedmatch_site_workers", "Workers that are ready for runs.")
_EXPECTED_WORKERS = Gauge("fedmatch_site_expected_workers", "Local and admitted remote workers.")
_MIN_METACELL_COUNT = 20_000
"""By default, a site starts workers only for a dataset of this size. Each costs 100 MiB and 1.5 s of CPU time."""
_START_WAIT_SECONDS = 10.0
"""A starting site waits this long for its workers, so that it need not load the datasets into its own process."""
_MIN_DELAY_SECONDS, _MAX_REDIAL_DELAY_SECONDS, _MAX_RESTART_DELAY_SECONDS = 0.25, 2.0, 60.0
_POLL_SECONDS = 1.0

_Connect = Callable[[], AbstractAsyncContextManager[Channel]]


class WorkerPool:
    """While no worker is ready, the site's own threads compute."""

    def __init__(self, layout: SiteLayout, registry: DatasetRegistry, thread_count: int) -> None:
        self._layout, self._registry, self._thread_count = layout, registry, thread_count
        self._own_threads = ThreadWorker(max(thread_count // 4, 2), thread_count)
        self._workers: list[ConnectedWorker] = []
        self._selector = WorkerSelector(self._list_ready_workers, self._own_threads)
        self._supervisors: list[asyncio.Task[None]] = []
        self._remote_supervisors: dict[tuple[Path, bytes], asyncio.Task[None]] = {}
        """The supervisor tasks by the directory and the content of its `WORKER_FILE`."""
        self._dataset_server = DatasetServer(layout, registry.report_damage)
        self._models = WeakSet[PooledModel]()
        self._are_kernels_cached, self._is_worker_added = asyncio.Event(), asyncio.Event()
        _READY_WORKERS.set_function(lambda: self.count_workers()[0])
        _EXPECTED_WORKERS.set_function(lambda: self.count_workers()[1])

    def count_workers(self) -> tuple[int, int]:
        """Return the number of ready workers, and that of the local and the admitted remote ones."""
        return len(self._list_ready_workers()), len(self._supervisors) + len(self._remote_supervisors)

    async def start(self) -> None:
        """Check the kernels, which the workers await so that only one process compiles. Wait for the local ones."""
        self.add_missing_workers()
        await asyncio.to_thread(check_kernels)
        self._are_kernels_cached.set()
        self._follower = asyncio.create_task(self._follow_remote_workers())
        with suppress(TimeoutError):
            async with asyncio.timeout(_START_WAIT_SECONDS):
                while len(self._list_ready_workers()) < len(self._supervisors):
                    await self._is_worker_added.wait()
                    self._is_worker_added.clear()

    def add_missing_workers(self) -> None:
        """Start the local workers that the configuration or the current datasets need and that are missing."""
        worker_count = self._layout.config.worker_count
        if worker_count is None:
            is_large = any(info.metacell_count >= _MIN_METACELL_COUNT for info in self._registry.list_datasets())
            worker_count = self._thread_count // 2 * is_large
        while len(self._supervisors) < worker_count:
            connect = partial(open_local_channel, self._layout, max(self._thread_count // worker_count, 1))
            name = f"process {len(self._supervisors) + 1}"
            self._supervisors.append(
                asyncio.create_task(self._supervise_continuously(name, connect, _MAX_RESTART_DELAY_SECONDS))
            )

    def create_model(self, dataset: PreparedDataset, record: RunRecord, selection: Selection | None) -> PooledModel:
        model = PooledModel(record, RunInputs(dataset, record.request.spec, selection), self._selector)
        self._models.add(model)
        return model

    def list_slow_runs(self, min_seconds: float) -> tuple[str, ...]:
        """Return the runs whose current call has been executing for longer than `min_seconds`."""
        queues = (queue for worker in (self._own_threads, *self._workers) for queue in (worker.steps, worker.results))
        return tuple(run_id for queue in queues for run_id in queue.list_slow_runs(min_seconds))

    def is_stalled(self, min_seconds: float) -> bool:
        """Return whether slow runs occupy all slots for steps, or all slots for results."""
        workers = self._selector.list_usable_workers()
        return any(
            all(worker.get_queue(is_result).is_stalled(min_seconds) for worker in workers)
            for is_result in (False, True)
        )

    def replace_workers(self, dataset_digests: Collection[str]) -> None:
        """End the workers that have read any of these erased datasets. Their other runs move."""
        self._dataset_server.free_datasets()
        for model in self._models:
            model.is_erased |= model.inputs.dataset.digest in dataset_digests
        for worker in self._workers:
            if not worker.dataset_digests.isdisjoint(dataset_digests):
                worker.close()

    def _list_ready_workers(self) -> list[ConnectedWorker]:
        return [worker for worker in self._workers if worker.is_ready]

    async def _follow_remote_workers(self) -> None:
        while True:
            with suppress(OSError):
                keys = await asyncio.to_thread(_read_remote_keys, self._layout.directory)
                for key in self._remote_supervisors.keys() - keys:
                    self._remote_supervisors.pop(key).cancel()
                for directory, content in keys - self._remote_supervisors.keys():
                    connect = partial(dial_worker, directory)
                    supervisor = self._supervise_continuously(directory.name, connect, _MAX_REDIAL_DELAY_SECONDS)
                    self._remote_supervisors[directory, content] = asyncio.create_task(supervisor)
            await asyncio.sleep(_POLL_SECONDS)

    async def _supervise_continuously(self, name: str, connect: _Connect, max_delay_seconds: float) -> None:
        delay_seconds, logged_cause = _MIN_DELAY_SECONDS, None
        while True:
            worker = None
            try:
                async with connect() as channel:
                    read_data, report_damage = self._dataset_server.read_data, self._registry.report_damage
                    await self._supervise_worker(
                        worker := ConnectedWorker(f"worker {name}", channel, read_data, report_damage)
                    )
            except (FedmatchError, OSError) as error:
                if worker and worker.is_initialized:
                    delay_seconds, logged_cause = _MIN_DELAY_SECONDS, None
                if logged_cause != (logged_cause := str(error)):
                    _LOGGER.warning("worker %s is unavailable: %s", name, error)
            except Exception:
                _LOGGER.exception("cannot supervise worker %s", name)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, max_delay_seconds)

    async def _supervise_worker(self, worker: ConnectedWorker) -> None:
        def announce_worker() -> None:
            _LOGGER.info("%s is ready", worker.name)
            self._is_worker_added.set()

        await self._are_kernels_cached.wait()
        self._workers.append(worker)
        try:
            # Noted before the withdrawals are read, so that `replace_workers` sees a digest if one is added meanwhile.
            worker.dataset_digests.update(digests := {info.digest for info in self._registry.list_datasets()[-1:]})
            withdrawn_digests = {item.digest for item in await asyncio.to_thread(list_withdrawals, self._layout)}
            await worker.serve_channel(digests - withdrawn_digests, announce_worker)
        finally:
            self._workers.remove(worker)


def _read_remote_keys(site_directory: Path) -> set[tuple[Path, bytes]]:
    return {(path, (path / WORKER_FILE).read_bytes()) for path in list_worker_directories(site_directory)}
