"""A sustained load from independent clients, against any cluster. The last line of the output is JSON.

Each client has its own connections, and submits its next run when the previous one has ended. To use several machines,
give each another --seed and the same --start-at, and add up their rates.

Example: python -m benchmarks.sustained --cluster consortium/researcher --clients 50 --exponent 0.5
"""

import argparse
import json
import random
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.load import (
    RunResult,
    draw_site_pairs,
    execute_run,
    execute_runs,
    find_record_violations,
    get_percentile,
    list_connected_sites,
)
from fedmatch.client import Client
from fedmatch.protocol.spec import SIDES


def run_client(sites: list[list[str]], arguments: argparse.Namespace, index: int) -> list[tuple[float, RunResult]]:
    """Return each run's result, with its end in seconds after the warm-up. Every run has its own seed."""
    client, generator, results = Client(arguments.cluster), random.Random(f"{arguments.seed}-{index}"), []
    origin = arguments.start_at + arguments.warm_up
    time.sleep(max(arguments.start_at + generator.uniform(0, arguments.warm_up / 2) - time.time(), 0))
    while time.time() < origin + arguments.duration:
        seed = generator.getrandbits(62)
        (pair,) = draw_site_pairs(*sites, 1, seed, arguments.exponent)
        result = execute_run(client, client.plan_run(*pair, seed=seed), arguments.timeout)
        results.append((time.time() - origin, result))
    return results


def repeat_slowest_runs(client: Client, results: Sequence[RunResult], arguments: argparse.Namespace) -> list[str]:
    """Submit the specs of the slowest runs again, and return a violation for each version that differs."""
    slowest = sorted(results, key=lambda result: -result.seconds)[: arguments.repeat_slowest]
    statuses = [result.status for result in slowest]
    plans = [client.plan_run(status.protein_site, status.rna_site, seed=status.seed) for status in statuses]
    repeats = execute_runs(client, plans, arguments.timeout) if plans else []
    return [
        f"run {repeat.status.run_id} differs from {status.run_id}"
        for status, repeat in zip(statuses, repeats, strict=True)
        if repeat.status.version != status.version
    ]


def list_synthetic_sites(site_count: int) -> list[list[str]]:
    return [[f"{side}-{number}" for number in range(1, site_count // 2 + 1)] for side in SIDES]


def summarize_interval(results: list[tuple[float, RunResult]], start: float, seconds: float) -> dict[str, float]:
    ended = [result for end_time, result in results if start <= end_time < start + seconds]
    percentiles = {f"p{percent}_seconds": get_percentile(ended, percent) for percent in (50, 95) if ended}
    return {"runs_per_minute": round(60 * len(ended) / seconds, 1)} | percentiles


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the server addresses and researcher certificate")
    parser.add_argument("--clients", type=int, default=40)
    parser.add_argument("--sites", type=int, help="use this many synthetic sites, instead of those that are connected")
    parser.add_argument("--exponent", type=float, default=0.0, help="of the sites' Zipf popularity; 0 is uniform")
    parser.add_argument("--seed", type=int, default=0, help="selects the site pairs and the runs' seeds")
    parser.add_argument("--start-at", type=float, default=0, help="Unix time of the first run")
    parser.add_argument("--warm-up", type=int, default=20, help="seconds of load before the measurement")
    parser.add_argument("--duration", type=int, default=60, help="seconds of measurement")
    parser.add_argument("--interval", type=int, default=20, help="seconds that each row of `intervals` covers")
    parser.add_argument("--timeout", type=float, default=900, help="in seconds, for each run")
    parser.add_argument("--repeat-slowest", type=int, default=0, help="repeat this many runs and compare the versions")
    parser.add_argument("--output", type=Path, help="a JSON file for each run's id, end and duration")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    client = Client(arguments.cluster)
    sites = list_synthetic_sites(arguments.sites) if arguments.sites else list_connected_sites(client)
    arguments.start_at = arguments.start_at or time.time()
    with ThreadPoolExecutor(arguments.clients) as executor:
        parts = executor.map(partial(run_client, sites, arguments), range(arguments.clients))
        results = [item for part in parts for item in part]
        if arguments.output:
            rows = [(result.status.run_id, round(end, 2), round(result.seconds, 2)) for end, result in results]
            arguments.output.write_text(json.dumps(rows))
        records = executor.map(client.get_record, [result.status.run_id for _, result in results])
        violations = [violation for record in records for violation in find_record_violations(record)]
    violations += repeat_slowest_runs(client, [result for _, result in results], arguments)
    for violation in violations:
        print(violation, file=sys.stderr)
    starts = range(0, arguments.duration, arguments.interval)
    figures = summarize_interval(results, 0, arguments.duration) | {
        "max_seconds": get_percentile([result for _, result in results], 100),
        "intervals": [summarize_interval(results, start, arguments.interval) for start in starts],
    }
    print(json.dumps({"runs": len(results), "violations": len(violations)} | figures))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
