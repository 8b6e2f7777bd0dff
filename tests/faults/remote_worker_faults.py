"""Recorded remote workers, and their faults. The recorded target of such a fault is the workers' site."""

import signal
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace as replace_fields

from msgspec.structs import replace

from fedmatch.deploy.nodes import get_start_arguments
from fedmatch.deploy.ports import HOST, PortReservations
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.workers import (
    WorkerConfig,
    admit_worker,
    get_worker_directory,
    read_worker_config,
    write_worker_config,
)
from tests.faults.cluster import start_module
from tests.faults.scenarios import BOTH_SIDES, ScenarioKind, request_withdrawn_data
from tests.system.commands import wait_until

_WORKER_COUNT = 2
_ALL_WORKERS_PROBABILITY = 0.3
_READY_TIMEOUT_SECONDS = 60.0
_WITHDRAWN_RUN_COUNT = 3


class RecordedWorker:
    """A worker that its site dials through a relay."""

    def __init__(self, cluster, site, name):
        self.name, self.process, self._reservations = name, None, PortReservations()
        port = self._reservations.reserve_port()
        self._directory, self._record_path = (
            cluster.directory / "workers" / name,
            cluster.record_directory / f"{name}.jsonl",
        )
        admit_worker(site.directory, WorkerConfig(name, HOST, port, HOST), self._directory)
        directory, relay_port = (
            get_worker_directory(site.directory, name),
            cluster.network.open_relay(site.name, name, port),
        )
        write_worker_config(directory, replace(read_worker_config(directory), port=relay_port))

    def start_process(self):
        with self._record_path.open("ab") as record, self._directory.with_suffix(".log").open("ab") as log:
            arguments = get_start_arguments("worker", self._directory)
            self.process = start_module("worker_recorder", *arguments, stdout=record, stderr=log)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def is_ready(self):
        """Whether its last process has told the site so."""
        content = self._record_path.read_bytes()
        return content.rfind(b'"event":"ready"') > content.rfind(b'"event":"start"') and self.process.poll() is None


def start_remote_workers(cluster, sites, stack):
    """Give each of `sites` its workers, which end when `stack` is closed."""
    for site in sites:
        for number in range(1, _WORKER_COUNT + 1):
            worker = RecordedWorker(cluster, site, f"{site.name}-worker-{number}")
            worker.start_process()
            stack.callback(worker.kill_process)
            site.remote_workers.append(worker)


def wait_for_workers(site):
    """Raise an error unless every worker has joined again after the earlier faults."""
    wait_until(lambda: all(worker.is_ready() for worker in site.remote_workers), _READY_TIMEOUT_SECONDS)


@contextmanager
def _keep_worker_down(fault, worker):
    worker.kill_process()
    yield
    worker.start_process()


@contextmanager
def _keep_worker_stopped(fault, worker):
    worker.process.send_signal(signal.SIGSTOP)
    yield
    worker.process.send_signal(signal.SIGCONT)


def _cut_off_worker(fault, worker):
    link = fault.node.name, worker.name
    return fault.cluster.network.block_directions(fault.generator.choice([[link, link[::-1]], [link], [link[::-1]]]))


_DISTURBANCES = {
    "killed-remote-worker": _keep_worker_down,
    "stopped-remote-worker": _keep_worker_stopped,
    "partitioned-remote-worker": _cut_off_worker,
}


@contextmanager
def _disturb_workers(fault):
    workers = fault.node.remote_workers
    if fault.generator.random() >= _ALL_WORKERS_PROBABILITY:
        workers = [fault.generator.choice(workers)]
    with fault.record_period(workers=[worker.name for worker in workers]), ExitStack() as stack:
        for worker in workers:
            stack.enter_context(_DISTURBANCES[fault.kind](fault, worker))
        yield


def disturb_remote_workers(fault):
    wait_for_workers(fault.node)
    with _disturb_workers(fault):
        time.sleep(fault.draw_stall_seconds())


def withdraw_donor_during_worker_fault(scenario):
    """The workers hold runs of the dataset when they fail, and return only after the withdrawal."""
    site, researcher, dataset = getattr(scenario, scenario.dataset.side), scenario.researcher, scenario.dataset
    digest = find_registration(load_layout(site.node.directory), dataset.name).info.digest
    site.writer.write_event("dataset-digest", site=site.node.name, dataset=dataset.name, digest=digest)
    wait_for_workers(site.node)
    later_plan = researcher.plan_job(scenario.job)
    run_id, *_ = [researcher.submit_job(scenario.job) for _ in range(_WITHDRAWN_RUN_COUNT)]
    if run_id:
        researcher.retry_call(lambda: researcher.client.get_status(run_id).rounds or None)
    worker_fault = replace_fields(site, kind=site.generator.choice(list(_DISTURBANCES)), is_part=True)
    with _disturb_workers(worker_fault), site.record_period():
        is_confirmed = site.steward.withdraw_donor(site.node, dataset)
    request_withdrawn_data(scenario, later_plan)
    if not is_confirmed:
        researcher.retry_call(lambda: site.steward.withdraw_donor(site.node, dataset) or None)


REMOTE_WORKER_FAULTS = dict.fromkeys(_DISTURBANCES, (disturb_remote_workers, ("site",)))
REMOTE_WORKER_SCENARIOS = {
    "withdrawal-during-worker-fault": ScenarioKind(withdraw_donor_during_worker_fault, 0, BOTH_SIDES)
}
