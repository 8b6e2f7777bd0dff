"""One-core remote workers of a site of a local cluster, and their faults."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.wide_area import start_relay
from fedmatch.client import Client
from fedmatch.deploy.nodes import get_start_arguments
from fedmatch.deploy.ports import HOST, PortReservations
from fedmatch.site.storage.workers import (
    WorkerConfig,
    admit_worker,
    get_worker_directory,
    list_worker_directories,
    remove_worker,
    write_worker_config,
)

FAULTS = ("kill", "freeze", "cut")
_READY_TIMEOUT_SECONDS = 600
_RELAY_BITS_PER_SECOND = 10e9


@contextmanager
def pin_to_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes and threads that start meanwhile inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


class RemoteWorkers(ExitStack):
    """Admits and starts workers for the site in `site_directory`, and removes them on exit."""

    def __init__(self, site_directory: Path) -> None:
        super().__init__()
        self._site_directory, self._reservations = site_directory, PortReservations()
        self._root = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.processes: list[psutil.Process] = []
        self._relays: list[psutil.Process] = []
        self.revoke_workers()
        self.callback(self.revoke_workers)

    def revoke_workers(self) -> None:
        for directory in list_worker_directories(self._site_directory):
            remove_worker(self._site_directory, directory.name)

    def start_worker(self, core: int, *, has_relay: bool = False) -> None:
        config = WorkerConfig(f"core-{core}", HOST, self._reservations.reserve_port(), HOST)
        admit_worker(self._site_directory, config, self._root / config.name)
        if has_relay:
            url = f"https://{HOST}:{config.port}"
            process_id, ports = self.enter_context(start_relay([url], 0.0, _RELAY_BITS_PER_SECOND))
            self._relays.append(psutil.Process(process_id))
            directory = get_worker_directory(self._site_directory, config.name)
            write_worker_config(directory, replace(config, port=ports[url]))
        command = [sys.executable, "-m", "fedmatch", *get_start_arguments("worker", self._root / config.name)]
        with pin_to_cores([core]):
            process = self.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.callback(process.kill)
        self.processes.append(psutil.Process(process.pid))

    def inject_fault(self, fault: str) -> None:
        """Hit the first worker. `cut` stops its relay, so that both ends run and neither sees the connection close."""
        if fault == "kill":
            self.processes[0].kill()
        else:
            (self._relays if fault == "cut" else self.processes)[0].suspend()

    def count_transferred_bytes(self) -> tuple[int, int]:
        """Return what all workers have read and written. Once ready, a worker uses no file."""
        counters = [process.io_counters() for process in self.processes]
        return sum(item.read_chars for item in counters), sum(item.write_chars for item in counters)


def wait_for_workers(client: Client, site: str, worker_count: int) -> None:
    deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
    while {s.name: s.worker_counts for s in client.get_overviews()[0].sites}[site] != (worker_count, worker_count):
        if time.monotonic() > deadline:
            raise TimeoutError(f"site {site} does not report {worker_count} ready workers")
        time.sleep(0.1)
