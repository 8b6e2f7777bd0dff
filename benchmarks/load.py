"""A burst of runs with uneven site popularity, against any cluster. The last line of the output is JSON.

Example: python -m benchmarks.load --cluster consortium --runs 1000 --exponent 0.35
"""

import argparse
import collections
import json
import random
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np

from fedmatch.cli.options import parse_sample_size
from fedmatch.client import Client, RunPlan
from fedmatch.errors import UnavailableError
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, SIDES

MAX_CERTIFIED_GAP = 1e-3


@dataclass(frozen=True)
class RunResult:
    status: RunStatus
    seconds: float
    """The time from the start of the submit to the reply with the terminal state, at the client."""
    started_at: float
    """The Unix time of the start of the submit."""
    submit_seconds: float


def draw_site_pairs(
    protein_sites: Sequence[str], rna_sites: Sequence[str], run_count: int, seed: int, exponent: float = 1.0
) -> list[tuple[str, str]]:
    """Draw each run's two sites with Zipf popularity: the site of rank k has the weight 1 / k**exponent."""
    generator = random.Random(seed)
    protein, rna = (
        generator.choices(sites, [rank**-exponent for rank in range(1, len(sites) + 1)], k=run_count)
        for sites in (protein_sites, rna_sites)
    )
    return list(zip(protein, rna, strict=True))


def count_busiest_site_runs(pairs: Sequence[tuple[str, str]]) -> int:
    return max(collections.Counter(site for pair in pairs for site in pair).values())


def plan_runs(
    client: Client, pairs: Sequence[tuple[str, str]], first_seed: int, sample_size: int | Literal["all"], **options
) -> list[RunPlan]:
    """Give every run its own seed, so that no cache can answer one."""
    return [
        client.plan_run(*pair, seed=seed, sample_size=sample_size, **options)
        for seed, pair in enumerate(pairs, first_seed)
    ]


def execute_run(client: Client, plan: RunPlan, timeout_seconds: float) -> RunResult:
    start_time, started_at = time.monotonic(), time.time()
    while True:
        try:
            client.submit_plan(plan)
            break
        except UnavailableError:
            if time.monotonic() > start_time + timeout_seconds:
                raise
            time.sleep(1)
    submit_seconds = time.monotonic() - start_time
    status = client.wait_for_run(plan.run_id, timeout_seconds=timeout_seconds)
    return RunResult(status, time.monotonic() - start_time, started_at, submit_seconds)


def execute_runs(client: Client, plans: Sequence[RunPlan], timeout_seconds: float = 900.0) -> list[RunResult]:
    """Submit all `plans` at once and wait for them."""
    with ThreadPoolExecutor(len(plans)) as executor:
        return list(executor.map(lambda plan: execute_run(client, plan, timeout_seconds), plans))


def get_percentile(results: Sequence[RunResult], percent: float) -> float:
    return round(float(np.percentile([result.seconds for result in results], percent)), 2)


def find_record_violations(record: RunRecord) -> list[str]:
    """Check what a researcher can see of a run: its outcome, and the certificate of every round's assignment."""
    if not record.has_result:
        return [f"run {record.run_id} has the outcome {record.outcome}"]
    return [
        f"run {record.run_id} has a certified gap of {gap} in round {index}"
        for index, commit in enumerate(record.commits)
        if (gap := max(commit.report.metrics["certified_gap"])) > MAX_CERTIFIED_GAP
    ]


def list_connected_sites(client: Client) -> list[list[str]]:
    """Return the names of the protein sites and of the RNA sites, in natural order."""
    sites = [site for overview in client.get_overviews() for site in overview.sites if site.is_connected]
    return [
        sorted({s.name for s in sites if any(d.side == side for d in s.datasets)}, key=lambda name: (len(name), name))
        for side in SIDES
    ]


def measure_load(client: Client, arguments: argparse.Namespace) -> dict[str, object]:
    """Run one burst. Then check each record, and that all runs with equal specs have equal versions."""
    pairs = draw_site_pairs(*list_connected_sites(client), arguments.runs, arguments.seed, arguments.exponent)
    seed_count = arguments.distinct_seeds or len(pairs)
    plans = [
        client.plan_run(*pair, seed=index % seed_count, sample_size=arguments.sample_size)
        for index, pair in enumerate(pairs)
    ]
    time.sleep(max(arguments.start_at - time.time(), 0))
    print(f"submitting {len(plans)} runs at {time.time():.1f}", file=sys.stderr)
    results = execute_runs(client, plans, arguments.timeout)
    with ThreadPoolExecutor(16) as executor:
        records = list(executor.map(client.get_record, [plan.run_id for plan in plans]))
    violations = [violation for record in records for violation in find_record_violations(record)]
    records_by_spec = collections.defaultdict(list)
    for record in records:
        records_by_spec[record.request.spec].append(record)
    for first, *others in records_by_spec.values():
        violations += [f"run {o.run_id} differs from {first.run_id}" for o in others if o.commits != first.commits]
    for violation in violations:
        print(violation, file=sys.stderr)
    return {
        "runs": len(plans),
        "violations": len(violations),
        "runs_per_minute": round(60 * len(plans) / max(result.seconds for result in results), 1),
        "p50_seconds": get_percentile(results, 50),
        "p95_seconds": get_percentile(results, 95),
        "max_seconds": get_percentile(results, 100),
        "busiest_site_runs": count_busiest_site_runs(pairs),
        "runs_with_equal_spec": sum(len(group) for group in records_by_spec.values() if len(group) > 1),
    }


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--runs", type=int, default=40)
    parser.add_argument("--exponent", type=float, default=1.0, help="of the sites' Zipf popularity")
    parser.add_argument("--seed", type=int, default=0, help="selects the site pairs")
    parser.add_argument(
        "--distinct-seeds", type=int, help="repeat seeds, so that runs on equal datasets have equal specs"
    )
    parser.add_argument("--sample-size", type=parse_sample_size, default=DEFAULT_SAMPLE_SIZE)
    parser.add_argument("--start-at", type=float, default=0, help="Unix time of the burst, to align it with faults")
    parser.add_argument("--timeout", type=float, default=900, help="in seconds, for each run")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the server addresses and researcher certificate")
    add_load_arguments(parser)
    arguments = parser.parse_args()
    figures = measure_load(Client(arguments.cluster), arguments)
    print(json.dumps(figures))
    return int(figures["violations"] != 0)


if __name__ == "__main__":
    sys.exit(main())
