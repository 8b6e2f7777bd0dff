"""What a frozen worker or a backlog of releases costs a burst, and a status meanwhile. The output ends in JSON.

Each trial repeats the burst with new seeds: undisturbed, and once for each disturbance, with equal versions.

- frozen-worker: a local worker of the busiest site is stopped when the burst starts.
- releases: the labels, ten genes and the marker profiles of each run of the previous burst are requested with it.
- earlier-releases: they are requested 2 s before it, so that the sites already compute them.

Example: python -m benchmarks.disturbed_burst --directory .cache/burst --seed 10
"""

import json
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product
from multiprocessing import get_context
from pathlib import Path

from benchmarks.burst import SINGLE_RUN_COUNT, create_parser, open_cluster, plan_burst
from benchmarks.load import execute_runs, find_record_violations, get_percentile, plan_runs
from fedmatch.client import Client
from fedmatch.deploy.local import LocalCluster
from fedmatch.synthetic.truth import get_links

_DISTURBANCES = ("frozen-worker", "releases", "earlier-releases")
_LEAD_SECONDS = 2.0
_GENES = [f"GENE{number:04}" for number in range(100, 110)]
_STATUS_INTERVAL_SECONDS = 0.1


def request_releases(directory: Path, run_ids: Sequence[str]) -> float:
    """Request three releases of each run at once, and return the seconds until all are delivered."""
    client, start_time = Client(directory), time.monotonic()
    calls = (client.transfer_labels, "label"), (client.impute_genes, _GENES), (client.impute_proteins,)
    with ThreadPoolExecutor(max(len(calls) * len(run_ids), 1)) as executor:
        futures = [executor.submit(call, run_id, *arguments) for run_id in run_ids for call, *arguments in calls]
    for future in futures:
        future.result()
    return time.monotonic() - start_time


def measure_slowest_status(client: Client, run_id: str, has_ended: threading.Event) -> float:
    seconds = [0.0]
    while not has_ended.wait(_STATUS_INTERVAL_SECONDS):
        start_time = time.monotonic()
        client.get_status(run_id)
        seconds.append(time.monotonic() - start_time)
    return max(seconds)


class DisturbedBursts:
    """The releases come from a process of their own, so that they do not share the interpreter lock of the runs."""

    def __init__(self, cluster: LocalCluster, seed: int, arguments, releaser: ProcessPoolExecutor) -> None:
        self._cluster, self._releaser, self._sample_size = cluster, releaser, arguments.sample_size
        self._client, pairs, plans = plan_burst(cluster, seed, arguments)
        self._pairs, self._first_seed = pairs[SINGLE_RUN_COUNT:], 1000 * seed + len(plans)
        self._versions: defaultdict[int, set[str]] = defaultdict(set)
        execute_runs(self._client, plans[SINGLE_RUN_COUNT:])
        self._run_ids = [plan.run_id for plan in plans[SINGLE_RUN_COUNT:]]
        self._previous_run_ids = list(self._run_ids)
        releaser.submit(request_releases, cluster.directory, []).result()

    def _start_disturbance(self, disturbance: str) -> Callable[[], dict[str, float]]:
        """Return a function that waits for the end of the disturbance, and returns its figures."""
        if disturbance.endswith("releases"):
            future = self._releaser.submit(request_releases, self._cluster.directory, self._previous_run_ids)
            time.sleep(_LEAD_SECONDS * (disturbance == "earlier-releases"))
            return lambda: {"delivery_seconds": future.result()}
        if disturbance == "frozen-worker":
            ((site, _),) = Counter(site for pair in self._pairs for site in pair).most_common(1)
            worker = min(self._cluster.find_process(site).children(), key=lambda child: child.create_time())
            worker.suspend()
            return lambda: worker.wait() or {}
        return dict

    def _wait_for_workers(self) -> None:
        while any(len(set(site.worker_counts)) > 1 for site in self._client.get_overviews()[0].sites):
            time.sleep(_STATUS_INTERVAL_SECONDS)

    def measure_burst(self, trial_index: int, disturbance: str) -> dict[str, float]:
        self._wait_for_workers()
        first_seed = self._first_seed + trial_index * len(self._pairs)
        plans = plan_runs(self._client, self._pairs, first_seed, self._sample_size, links=get_links())
        has_ended, status_client = threading.Event(), Client(self._cluster.directory)
        with ThreadPoolExecutor(1) as executor:
            status_seconds = executor.submit(measure_slowest_status, status_client, self._run_ids[0], has_ended)
            try:
                end_disturbance = self._start_disturbance(disturbance)
                results = execute_runs(self._client, plans)
                figures = end_disturbance()
            finally:
                has_ended.set()
        for result in results:
            self._versions[result.status.seed].add(result.status.version)
        self._previous_run_ids = [plan.run_id for plan in plans]
        self._run_ids += self._previous_run_ids
        return {"p95_seconds": get_percentile(results, 95), "max_status_seconds": status_seconds.result(), **figures}

    def check_and_remove_runs(self) -> int:
        """Return the number of violations."""
        records = map(self._client.get_record, self._run_ids)
        violations = [violation for record in records for violation in find_record_violations(record)]
        violations += [f"seed {seed} has several versions" for seed, items in self._versions.items() if len(items) > 1]
        print(*violations, sep="\n", file=sys.stderr)
        for run_id in self._run_ids:
            self._client.remove_run(run_id)
        return len(violations)


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--disturbance", choices=_DISTURBANCES, nargs="+", default=_DISTURBANCES)
    parser.add_argument("--trials", type=int, default=3)
    arguments, violation_count = parser.parse_args(), 0
    figures: dict[str, dict] = {name: defaultdict(list) for name in ("undisturbed", *arguments.disturbance)}
    with open_cluster(arguments) as cluster, ProcessPoolExecutor(1, get_context("spawn")) as releaser:
        for seed in arguments.seed:
            bursts = DisturbedBursts(cluster, seed, arguments, releaser)
            for trial_index, disturbance in product(range(arguments.trials), figures):
                trial = {key: round(value, 2) for key, value in bursts.measure_burst(trial_index, disturbance).items()}
                print(disturbance, trial, file=sys.stderr, flush=True)
                for name, value in trial.items():
                    figures[disturbance][name].append(value)
            violation_count += bursts.check_and_remove_runs()
    for name in arguments.disturbance:
        pairs = zip(figures[name]["p95_seconds"], figures["undisturbed"]["p95_seconds"], strict=True)
        figures[name]["median_p95_ratio"] = round(statistics.median(first / second for first, second in pairs), 2)
    print(json.dumps(figures | {"violations": violation_count}))
    return int(violation_count != 0)


if __name__ == "__main__":
    sys.exit(main())
