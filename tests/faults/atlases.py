"""The cluster `atlases`: a researcher keeps atlases in flight while nodes fail."""

import random
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

from fedmatch.client import Client
from fedmatch.errors import FedmatchError
from fedmatch.site.atlas_export import load_atlas
from tests.atlas.load import AtlasLoad
from tests.atlas.rivals import RivalLoad
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.faults.collector import collect_audit_log, list_data_files
from tests.faults.experiment import ROUND_DEADLINE_SECONDS
from tests.faults.history import REPAIR_TIMEOUT_SECONDS
from tests.faults.injector import Injector
from tests.faults.node_faults import NODE_FAULTS
from tests.faults.record import RecordWriter, compute_short_digest
from tests.faults.remote_worker_faults import start_remote_workers, wait_for_workers

ATLAS_FAULTS = tuple(
    (kind, role) for kind, (_, roles) in NODE_FAULTS.items() for role in roles if "removal" not in kind
)
"""A steward's removal of a run makes its atlas fail, as it should."""
MAP_NAME = "map"
"""Stands for the researcher's map among the names of the sites."""
_DRAIN_SECONDS = 240.0
_RIVAL_COUNT, _RIVALRY_SECONDS = 2, 60.0
"""How many clients send competing commands, and for how long they use one name."""
_SITES_WITH_WORKERS = ("protein-1", "rna-1")
"""These sites get remote workers after the references."""


class _Load(AtlasLoad):
    """A load that also exports the map, and makes no request about every second atlas until all its sites export it."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._versions, self._run_ids, self._sites_by_atlas, self._removed_names = {}, defaultdict(set), {}, set()

    def _call_client(self, method, name, *arguments, **options):
        status = super()._call_client(method, name, *arguments, **options)
        self._versions[name] = status.version
        self._run_ids[name].update(run.run_id for run in status.runs)
        if method == "remove_atlas":
            self._removed_names.add(name)
        return status

    def _wait_for_end(self, name, sites):
        if int(name.rpartition("-")[2]) % 2 == 0:
            while [site for site in sites if self._record_export(site, name) != self._versions[name]]:
                self._pause()
            self._write_event("atlas-unattended-end", atlas=name)
        super()._wait_for_end(name, (MAP_NAME, *sites))
        self._sites_by_atlas[name] = sites

    def _read_final_state(self, name, site, directories):
        fields = {"atlas": name, "site": site, "is_removed": name in self._removed_names, "export": None, "text": ""}
        try:
            fields["export"] = self._export_site(site, name)
        except FedmatchError as error:
            fields["text"] = str(error)
        paths = list_data_files(directories[site]) if site in directories and fields["is_removed"] else ()
        is_alignment = re.compile(rf"alignments/[^/]*\.{name}\.").search
        fields["files"] = [path for path in paths if is_alignment(path) or any(i in path for i in self._run_ids[name])]
        return fields

    def record_final_states(self, directories):
        """Export every atlas again after the last fault, and list the files that remain of the removed ones.

        The sites have `REPAIR_TIMEOUT_SECONDS` without any progress to regain what they lost and to follow a removal.
        """
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        for name, sites in self._sites_by_atlas.items():
            for site in (*sites, MAP_NAME):
                while not _is_final(fields := self._read_final_state(name, site, directories)):
                    if time.monotonic() > deadline:
                        break
                    time.sleep(0.5)
                else:
                    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
                self._write_event("final-atlas-state", **fields)


def _is_final(state):
    return not (state["export"] or state["files"]) if state["is_removed"] else bool(state["export"])


def _export_map(directory, name):
    data = Client(directory).load_atlas_map(name, genes=["*"], markers=["*"])
    contents = data.obs.to_csv().encode() + data.X.tobytes(), data.obsm["X_atlas"].tobytes()
    return data.uns["atlas_map"]["version"], *map(compute_short_digest, contents)


def run_atlas_experiment(experiment, directory):
    """Run `experiment` in `directory` and return the directory of its record."""
    sites, stop_time = list_site_names(experiment.site_count), float("inf")
    options = {"launcher": "process_faults", "round_deadline_seconds": ROUND_DEADLINE_SECONDS}
    with (
        RecordedCluster(directory, sites, experiment.server_count, experiment.shard_count, **options) as cluster,
        (cluster.record_directory / "injector.jsonl").open("ab") as injector_file,
        (cluster.record_directory / "client.jsonl").open("ab") as client_file,
        ExitStack() as stack,
    ):
        cluster.prepare_synthetic_sites(experiment.cell_count)
        cluster.start_processes()
        writer = RecordWriter("client", "client", client_file.fileno())
        injector_writer = RecordWriter("injector", "injector", injector_file.fileno())
        injector = Injector(cluster, injector_writer, writer, [], ROUND_DEADLINE_SECONDS)

        def export_site(site, name):
            if site == MAP_NAME:
                return _export_map(cluster.directory, name)
            with injector._steward.disk_locks[site]:
                data = load_atlas(cluster.nodes[site].directory, name)
            contents = data.obs.to_csv().encode(), data.obsm["X_atlas"].tobytes()
            return data.uns["atlas"]["version"], *map(compute_short_digest, contents)

        def is_expired():
            return time.monotonic() > stop_time + _DRAIN_SECONDS

        def get_rival_name():
            rival_names.add(name := f"contested-{time.monotonic() // _RIVALRY_SECONDS:.0f}")
            return name

        def is_stopped():
            return time.monotonic() > stop_time

        arguments = lambda: Client(cluster.directory), export_site, writer.write_event, sites, is_expired
        load, rivals, rival_names = _Load(*arguments), RivalLoad(*arguments), set()
        stop_time = time.monotonic()
        load.execute_references()
        injector.save_reference_state()
        start_remote_workers(cluster, [cluster.nodes[name] for name in _SITES_WITH_WORKERS], stack)
        stop_time = float("inf")
        with ThreadPoolExecutor(experiment.concurrency + _RIVAL_COUNT) as executor:
            futures = [
                executor.submit(
                    load.execute_plans, f"client-{index}", random.Random(f"{experiment.seed}/{index}"), is_stopped
                )
                for index in range(experiment.concurrency)
            ]
            futures += [
                executor.submit(
                    rivals.send_commands, name, get_rival_name, random.Random(f"{experiment.seed}/{name}"), is_stopped
                )
                for name in (f"rival-{index}" for index in range(_RIVAL_COUNT))
            ]
            try:
                injector.inject_faults(experiment)
            finally:
                stop_time = time.monotonic()
            process = SimpleNamespace(poll=lambda: all(future.done() for future in futures) or None)
            injector.confirm_withdrawals_until_exit(process)
        for future in futures:
            future.result()
        stop_time = time.monotonic()
        for name in sorted(rival_names):
            rivals.complete_atlas(name)
        stop_time = time.monotonic()
        load.record_list()
        load.record_final_states({site.name: site.directory for site in cluster.list_nodes("site")})
        for site in cluster.list_nodes("site"):
            wait_for_workers(site)
            site.kill_process()
            collect_audit_log(site.directory, injector_writer)
    return cluster.record_directory
