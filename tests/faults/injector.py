"""Injects a seeded sequence of overlapping faults into a recorded cluster, while a steward exports results."""

import itertools
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import psutil

from fedmatch.protocol.api import MAX_LIST_COUNT
from tests.faults.catch_up_scenarios import CATCH_UP_SCENARIOS
from tests.faults.disks import back_up_disks
from tests.faults.fault_model import FaultModel
from tests.faults.file_datasets import prepare_file_dataset
from tests.faults.gate import list_held_messages
from tests.faults.membership_faults import MEMBERSHIP_FAULTS, MEMBERSHIP_SCENARIOS, copy_membership_if_needed
from tests.faults.node_faults import NODE_FAULTS, Fault
from tests.faults.remote_worker_faults import REMOTE_WORKER_FAULTS, REMOTE_WORKER_SCENARIOS
from tests.faults.researcher import Researcher
from tests.faults.scenarios import SCENARIOS, Scenario
from tests.faults.steward import Steward
from tests.faults.storage_faults import STORAGE_FAULTS
from tests.faults.volume_faults import VOLUME_FAULTS, VOLUME_SCENARIOS
from tests.faults.worker_faults import SITES_WITH_WORKERS, WORKER_FAULTS
from tests.system.commands import wait_until


def _list_kinds(node_faults, scenarios):
    kinds = [(kind, role) for kind, (_, roles) in node_faults.items() for role in roles]
    return (*kinds, *((kind, "site") for kind in scenarios))


ALL_FAULTS = _list_kinds(NODE_FAULTS | STORAGE_FAULTS | WORKER_FAULTS, SCENARIOS)
"""The faults that keep the membership, may overlap, and need no volumes."""
MEMBERSHIP_CHANGES = tuple((kind, "server") for kind in MEMBERSHIP_FAULTS | MEMBERSHIP_SCENARIOS)
CATCH_UP_KINDS = _list_kinds({}, CATCH_UP_SCENARIOS)
VOLUME_KINDS = _list_kinds(VOLUME_FAULTS, VOLUME_SCENARIOS)
REMOTE_WORKER_KINDS = _list_kinds(REMOTE_WORKER_FAULTS, REMOTE_WORKER_SCENARIOS)
_SINGLE_NODE_FAULTS = (
    NODE_FAULTS | STORAGE_FAULTS | WORKER_FAULTS | MEMBERSHIP_FAULTS | VOLUME_FAULTS | REMOTE_WORKER_FAULTS
)
_SCENARIOS = SCENARIOS | MEMBERSHIP_SCENARIOS | CATCH_UP_SCENARIOS | VOLUME_SCENARIOS | REMOTE_WORKER_SCENARIOS
STALL_FAULTS = (
    ("hung-solver", "shard"),
    ("frozen-volume", "server"),
    ("out-of-memory", "shard"),
    ("frozen-volume", "site"),
)
"""The checks of these faults demand the most when all other nodes are healthy, which is rare among overlapping faults.
"""
_MAX_CONCURRENT_FAULTS = 5
_TARGET_TIMEOUT_SECONDS = 20.0
_REFERENCE_TIMEOUT_SECONDS = 240.0
_EXPORT_INTERVAL_SECONDS = 2.0
_ROUND_MESSAGE = re.compile(rb'"time":([0-9.]+),[^\n]*"type":"(?:Step|Solve)"')


def is_in_round(node):
    """Whether the record shows that the node has just handled a step of a round."""
    with node.record_path.open("rb") as record:
        record.seek(max(node.record_path.stat().st_size - 4096, 0))
        times = _ROUND_MESSAGE.findall(record.read())
    return bool(times) and time.time() - float(times[-1]) < 0.1


def _is_running(process):
    try:
        return psutil.Process(process.pid).status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return False


