"""One fault experiment on this machine: reference runs, load with faults, recovery, and collection of the results."""

import sys
import time
from contextlib import ExitStack
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.transport.config import load_node_config, write_node_config
from tests.faults.cluster import RecordedCluster, list_site_names, start_module
from tests.faults.collector import collect_audit_log, collect_inventory
from tests.faults.defects import DEFECTS_FILE_NAME
from tests.faults.injector import REMOTE_WORKER_KINDS, VOLUME_KINDS, Injector
from tests.faults.load import create_jobs
from tests.faults.record import RecordWriter
from tests.faults.remote_worker_faults import start_remote_workers, wait_for_workers
from tests.faults.worker_faults import SITES_WITH_WORKERS, WORKER_FAULTS, set_worker_count

ROUND_DEADLINE_SECONDS = 5.0


class Experiment(NamedTuple):
    faults: list
    seed: int
    site_count: int
    server_count: int
    shard_count: int
    cell_count: int
    concurrency: int
    interval_seconds: float
    sample_size: int
    """The sample size of every second job."""
    defects: tuple = ()
    has_releases: bool = True
    isolated_count: int = 0
    """How many of the first faults are injected one at a time."""
    held_count: int = 0
    """How many of the first faults, which must be kills and stops, hit a node at a held message of a round."""
    pause_seconds: float = 0.0
    """The pause between two runs of each client."""


def run_experiment(experiment, directory):
    """Run `experiment` in `directory` and return the directory of its record."""
    start_time = time.monotonic()

    def print_stage(stage):
        print(f"{time.monotonic() - start_time:5.0f} s  {directory.name}: {stage}", file=sys.stderr, flush=True)

    with ExitStack() as stack:
        cluster = stack.enter_context(
            RecordedCluster(
                directory,
                list_site_names(experiment.site_count),
                experiment.server_count,
                experiment.shard_count,
                launcher="gated_process_faults" if experiment.held_count else "process_faults",
                round_deadline_seconds=ROUND_DEADLINE_SECONDS,
            )
        )

        def open_record(name):
            return stack.enter_context((cluster.record_directory / f"{name}.jsonl").open("ab"))

        def start_tool(record_name, module, *arguments):
            process = stack.enter_context(start_module(module, *arguments, stdout=open_record(record_name)))
            stack.callback(process.kill)
            return process

        def wait_for_tool(process):
            while process.poll() is None:
                injector.restart_exited_nodes()
                time.sleep(0.1)
            if process.returncode:
                raise RuntimeError(f"{process.args} exited with code {process.returncode}")

        def collect_exports(*options):
            options = "--cluster", cluster.directory, *options
            arguments = {site.name: ["collector", "--directory", site.directory, *options] for site in sites}
            for collector in [start_tool(f"{name}-collected", *arguments[name]) for name in arguments]:
                injector.confirm_idle_sites_until_exit(collector)
                wait_for_tool(collector)

        sites = cluster.list_nodes("site")
        print_stage("preparing and starting the cluster")
        for node in cluster.nodes.values() if experiment.defects else ():
            (node.directory / DEFECTS_FILE_NAME).write_text(" ".join(experiment.defects))
        for name in SITES_WITH_WORKERS if WORKER_FAULTS.keys() & dict(experiment.faults) else ():
            set_worker_count(cluster.nodes[name], 2)
        for server in cluster.list_nodes("server")[::2]:  # These have a process for TLS.
            write_node_config(server.directory, replace(load_node_config(server.directory), thread_count=4))
        if not set(VOLUME_KINDS).isdisjoint(experiment.faults):
            cluster.mount_volumes()
        cluster.prepare_synthetic_sites(experiment.cell_count)
        cluster.start_processes()
        job_count = 3 * experiment.concurrency // 2
        load_arguments = ["load", "--cluster", cluster.directory, "--seed", experiment.seed, "--jobs", job_count]
        load_arguments += ["--concurrency", experiment.concurrency, "--sample-size", experiment.sample_size]
        load_arguments += ["--pause-seconds", experiment.pause_seconds]
        load_arguments += [] if experiment.has_releases else ["--no-releases"]
        writer = RecordWriter("injector", "injector", open_record("injector").fileno())
        client_writer = RecordWriter("injector", "client", open_record("injector-client").fileno())
        jobs = create_jobs(cluster.client, job_count, experiment.seed, experiment.sample_size)
        injector = Injector(cluster, writer, client_writer, jobs, ROUND_DEADLINE_SECONDS)
        print_stage("running each job without faults")
        wait_for_tool(start_tool("client", *load_arguments, "--references"))
        injector.prepare_scenarios(experiment.faults, experiment.seed)
        collect_exports("--references")
        print_stage(f"injecting {len(experiment.faults)} faults")
        injector.save_reference_state()
        if not set(REMOTE_WORKER_KINDS).isdisjoint(experiment.faults):  # The references have run without them.
            start_remote_workers(cluster, sites, stack)
        load = start_tool("client", *load_arguments)
        injector.inject_faults(experiment)
        print_stage("waiting for the runs in flight")
        load.terminate()
        injector.confirm_withdrawals_until_exit(load)
        wait_for_tool(load)
        for site in sites:
            wait_for_workers(site)
        print_stage("exporting every result")
        collect_exports()
        injector.restart_exited_nodes()
        for site in sites:  # One site's export can start a replay, so the audit logs are complete only now.
            collect_inventory(site.directory, writer)
            site.kill_process()
            collect_audit_log(site.directory, writer)
        print_stage("checking the record")
    return cluster.record_directory
