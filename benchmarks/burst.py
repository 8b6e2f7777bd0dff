"""A day's runs at once on a full-size consortium, for several draws of site pairs. The last line of the output is JSON.

The cluster is restarted for each draw, so every burst is the first after a start.

Example: python -m benchmarks.burst --directory .cache/burst --wide-area
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

from benchmarks.load import (
    count_busiest_site_runs,
    draw_site_pairs,
    execute_runs,
    find_record_violations,
    get_percentile,
    plan_runs,
)
from benchmarks.scoring import MIN_ACCURACY, ResultScorer
from benchmarks.sites import add_size_arguments, draw_sites
from benchmarks.slow_flushes import delay_flushes
from benchmarks.wide_area import limit_link
from fedmatch.cli.options import parse_sample_size
from fedmatch.cli.progress import show_progress
from fedmatch.client import Client, RunPlan
from fedmatch.deploy.consortium import prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, SIDES
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.truth import get_links
from fedmatch.system import count_cores
from fedmatch.transport.config import NodeConfig

DEFAULT_SEEDS = (10, 14, 7, 28)
"""The busiest sites of these seeds have 17, 17, 20 and 22 of the 40 runs: the median of all draws twice, then p90 and
p98.
"""
SINGLE_RUN_COUNT = 3
_ROLES = ("site", "server", "shard")


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    add_size_arguments(parser)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--shards", type=int, default=count_cores())
    parser.add_argument("--active-shards", type=int, help="stop the other shards before the runs; default: all")
    parser.add_argument("--runs", type=int, default=40)
    parser.add_argument("--sample-size", type=parse_sample_size, default=DEFAULT_SAMPLE_SIZE)
    parser.add_argument("--seed", type=int, nargs="+", default=DEFAULT_SEEDS, help="one burst of site pairs for each")
    parser.add_argument("--wide-area", action="store_true", help="give each site 100 Mbit/s and 40 ms round trips")
    parser.add_argument("--flush-delay", type=float, default=0.0, help="seconds added to the busiest site's flushes")
    return parser


def prepare_cluster(directory: Path, arguments: argparse.Namespace) -> LocalCluster:
    sites = draw_sites(arguments)
    if (directory / MANIFEST_NAME).exists():
        cluster = LocalCluster(directory)
    else:
        cluster = LocalCluster.create(directory, list(sites), arguments.servers, arguments.shards, NodeConfig())
    with show_progress() as report_progress:
        prepare_sites(cluster, sites, arguments.metacells, report_progress)
    return cluster


def list_running_processes(cluster: LocalCluster, role: str) -> list[psutil.Process]:
    return list(filter(None, map(cluster.find_process, cluster.list_names(role))))


def read_node_core_seconds(process: psutil.Process) -> float:
    """Return the CPU time of a node with its worker processes, those that have ended included."""
    return sum(sum(member.cpu_times()[:4]) for member in (process, *process.children()))


def read_core_seconds(cluster: LocalCluster) -> dict[str, float]:
    return {role: sum(map(read_node_core_seconds, list_running_processes(cluster, role))) for role in _ROLES}


def read_worker_core_seconds(cluster: LocalCluster) -> float:
    """Return the part of the sites' CPU time that is not that of their main processes."""
    sites = list_running_processes(cluster, "site")
    return sum(read_node_core_seconds(site) - sum(site.cpu_times()[:2]) for site in sites)


