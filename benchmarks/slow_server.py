"""A burst while one of three servers is slow or hangs. The last line of the output is JSON.

Each case has the same runs, and so must have the same versions. New clients ask for a status during each burst.

Example: python -m benchmarks.slow_server --directory .cache/three-servers --servers 3 --seed 10
"""

import argparse
import json
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from benchmarks.burst import create_parser, open_cluster
from benchmarks.load import draw_site_pairs, execute_runs, get_percentile, plan_runs
from benchmarks.slow_flushes import delay_flushes
from fedmatch.client import Client
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.synthetic.truth import get_links

_SERVER = "server-2"
_HANG_DELAY_SECONDS = {"hangs_at_start": 0.0, "hangs_midway": 0.8}
_FLUSH_SECONDS = 1.0
_SLOW_HOLD_SECONDS = 11.0
"""After this time without a write, a server no longer knows that its disk is slow."""
_RECOVERY_SECONDS = 3.0
_STATUS_INTERVAL_SECONDS = 0.25


def measure_status_seconds(cluster: LocalCluster, run_id: str) -> float:
    start_time = time.monotonic()
    Client(cluster.directory).get_status(run_id)
    return time.monotonic() - start_time


def measure_burst(
    cluster: LocalCluster, case: str, seed: int, arguments: argparse.Namespace, ended_run_ids: list[str]
) -> tuple[float, float, list[str | None]]:
    """Return the p95, the time of the slowest status of one of `ended_run_ids`, and the versions."""
    client, sites = Client(cluster.directory), cluster.list_names("site")
    pairs = draw_site_pairs(sites[0::2], sites[1::2], arguments.runs, seed)
    plans = plan_runs(client, pairs, 1000 * seed, arguments.sample_size, links=get_links())
    process, status_seconds, run_ids = cluster.find_process(_SERVER), [0.0], iter(ended_run_ids)
    if case in _HANG_DELAY_SECONDS:
        threading.Timer(_HANG_DELAY_SECONDS[case], process.suspend).start()
    with ThreadPoolExecutor(1) as executor:
        burst = executor.submit(execute_runs, client, plans)
        while not burst.done() and (run_id := next(run_ids, None)):
            time.sleep(_STATUS_INTERVAL_SECONDS)
            status_seconds.append(measure_status_seconds(cluster, run_id))
        results = burst.result()
    process.resume()
    ended_run_ids[:] = [plan.run_id for plan in plans]
    versions = [result.status.version if result.status.state == "succeeded" else None for result in results]
    return get_percentile(results, 95), round(max(status_seconds), 2), versions


def restart_server(cluster: LocalCluster, flush_seconds: float) -> None:
    cluster.stop_processes([_SERVER])
    delay_flushes(cluster, _SERVER, flush_seconds)
    start_cluster(cluster)


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    p95_seconds, status_seconds, violation_count = defaultdict(list), {}, 0
    with open_cluster(arguments) as cluster:
        for seed in arguments.seed:
            restart_server(cluster, 0.0)
            ended_run_ids = list[str]()
            *_, expected_versions = measure_burst(cluster, "warm-up", seed, arguments, ended_run_ids)
            for case in ("healthy", *_HANG_DELAY_SECONDS, "slow_flushes"):
                cluster.wait_until_ready()
                time.sleep(_RECOVERY_SECONDS)
                if case == "slow_flushes":
                    restart_server(cluster, _FLUSH_SECONDS)
                    time.sleep(_SLOW_HOLD_SECONDS)
                p95, seconds, versions = measure_burst(cluster, case, seed, arguments, ended_run_ids)
                p95_seconds[case].append(p95)
                status_seconds[case] = max(status_seconds.get(case, 0.0), seconds)
                violation_count += sum(a is None or a != b for a, b in zip(versions, expected_versions, strict=True))
    print(json.dumps({"p95_seconds": p95_seconds, "max_status_seconds": status_seconds, "violations": violation_count}))
    return int(violation_count != 0)


if __name__ == "__main__":
    sys.exit(main())