class Injector:
    def __init__(self, cluster, writer, client_writer, jobs, deadline_seconds):
        self._cluster, self._writer, self._client_writer = cluster, writer, client_writer
        self._jobs, self._deadline_seconds = jobs, deadline_seconds
        self._steward = Steward(cluster, writer)
        self._active_faults, self._datasets, self._model = {}, {}, FaultModel()

    def _create_researcher(self, timeout_seconds):
        deadline = time.monotonic() + timeout_seconds
        return Researcher(self._cluster.directory, self._client_writer, lambda: time.monotonic() > deadline)

    def prepare_scenarios(self, faults, seed):
        """Prepare a dataset, with a reference run, for each scenario in `faults` that changes one."""

        def prepare_scenario(index):
            kind, generator = _SCENARIOS[faults[index][0]], random.Random(f"{seed}/{index}")
            side, researcher = generator.choice(kind.dataset_sides), self._create_researcher(_REFERENCE_TIMEOUT_SECONDS)
            job = generator.choice(self._jobs)._replace(filtered_side=side if kind.has_filter else None)
            dataset = prepare_file_dataset(self._cluster, index, job, side)
            status = researcher.complete_job(dataset.job, is_reference=True)
            if status is None or status.state != "succeeded":
                raise RuntimeError(f"the reference run of {dataset.job} did not succeed: {status}")
            dataset.reference_run_id = status.run_id
            if kind.has_labels:
                researcher.request_release("labels", status.run_id)
            return index, dataset

        indices = [i for i, (kind, _) in enumerate(faults) if kind in _SCENARIOS and _SCENARIOS[kind].dataset_sides]
        with ThreadPoolExecutor(4) as executor:
            self._datasets = dict(executor.map(prepare_scenario, indices))

    def save_reference_state(self):
        """Back up every node, and exempt the runs so far from the steward's commands."""
        self._steward.reference_run_ids = {status.run_id for status in self._cluster.client.list_runs(MAX_LIST_COUNT)}
        for node in self._cluster.nodes.values():
            back_up_disks(node)

    def inject_faults(self, experiment):
        """Inject each (kind, role) of the experiment's faults, and wait until all have ended."""
        generator, has_ended = random.Random(experiment.seed), threading.Event()
        with ThreadPoolExecutor(_MAX_CONCURRENT_FAULTS + 1) as executor:
            exports = executor.submit(self._export_continuously, random.Random(experiment.seed), has_ended)
            try:
                for index, (kind, role) in enumerate(experiment.faults):
                    time.sleep(generator.uniform(0, 2 * experiment.interval_seconds))
                    fault_generator, dataset = random.Random(generator.random()), self._datasets.get(index)
                    is_isolated = index < experiment.isolated_count
                    if index < experiment.held_count:
                        self._start_fault_at_held_message(kind, role, fault_generator, executor)
                    else:
                        self._start_fault(kind, role, fault_generator, executor, is_isolated, dataset)
                    if is_isolated:
                        self._wait_for_faults()
                self._wait_for_faults()
            finally:
                has_ended.set()
        exports.result()

    def confirm_withdrawals_until_exit(self, process):
        """The last faults can leave a site waiting for its steward."""
        while process.poll() is None:
            self.restart_exited_nodes()
            self._steward.confirm_withdrawals()
            time.sleep(1.0)

    def confirm_idle_sites_until_exit(self, process):
        """Without a run that pauses, only the exports show that a site waits for its steward."""
        while process.poll() is None:
            self.restart_exited_nodes()
            self._steward.confirm_withdrawals_of_idle_sites()
            time.sleep(0.5)

    def _wait_for_faults(self):
        while self._active_faults:
            self.restart_exited_nodes()
            time.sleep(0.1)

    def restart_exited_nodes(self):
        ended_names = [name for name, fault in self._active_faults.items() if fault.done()]
        for name in ended_names:
            self._active_faults.pop(name).result()
            self._model.end_fault(name, time.monotonic())
        for node in self._cluster.nodes.values():
            if node.name not in self._active_faults and node.process.poll() is not None:
                self._writer.write_event("exit", target=node.name, code=node.process.returncode)
                node.start_process()
        for site in self._cluster.list_nodes("site") if ended_names else ():
            if site.name not in self._active_faults:
                copy_membership_if_needed(self._create_fault("restart", None, site, is_part=True))

    def _create_fault(self, kind, generator, node, **flags):
        return Fault(kind, node, generator, self._cluster, self._steward, self._writer, self._deadline_seconds, **flags)

    def _export_continuously(self, generator, has_ended):
        while not has_ended.wait(_EXPORT_INTERVAL_SECONDS):
            self._steward.confirm_withdrawals()
            site = generator.choice(self._cluster.list_nodes("site"))
            if statuses := [status for status in self._steward.list_runs(site) if status.state == "succeeded"]:
                self._steward.export_run(site, generator.choice(statuses[:20]).run_id)

    def _start_fault(self, kind, role, generator, executor, is_isolated, dataset):
        create_fault = partial(self._create_fault, kind, generator, is_isolated=is_isolated)
        if kind in _SCENARIOS:
            nodes, job = self._select_scenario_nodes(kind, dataset, generator.random(), is_isolated)
            protein, rna, *servers = map(create_fault, nodes)
            researcher = self._create_researcher(_SCENARIOS[kind].timeout_seconds)
            future = executor.submit(_SCENARIOS[kind].inject, Scenario(protein, rna, servers, job, researcher, dataset))
        else:
            nodes = self._select_nodes(kind, partial(self._list_targets, kind, role), generator.random(), is_isolated)
            future = executor.submit(_SINGLE_NODE_FAULTS[kind][0], create_fault(nodes[0]))
        self._add_fault(kind, nodes, future)

    def _add_fault(self, kind, nodes, future):
        self._active_faults.update(dict.fromkeys((node.name for node in nodes), future))
        self._model.start_fault(kind, nodes, time.monotonic())

    def _start_fault_at_held_message(self, kind, role, generator, executor):
        """Hit a site or a shard that holds a message of a round, or the server that waits for its reply."""
        holders = self._cluster.list_nodes("shard" if role == "shard" else "site")

        def find_target():
            self.restart_exited_nodes()
            names = (
                sender if role == "server" else holder.name
                for holder in holders
                if holder.name not in self._active_faults
                for _, sender in list_held_messages(holder.directory)
            )
            return next((self._cluster.nodes[name] for name in names if name not in self._active_faults), None)

        with ExitStack() as stack:
            for holder in holders:
                stack.enter_context(holder.hold_messages("request", "Solve" if role == "shard" else "Step"))
            node = wait_until(find_target)
            start_time, process = time.time(), node.process
            future = executor.submit(_SINGLE_NODE_FAULTS[kind][0], self._create_fault(kind, generator, node))
            self._add_fault(kind, [node], future)
            wait_until(lambda: future.done() or not _is_running(process))
            period = {"start_time": start_time, "end_time": time.time()}  # The `time` of an event is rounded.
            self._writer.write_event("held-message", target=node.name, role=role, **period)

    def _list_targets(self, kind, role):
        nodes = self._cluster.list_nodes(role)
        return [[node] for node in nodes if kind not in WORKER_FAULTS or node.name in SITES_WITH_WORKERS]

    def _select_scenario_nodes(self, kind, dataset, draw, is_isolated):
        """Return the two sites of a job followed by the scenario's servers, and that job."""
        jobs, server_count = [dataset.job] if dataset else self._jobs, _SCENARIOS[kind].server_count

        def list_groups():
            servers = self._cluster.list_nodes("server")
            server_groups = [servers] if server_count is None else list(itertools.combinations(servers, server_count))
            return [[*map(self._cluster.nodes.get, job[:2]), *group] for job in jobs for group in server_groups]

        nodes = self._select_nodes(kind, list_groups, draw, is_isolated)
        return nodes, next(job for job in jobs if job[:2] == (nodes[0].name, nodes[1].name))

    def _is_within_model(self, kind, nodes):
        return self._model.allows_fault(kind, nodes, len(self._cluster.list_nodes("server")), time.monotonic())

    def _select_nodes(self, kind, list_groups, draw, is_isolated):
        """Wait for a group of nodes that has no active fault, may have this one, and whose first node is in a round."""
        deadline = time.monotonic() + _TARGET_TIMEOUT_SECONDS
        while True:
            self.restart_exited_nodes()
            free_groups = [nodes for nodes in list_groups() if all(n.name not in self._active_faults for n in nodes)]
            free_groups = [nodes for nodes in free_groups if is_isolated or self._is_within_model(kind, nodes)]
            targets = {node for node in {g[0] for g in free_groups} if time.monotonic() > deadline or is_in_round(node)}
            free_groups = [nodes for nodes in free_groups if nodes[0] in targets]
            if free_groups and len(set(self._active_faults.values())) < _MAX_CONCURRENT_FAULTS:
                return free_groups[int(draw * len(free_groups))]
            time.sleep(0.02)


def create_faults(choices, fault_count, seed):
    """Return `fault_count` of the (kind, role) in `choices`. Each occurs once before any occurs again."""
    generator, faults = random.Random(seed), []
    while len(faults) < fault_count:
        faults += generator.sample(choices, len(choices))
    return faults[:fault_count]
