"""Starts, supervises and replaces the worker processes, and assigns each run to one."""

import logging
import threading
import time
from collections.abc import Collection

from prometheus_client import Gauge

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.protocol.spec import Spec
from fedmatch.site.daemon.computation import EncodedModel, RunModel, create_executors
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.workers.process import RemoteModel, WorkerProcess
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)
_READY_WORKERS = Gauge("fedmatch_site_workers", "Worker processes that are ready for runs.")
_MIN_METACELL_COUNT = 20_000
"""By default, a site starts workers only for a dataset of this size. Each costs 100 MiB and 1.5 s of CPU time."""
_SILENCE_TIMEOUT_SECONDS = 5.0
_START_TIMEOUT_SECONDS = 600.0
"""Without a writable kernel cache, a worker has to compile."""
_MAX_RESTART_DELAY_SECONDS = 60.0


class WorkerPool:
    """While no worker is ready, new runs compute in the site process. All methods are thread-safe."""

    def __init__(self, layout: SiteLayout, registry: DatasetRegistry, thread_count: int) -> None:
        self._layout, self._registry, self._thread_count = layout, registry, thread_count
        self._executors = create_executors(thread_count)
        self._workers: list[WorkerProcess] = []
        self._supervisor_count = 0
        self._condition = threading.Condition()
        self.are_kernels_cached = threading.Event()
        """Workers wait for it, so that only the site process compiles."""
        _READY_WORKERS.set_function(lambda: len(self.list_ready_workers()))

    def start_workers(self) -> None:
        """Start the workers that the configuration or the current datasets need and that do not exist yet."""
        worker_count = self._layout.config.worker_count
        if worker_count is None:
            is_large = any(info.metacell_count >= _MIN_METACELL_COUNT for info in self._registry.list_datasets())
            worker_count = self._thread_count // 2 * is_large
        with self._condition:
            while self._supervisor_count < worker_count:
                self._supervisor_count += 1
                threading.Thread(target=self._supervise_continuously, daemon=True).start()

    def wait_until_ready(self, timeout_seconds: float) -> None:
        with self._condition:
            self._condition.wait_for(lambda: len(self.list_ready_workers()) == self._supervisor_count, timeout_seconds)

    def list_ready_workers(self) -> list[WorkerProcess]:
        with self._condition:
            return [worker for worker in self._workers if worker.is_ready]

    def create_model(self, dataset: PreparedDataset, spec: Spec, selection: Selection | None) -> RunModel:
        with self._condition:
            if workers := self.list_ready_workers():
                return RemoteModel(min(workers, key=lambda worker: len(worker.models)), dataset.digest, spec, selection)
        return EncodedModel(self._executors, dataset, spec, selection)

    def replace_workers(self, dataset_digests: Collection[str]) -> None:
        """Kill the workers that have read any of these datasets. Their other runs repeat one round."""
        with self._condition:
            for worker in self._workers:
                if not worker.dataset_digests.isdisjoint(dataset_digests):
                    worker.process.kill()

    def _supervise_continuously(self) -> None:
        failure_count = 0
        while True:
            try:
                self._supervise_worker(WorkerProcess(self._thread_count, self._layout.dataset_roots))
                failure_count = 0
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot start a worker process: %s", error)
                time.sleep(min(2**failure_count, _MAX_RESTART_DELAY_SECONDS))
                failure_count += 1

    def _supervise_worker(self, worker: WorkerProcess) -> None:
        """Return when `worker` has ended. Raise an exception if it has never been ready."""
        with self._condition:
            self._workers.append(worker)
        try:
            self._initialize_worker(worker)
            _LOGGER.info("worker process %d is ready", worker.process.pid)
            self._receive_heartbeats(worker)
        finally:
            with self._condition:
                self._workers.remove(worker)
            worker.process.kill()
            _LOGGER.warning("worker process %d has ended with code %d", worker.process.pid, worker.process.wait())

    def _receive_heartbeats(self, worker: WorkerProcess) -> None:
        try:
            while True:
                for digest in worker.receive_report(_SILENCE_TIMEOUT_SECONDS):
                    self._registry.report_damage(digest)
        except TimeoutError:
            _LOGGER.warning("worker process %d has been silent for %d s", worker.process.pid, _SILENCE_TIMEOUT_SECONDS)
        except ConnectionError:
            return

    def _initialize_worker(self, worker: WorkerProcess) -> None:
        self.are_kernels_cached.wait()
        # This precedes reading the withdrawals, so that `replace_workers` sees the digest if one is added meanwhile.
        worker.dataset_digests.update(info.digest for info in self._registry.list_datasets()[-1:])
        worker.control.send_object([d for d in worker.dataset_digests if not list_withdrawals(self._layout, d)])
        if worker.receive_report(_START_TIMEOUT_SECONDS) != NODE_VERSION:
            raise UnavailableError("another release of fedmatch has been installed; restart the site")
        with self._condition:
            worker.is_ready = True
            self._condition.notify_all()
