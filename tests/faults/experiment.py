"""One fault experiment on this machine: twin runs, load with faults, recovery, and collection of the results."""

import sys
import time
from contextlib import ExitStack
from typing import NamedTuple

from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from tests.faults.cluster import RecordedCluster, list_site_names, start_module
from tests.faults.collector import collect_audit_log
from tests.faults.injector import Injector
from tests.faults.record import RecordWriter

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
    sample_size: int = DEFAULT_SAMPLE_SIZE


def run_experiment(experiment, directory):
    """Run `experiment` in `directory` and return the directory of its record."""
    start_time = time.monotonic()

    def print_stage(stage):
        print(f"{time.monotonic() - start_time:5.0f} s  {stage}", file=sys.stderr, flush=True)

    with ExitStack() as stack:
        cluster = stack.enter_context(
            RecordedCluster(
                directory,
                list_site_names(experiment.site_count),
                experiment.server_count,
                experiment.shard_count,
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
            if process.wait():
                raise RuntimeError(f"{process.args} exited with code {process.returncode}")

        print_stage("preparing and starting the cluster")
        cluster.prepare_synthetic_sites(experiment.cell_count)
        cluster.start_processes()
        load_arguments = ["load", "--cluster", cluster.directory, "--seed", experiment.seed]
        load_arguments += ["--concurrency", experiment.concurrency, "--jobs", 3 * experiment.concurrency // 2]
        load_arguments += ["--sample-size", experiment.sample_size]
        print_stage("running the twins")
        wait_for_tool(start_tool("client", *load_arguments, "--twins"))
        print_stage(f"injecting {len(experiment.faults)} faults")
        writer = RecordWriter("injector", "injector", open_record("injector").fileno())
        injector = Injector(cluster, writer, ROUND_DEADLINE_SECONDS)
        load = start_tool("client", *load_arguments)
        injector.inject_faults(experiment.faults, experiment.seed, experiment.interval_seconds)
        print_stage("waiting for the runs in flight")
        load.terminate()
        wait_for_tool(load)
        print_stage("exporting every half")
        sites = cluster.list_nodes("site")
        for collector in [start_tool(f"{s.name}-collected", "collector", "--directory", s.directory) for s in sites]:
            wait_for_tool(collector)
        injector.restart_exited_nodes()
        for site in sites:  # One site's export can start a replay, so the audit logs are complete only now.
            site.kill_process()
            collect_audit_log(site.directory, writer)
        print_stage("checking the record")
    return cluster.record_directory