def read_status_bytes(process: psutil.Process, field_name: str) -> int:
    return int(re.search(rf"{field_name}:\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())[1]) * 1024


def read_peak_rss_bytes(process: psutil.Process) -> int:
    """Return the sum of the peaks of a node and its worker processes. The libraries that they share count once."""
    return read_status_bytes(process, "VmHWM") + sum(
        read_status_bytes(worker, "VmHWM") - read_status_bytes(worker, "RssFile") for worker in process.children()
    )


def measure_restart_seconds(cluster: LocalCluster, name: str) -> float:
    """Return the time from starting the stopped node `name` until the whole cluster is ready again."""
    start_cluster(cluster)
    cluster.stop_processes([name])
    start_time = time.monotonic()
    cluster.start_processes()
    cluster.wait_until_ready()
    return round(time.monotonic() - start_time, 2)


def measure_status_seconds(cluster: LocalCluster, run_id: str) -> float:
    """Return the duration of `fedmatch run status`, process start included."""
    command = [sys.executable, "-m", "fedmatch", "run", "status", run_id, "--cluster", cluster.directory]
    start_time = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return round(time.monotonic() - start_time, 2)


def read_max_upload_bytes(cluster: LocalCluster, run_ids: set[str]) -> int:
    """Return the most that one site sent for one run, from the audit logs."""
    totals: dict[tuple[str, str], int] = {}
    for site in cluster.list_names("site"):
        for entry in read_audit_entries(load_layout(get_node_directory(cluster.directory, site))):
            if entry.run_id in run_ids:
                totals[site, entry.run_id] = totals.get((site, entry.run_id), 0) + entry.byte_count
    return max(totals.values())


def plan_burst(
    cluster: LocalCluster, seed: int, arguments: argparse.Namespace
) -> tuple[Client, list[tuple[str, str]], list[RunPlan]]:
    """Restart the cluster, and return a client, the site pairs and their plans. The single runs come first."""
    sites = cluster.list_names("site")
    pairs = draw_site_pairs(sites[0::2], sites[1::2], SINGLE_RUN_COUNT + arguments.runs, seed)
    ((busiest_site, _),) = Counter(site for pair in pairs[SINGLE_RUN_COUNT:] for site in pair).most_common(1)
    for site in sites:
        delay_flushes(cluster, site, arguments.flush_delay * (site == busiest_site))
    cluster.stop_processes()
    start_cluster(cluster)
    if arguments.active_shards:
        cluster.stop_processes(cluster.list_names("shard")[arguments.active_shards :])
    client = Client(cluster.directory)
    plans = plan_runs(client, pairs, 1000 * seed, arguments.sample_size, links=get_links())
    return client, pairs, plans


def check_records(scorer: ResultScorer, records: list[RunRecord]) -> tuple[list[str], list[float]]:
    """Print and return the violations, with the accuracy of each succeeded run at its protein site."""
    violations = [violation for record in records for violation in find_record_violations(record)]
    with ThreadPoolExecutor(min(count_cores(), 8)) as executor:
        succeeded = [record for record in records if record.has_result]
        all_scores = list(executor.map(scorer.score_run, succeeded))
    violations += [
        f"run {record.run_id} has the accuracy {scores[side].accuracy:.3f} at the {side} site"
        for record, scores in zip(succeeded, all_scores, strict=True)
        for side in SIDES
        if scores[side].accuracy < MIN_ACCURACY
    ]
    accuracies = [scores["protein"].accuracy for scores in all_scores]
    for violation in violations:
        print(violation, file=sys.stderr)
    return violations, accuracies


def measure_burst(cluster: LocalCluster, scorer: ResultScorer, seed: int, arguments: argparse.Namespace) -> dict:
    client, pairs, plans = plan_burst(cluster, seed, arguments)
    load_average = os.getloadavg()[0]
    start_seconds, start_worker_seconds = read_core_seconds(cluster), read_worker_core_seconds(cluster)
    burst = execute_runs(client, plans[SINGLE_RUN_COUNT:])
    core_seconds = {
        role: (seconds - start_seconds[role]) / len(burst) for role, seconds in read_core_seconds(cluster).items()
    }
    worker_seconds = (read_worker_core_seconds(cluster) - start_worker_seconds) / len(burst)
    single_runs = [execute_runs(client, [plan])[0] for plan in plans[:SINGLE_RUN_COUNT]]

    records = [client.get_record(plan.run_id) for plan in plans]
    violations, accuracies = check_records(scorer, records)
    peak_bytes = {role: max(map(read_peak_rss_bytes, list_running_processes(cluster, role))) for role in _ROLES}
    status_seconds = measure_status_seconds(cluster, plans[0].run_id)
    for plan, record in zip(plans, records, strict=True):
        if record.is_settled:
            client.remove_run(plan.run_id)
    return {
        "seed": seed,
        "busiest_site_runs": count_busiest_site_runs(pairs[SINGLE_RUN_COUNT:]),
        "single_run_seconds": get_percentile(single_runs, 50),
        "burst_p50_seconds": get_percentile(burst, 50),
        "burst_p95_seconds": get_percentile(burst, 95),
        "core_seconds_per_run": round(sum(core_seconds.values()), 2),
        "site_upload_bytes_per_run": read_max_upload_bytes(cluster, {plan.run_id for plan in plans}),
        "peak_rss_bytes": max(peak_bytes.values()),
        "core_seconds_by_role": {role: round(seconds, 2) for role, seconds in core_seconds.items()},
        "worker_core_seconds_per_run": round(worker_seconds, 2),
        "peak_rss_bytes_by_role": peak_bytes,
        "run_status_seconds": status_seconds,
        "load_average_before": round(load_average, 1),
        "mean_accuracy": round(statistics.fmean(accuracies or [0.0]), 3),
        "min_accuracy": round(min(accuracies, default=0.0), 3),
        "runs": len(burst),
        "violations": len(violations),
    }


def summarize_bursts(bursts: list[dict]) -> dict:
    """Return medians over the draws, and the worst value where that is the one of interest."""
    summary = {
        name: round(function([burst[name] for burst in bursts]), 3)
        for function, names in (
            (
                statistics.median,
                ("single_run_seconds", "burst_p50_seconds", "burst_p95_seconds", "core_seconds_per_run"),
            ),
            (max, ("site_upload_bytes_per_run", "peak_rss_bytes")),
            (statistics.fmean, ("mean_accuracy",)),
            (min, ("min_accuracy",)),
            (sum, ("runs", "violations")),
        )
        for name in names
    }
    return (
        {"bursts": bursts} | summary | {"worst_burst_p95_seconds": max(burst["burst_p95_seconds"] for burst in bursts)}
    )


@contextmanager
def open_cluster(arguments: argparse.Namespace) -> Iterator[LocalCluster]:
    """Yield the prepared cluster, and stop its processes on exit."""
    with ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmatch-")))
        cluster = prepare_cluster(directory, arguments)
        for site in cluster.list_names("site") if arguments.wide_area else ():
            stack.enter_context(limit_link(get_node_directory(cluster.directory, site), 0.04, 100e6))
        stack.callback(cluster.stop_processes)
        yield cluster


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    with open_cluster(arguments) as cluster:
        scorer = ResultScorer(cluster.directory)
        bursts = [measure_burst(cluster, scorer, seed, arguments) for seed in arguments.seed]
        restart_seconds = {role: measure_restart_seconds(cluster, cluster.list_names(role)[0]) for role in _ROLES}
    figures = summarize_bursts(bursts) | {"restart_seconds_by_role": restart_seconds}
    print(json.dumps(figures))
    return int(figures["violations"] != 0)


if __name__ == "__main__":
    sys.exit(main())
