"""The rate of a one-core site under a sustained load, with remote workers of one core each. The output ends in JSON.

Its partners, the server, the shards and the clients share the other cores. Every run is scored, and the slowest are
repeated without workers to compare their versions.

Example: python -m benchmarks.site_rate --workers 4 --seed 1 --fault freeze
"""

import argparse
import json
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.burst import check_records, read_node_core_seconds
from benchmarks.closed_loop import repeat_slowest_runs, run_client, summarize_interval
from benchmarks.load import RunResult, get_percentile
from benchmarks.remote_workers import FAULTS, RemoteWorkers, pin_to_cores, wait_for_workers
from benchmarks.scoring import ResultScorer
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LOG_NAME, MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.transport.config import NodeConfig

SITE, PARTNERS = "protein-1", ("rna-1", "rna-2", "rna-3")
_FAULT_SECONDS = 3.0
"""Runs that start this long after a fault still count as in progress at it."""


def prepare_cluster(directory: Path, arguments: argparse.Namespace) -> LocalCluster:
    described_sites = describe_sites([arguments.cells] + [arguments.partner_cells] * 5)
    sites = {name: described_sites[name] for name in (SITE, *PARTNERS)}
    if not (directory / MANIFEST_NAME).exists():
        LocalCluster.create(directory, list(sites), 1, arguments.shards, NodeConfig())
    prepare_sites(cluster := LocalCluster(directory), sites, arguments.metacells)
    return cluster


def summarize_fault(results: list[tuple[float, RunResult]], fault_time: float, site_log: str) -> dict[str, float]:
    """Compare the runs in progress at the fault with those that had ended before it.

    A run has moved if the site's log says that it has repeated a call in another worker.
    """
    groups = {
        "earlier": [result for end_time, result in results if 0 <= end_time < fault_time],
        "moved": [],
        "other": [],
    }
    for end_time, result in results:
        if f"run {result.status.run_id} repeats" in site_log:
            groups["moved"].append(result)
        elif end_time - result.seconds <= fault_time + _FAULT_SECONDS and fault_time <= end_time:
            groups["other"].append(result)
    return {"moved_runs": len(groups["moved"])} | {
        f"{name}_runs_{label}_seconds": get_percentile(group, percent)
        for name, group in groups.items()
        for label, percent in (("p50", 50), ("max", 100))
        if group
    }


def measure_rate(cluster: LocalCluster, workers: RemoteWorkers, arguments: argparse.Namespace) -> dict:
    client, site_process, start_time = Client(cluster.directory), cluster.find_process(SITE), time.monotonic()
    for index, core in enumerate(arguments.worker_cores):
        workers.start_worker(core, has_relay=(arguments.fault, index) == ("cut", 0))
    wait_for_workers(client, SITE, arguments.workers)
    ready_seconds, start_bytes = time.monotonic() - start_time, workers.count_transferred_bytes()
    arguments.cluster, arguments.start_at = cluster.directory, time.time()
    start_core_seconds, fault_time = read_node_core_seconds(site_process), arguments.duration / 2
    start_worker_seconds = sum(map(read_node_core_seconds, workers.processes))
    with ThreadPoolExecutor(arguments.clients) as executor:
        parts = executor.map(partial(run_client, [[SITE], list(PARTNERS)], arguments), range(arguments.clients))
        if arguments.fault:
            time.sleep(arguments.start_at + arguments.warm_up + fault_time - time.time())
            workers.inject_fault(arguments.fault)
        results = [item for part in parts for item in part]
    figures = {"site_core_seconds_per_run": (read_node_core_seconds(site_process) - start_core_seconds) / len(results)}
    if arguments.fault:
        site_log = (get_node_directory(cluster.directory, SITE) / LOG_NAME).read_text()
        figures |= summarize_fault(results, fault_time, site_log)
    elif arguments.workers:
        worker_seconds = sum(map(read_node_core_seconds, workers.processes)) - start_worker_seconds
        received_bytes, sent_bytes = np.subtract(workers.count_transferred_bytes(), start_bytes) // len(results)
        figures |= {
            "worker_core_seconds_per_run": worker_seconds / len(results),
            "bytes_to_workers_per_run": int(received_bytes),
            "bytes_from_workers_per_run": int(sent_bytes),
            "workers_ready_seconds": ready_seconds,
        }
    run_ids = [result.status.run_id for _, result in results]
    violations, _ = check_records(ResultScorer(cluster.directory), list(map(client.get_record, run_ids)))
    workers.revoke_workers()
    wait_for_workers(client, SITE, 0)
    differences = repeat_slowest_runs(client, [result for _, result in results], arguments)
    print(*differences, sep="\n", file=sys.stderr)
    for run_id in run_ids:
        client.remove_run(run_id)
    return {
        "workers": arguments.workers,
        "runs": len(results),
        "violations": len(violations) + len(differences),
        **{name: round(value, 3) for name, value in figures.items()},
        **summarize_interval(results, 0, arguments.duration),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0, help="selects the partners and the runs' seeds")
    parser.add_argument("--fault", choices=FAULTS, help="of one worker, in the middle of the measurement")
    parser.add_argument("--cells", type=int, default=3_000_000)
    parser.add_argument("--partner-cells", type=int, default=600_000)
    parser.add_argument("--metacells", type=int, default=60_000)
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--clients", type=int, default=24)
    parser.add_argument("--warm-up", type=int, default=10, help="seconds of load before the measurement")
    parser.add_argument("--duration", type=int, default=30, help="seconds of measurement")
    parser.set_defaults(exponent=0.0, timeout=900, repeat_slowest=4)
    arguments = parser.parse_args()
    if not bool(arguments.fault) <= arguments.workers <= len(os.sched_getaffinity(0)) - 2:
        parser.error("--workers must leave two cores for the other nodes, and --fault needs a worker")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    site_core, *cores = sorted(os.sched_getaffinity(0))
    arguments.worker_cores = cores[: arguments.workers]
    with ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmatch-")))
        cluster = prepare_cluster(directory, arguments)
        stack.callback(cluster.stop_processes)
        workers = stack.enter_context(RemoteWorkers(get_node_directory(cluster.directory, SITE)))
        with pin_to_cores([site_core]):
            cluster.start_processes([SITE])
        with pin_to_cores(cores[arguments.workers :]):
            start_cluster(cluster)
            figures = measure_rate(cluster, workers, arguments)
    print(json.dumps(figures))
    return int(figures["violations"] != 0)


if __name__ == "__main__":
    sys.exit(main())
