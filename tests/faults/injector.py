"""Injects a seeded sequence of overlapping faults into a recorded cluster, while a steward exports results."""

import itertools
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fedmatch.protocol.api import MAX_LIST_COUNT
from tests.faults.catch_up_scenarios import CATCH_UP_SCENARIOS
from tests.faults.disks import back_up_disks
from tests.faults.file_datasets import prepare_file_dataset
from tests.faults.membership_faults import MEMBERSHIP_FAULTS, MEMBERSHIP_SCENARIOS, copy_membership_if_needed
from tests.faults.node_faults import NODE_FAULTS, SHARD_LINK_FAULTS, Fault
from tests.faults.researcher import Researcher
from tests.faults.scenarios import SCENARIOS, Scenario
from tests.faults.steward import Steward
from tests.faults.storage_faults import STORAGE_FAULTS
from tests.faults.volume_faults import VOLUME_FAULTS, VOLUME_SCENARIOS
from tests.faults.worker_faults import SITES_WITH_WORKERS, WORKER_FAULTS


def _list_kinds(node_faults, scenarios):
    kinds = [(kind, role) for kind, (_, roles) in node_faults.items() for role in roles]
    return (*kinds, *((kind, "site") for kind in scenarios))


ALL_FAULTS = _list_kinds(NODE_FAULTS | STORAGE_FAULTS | WORKER_FAULTS, SCENARIOS)
"""Those that keep the membership, may overlap, and need neither volumes nor relays between shards."""
MEMBERSHIP_CHANGES = tuple((kind, "server") for kind in MEMBERSHIP_FAULTS | MEMBERSHIP_SCENARIOS)
CATCH_UP_KINDS = _list_kinds({}, CATCH_UP_SCENARIOS)
VOLUME_KINDS = _list_kinds(VOLUME_FAULTS, VOLUME_SCENARIOS)
SHARD_LINK_KINDS = _list_kinds(SHARD_LINK_FAULTS, ())
_SINGLE_NODE_FAULTS = (
    NODE_FAULTS | STORAGE_FAULTS | WORKER_FAULTS | MEMBERSHIP_FAULTS | VOLUME_FAULTS | SHARD_LINK_FAULTS
)
_SCENARIOS = SCENARIOS | MEMBERSHIP_SCENARIOS | CATCH_UP_SCENARIOS | VOLUME_SCENARIOS
STALL_FAULTS = (
    ("hung-solver", "shard"),
    ("frozen-volume", "server"),
    ("out-of-memory", "shard"),
    ("frozen-volume", "site"),
)
"""Their checks demand the most when all other nodes are healthy, which is rare among overlapping faults."""
_MAX_CONCURRENT_FAULTS = 5
_TARGET_TIMEOUT_SECONDS = 20.0
_REFERENCE_TIMEOUT_SECONDS = 240.0
_EXPORT_INTERVAL_SECONDS = 2.0
_ROUND_MESSAGE = re.compile(rb'"time":([0-9.]+),[^\n]*"type":"(?:Step|Solve|Scan)"')


def is_in_round(node):
    """Whether the record shows that the node has just handled a step of a round."""
    with node.record_path.open("rb") as record:
        record.seek(max(node.record_path.stat().st_size - 4096, 0))
        times = _ROUND_MESSAGE.findall(record.read())
    return bool(times) and time.time() - float(times[-1]) < 0.1


class Injector:
    def __init__(self, cluster, writer, client_writer, jobs, deadline_seconds):
        self._cluster, self._writer, self._client_writer = cluster, writer, client_writer
        self._jobs, self._deadline_seconds = jobs, deadline_seconds
        self._steward = Steward(cluster, writer)
        self._active_faults, self._datasets = {}, {}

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

    def inject_faults(self, faults, seed, interval_seconds, isolated_count):
        """Inject each (kind, role) of `faults`, the first `isolated_count` one at a time, until all have ended."""
        generator, has_ended = random.Random(seed), threading.Event()
        with ThreadPoolExecutor(_MAX_CONCURRENT_FAULTS + 1) as executor:
            exports = executor.submit(self._export_continuously, random.Random(seed), has_ended)
            try:
                for index, (kind, role) in enumerate(faults):
                    time.sleep(generator.uniform(0, 2 * interval_seconds))
                    fault_generator, dataset = random.Random(generator.random()), self._datasets.get(index)
                    self._start_fault(kind, role, fault_generator, executor, index < isolated_count, dataset)
                    if index < isolated_count:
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

    def _wait_for_faults(self):
        while self._active_faults:
            self.restart_exited_nodes()
            time.sleep(0.1)

    def restart_exited_nodes(self):
        ended_names = [name for name, fault in self._active_faults.items() if fault.done()]
        for name in ended_names:
            self._active_faults.pop(name).result()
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
            nodes, job = self._select_scenario_nodes(_SCENARIOS[kind].server_count, dataset, generator.random())
            protein, rna, *servers = map(create_fault, nodes)
            researcher = self._create_researcher(_SCENARIOS[kind].timeout_seconds)
            future = executor.submit(_SCENARIOS[kind].inject, Scenario(protein, rna, servers, job, researcher, dataset))
        else:
            nodes = self._select_nodes(partial(self._list_targets, kind, role), generator.random())
            future = executor.submit(_SINGLE_NODE_FAULTS[kind][0], create_fault(nodes[0]))
        self._active_faults.update(dict.fromkeys((node.name for node in nodes), future))

    def _list_targets(self, kind, role):
        nodes = self._cluster.list_nodes(role)
        return [[node] for node in nodes if kind not in WORKER_FAULTS or node.name in SITES_WITH_WORKERS]

    def _select_scenario_nodes(self, server_count, dataset, draw):
        """Return the two sites of a job followed by `server_count` servers, and that job."""
        jobs = [dataset.job] if dataset else self._jobs

        def list_groups():
            servers = self._cluster.list_nodes("server")
            server_groups = [servers] if server_count is None else list(itertools.combinations(servers, server_count))
            return [[*map(self._cluster.nodes.get, job[:2]), *group] for job in jobs for group in server_groups]

        nodes = self._select_nodes(list_groups, draw)
        return nodes, next(job for job in jobs if job[:2] == (nodes[0].name, nodes[1].name))

    def _select_nodes(self, list_groups, draw):
        """Wait for a group of nodes that has no active fault and whose first node is in a round."""
        deadline = time.monotonic() + _TARGET_TIMEOUT_SECONDS
        while True:
            self.restart_exited_nodes()
            free_groups = [nodes for nodes in list_groups() if all(n.name not in self._active_faults for n in nodes)]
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
