"""The rate of a one-core site under a sustained load, with remote workers of one core each. The output ends in JSON.

Its partners, the server, the shards and the clients share the other cores. Every run is scored, and the slowest are
repeated without workers to compare their versions.

Example: python -m benchmarks.site_rate --workers 4 --seed 1 --fault freeze
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.burst import check_records, read_node_core_seconds
from benchmarks.load import RunResult, get_percentile
from benchmarks.scoring import ResultScorer
from benchmarks.sustained import repeat_slowest_runs, run_client, summarize_interval
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory, get_start_arguments
from fedmatch.deploy.ports import HOST, PortReservations
from fedmatch.site.storage.workers import WorkerConfig, admit_worker, list_worker_directories, remove_worker
from fedmatch.transport.config import NodeConfig

SITE, PARTNERS = "protein-1", ("rna-1", "rna-2", "rna-3")
_SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
_READY_TIMEOUT_SECONDS = 600


@contextmanager
def pin_to_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes and threads that start meanwhile inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def prepare_cluster(directory: Path, arguments: argparse.Namespace) -> LocalCluster:
    described_sites = describe_sites([arguments.cells] + [arguments.partner_cells] * 5)
    sites = {name: described_sites[name] for name in (SITE, *PARTNERS)}
    if not (directory / MANIFEST_NAME).exists():
        LocalCluster.create(directory, list(sites), 1, arguments.shards, NodeConfig())
    prepare_sites(cluster := LocalCluster(directory), sites, arguments.metacells)
    return cluster


def remove_workers(site_directory: Path) -> None:
    for directory in list_worker_directories(site_directory):
        remove_worker(site_directory, directory.name)


def start_workers(stack: ExitStack, site_directory: Path, cores: Sequence[int]) -> list[subprocess.Popen[bytes]]:
    root, reservations, processes = Path(stack.enter_context(tempfile.TemporaryDirectory())), PortReservations(), []
    remove_workers(site_directory)
    for core in cores:
        config = WorkerConfig(f"core-{core}", HOST, reservations.reserve_port(), HOST)
        admit_worker(site_directory, config, root / config.name)
        command = [sys.executable, "-m", "fedmatch", *get_start_arguments("worker", root / config.name)]
        with pin_to_cores([core]):
            processes.append(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)))
        stack.callback(processes[-1].kill)
    return processes


def wait_for_workers(client: Client, worker_count: int) -> None:
    deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
    while {s.name: s.worker_counts for s in client.get_overviews()[0].sites}[SITE] != (worker_count, worker_count):
        if time.monotonic() > deadline:
            raise TimeoutError(f"site {SITE} does not report {worker_count} ready workers")
        time.sleep(0.2)


def summarize_fault(results: list[tuple[float, RunResult]], fault_time: float) -> dict[str, float]:
    """Compare the runs that were in progress at the fault with those that had ended before it."""
    earlier = [result for end_time, result in results if 0 <= end_time < fault_time]
    affected = [result for end_time, result in results if end_time - result.seconds <= fault_time <= end_time]
    return {
        "max_seconds_before_fault": get_percentile(earlier, 100),
        "max_seconds_at_fault": get_percentile(affected, 100),
    }


def measure_rate(
    cluster: LocalCluster, workers: Sequence[subprocess.Popen[bytes]], arguments: argparse.Namespace
) -> dict:
    client, site_process = Client(cluster.directory), cluster.find_process(SITE)
    wait_for_workers(client, len(workers))
    arguments.cluster, arguments.start_at = cluster.directory, time.time()
    start_core_seconds, fault_time = read_node_core_seconds(site_process), arguments.duration / 2
    with ThreadPoolExecutor(arguments.clients) as executor:
        parts = executor.map(partial(run_client, [[SITE], list(PARTNERS)], arguments), range(arguments.clients))
        if arguments.fault:
            time.sleep(arguments.start_at + arguments.warm_up + fault_time - time.time())
            workers[0].send_signal(_SIGNALS[arguments.fault])
        results = [item for part in parts for item in part]
    core_seconds = read_node_core_seconds(site_process) - start_core_seconds
    run_ids = [result.status.run_id for _, result in results]
    violations, _ = check_records(ResultScorer(cluster.directory), list(map(client.get_record, run_ids)))
    remove_workers(get_node_directory(cluster.directory, SITE))
    wait_for_workers(client, 0)
    differences = repeat_slowest_runs(client, [result for _, result in results], arguments)
    print(*differences, sep="\n", file=sys.stderr)
    for run_id in run_ids:
        client.remove_run(run_id)
    return {
        "workers": len(workers),
        "runs": len(results),
        "violations": len(violations) + len(differences),
        "site_core_seconds_per_run": round(core_seconds / len(results), 3),
        **(summarize_fault(results, fault_time) if arguments.fault else {}),
        **summarize_interval(results, 0, arguments.duration),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0, help="selects the partners and the runs' seeds")
    parser.add_argument("--fault", choices=_SIGNALS, help="of one worker, in the middle of the measurement")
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
    with ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmatch-")))
        cluster = prepare_cluster(directory, arguments)
        stack.callback(cluster.stop_processes)
        workers = start_workers(stack, get_node_directory(cluster.directory, SITE), cores[: arguments.workers])
        with pin_to_cores([site_core]):
            cluster.start_processes([SITE])
        with pin_to_cores(cores[arguments.workers :]):
            start_cluster(cluster)
            figures = measure_rate(cluster, workers, arguments)
    print(json.dumps(figures))
    return int(figures["violations"] != 0)


if __name__ == "__main__":
    sys.exit(main())
