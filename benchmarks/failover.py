"""The time that a failure adds to a run, and to a burst of runs. The last line of the output is JSON.

Example: python -m benchmarks.failover --cells 100000

Each trial alternates a run without a failure and the same run with one, injected after half of its rounds.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.load import draw_site_pairs, execute_runs, get_percentile, plan_runs
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.transport.config import NodeConfig

_SITES = ("protein-1", "rna-1")
_ROUND_DEADLINE_SECONDS = 10.0
_POLL_SECONDS = 0.01
_SETTLE_SECONDS = 3.0
"""Shards and sites redial a server within this time."""


class FailoverBenchmark:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster, self._client = cluster, Client(cluster.directory)
        self._reference = self._client.wait_for_run(self._client.submit_run(*_SITES).run_id)
        self.violation_count = 0

    @contextmanager
    def fail_node(self, name: str, action: str) -> Iterator[None]:
        """Send SIGKILL or SIGSTOP to a node; at the end of the block, start or continue it."""
        process = self._cluster.find_process(name)
        process.kill() if action == "kill" else process.suspend()
        yield
        if action == "stop":
            process.resume()
        self._cluster.start_processes([name])

    def wait_for_recovery(self) -> None:
        self._cluster.wait_until_ready()
        time.sleep(_SETTLE_SECONDS)

    def wait_for_status(self, run_id: str, condition: Callable[[RunStatus], bool]) -> RunStatus:
        while not (condition(status := self._client.get_status(run_id)) or status.is_terminal):
            time.sleep(_POLL_SECONDS)
        return status

    def select_node(self, role: str, status: RunStatus) -> str:
        """Return the server that drives the run, or a shard that is solving for it."""
        while role == "shard":
            busy = [
                shard.name for overview in self._client.get_overviews() for shard in overview.shards if shard.is_busy
            ]
            if busy:
                return busy[0]
            if self._client.get_status(status.run_id).is_terminal:
                raise RuntimeError("no shard was seen solving; use more --cells")
        return status.server

    def start_run(self) -> RunStatus:
        """Submit the reference run again, and return once half of its rounds are committed."""
        self._client = Client(self._cluster.directory)  # A client avoids servers that it has seen fail.
        run_id = self._client.submit_run(*_SITES).run_id
        return self.wait_for_status(run_id, lambda status: status.rounds >= self._reference.rounds // 2)

    def finish_run(self, run_id: str) -> None:
        self.violation_count += self._client.wait_for_run(run_id).version != self._reference.version

    def measure_run(self, role: str = "", action: str = "") -> float:
        """Return the submit-to-result time at the client."""
        start_time, status = time.monotonic(), self.start_run()
        with ExitStack() as stack:
            if role:
                stack.enter_context(self.fail_node(self.select_node(role, status), action))
            self.finish_run(status.run_id)
            return time.monotonic() - start_time

    def measure_added_seconds(self, role: str, action: str) -> float:
        baseline_seconds = self.measure_run()
        seconds = self.measure_run(role, action)
        self.wait_for_recovery()
        return seconds - baseline_seconds

    def measure_resume_seconds(self, action: str) -> float:
        """Return the time from the start or the continuation of a site's process to the paused run's next commit."""
        run_id = self.start_run().run_id
        with self.fail_node(_SITES[1], action):
            rounds = self.wait_for_status(run_id, lambda status: status.state == "paused").rounds
            start_time = time.monotonic()
        self.wait_for_status(run_id, lambda status: status.rounds > rounds)
        seconds = time.monotonic() - start_time
        self.finish_run(run_id)
        self.wait_for_recovery()
        return seconds

    def measure_burst(self, run_count: int, failures: list[AbstractContextManager[None]]) -> tuple[float, list[str]]:
        """Return the burst's p95 and versions. `failures` begin when a quarter of all rounds are committed."""
        client, sites = Client(self._cluster.directory), self._cluster.list_names("site")
        plans = plan_runs(client, draw_site_pairs(sites[0::2], sites[1::2], run_count, 0), 1, DEFAULT_SAMPLE_SIZE)
        run_ids = {plan.run_id for plan in plans}
        with ExitStack() as stack, ThreadPoolExecutor(1) as executor:
            burst = executor.submit(execute_runs, client, plans)
            round_count = 0
            while round_count < run_count * self._reference.rounds // 4 and not burst.done():
                time.sleep(0.25)
                statuses = [client.get_status(s.run_id) for s in client.list_runs(run_count) if s.run_id in run_ids]
                round_count = sum(status.rounds for status in statuses)
            for failure in failures:
                stack.enter_context(failure)
            results = burst.result()
        self.wait_for_recovery()
        return get_percentile(results, 95), [result.status.version for result in results]


def measure_failover(cluster: LocalCluster, trial_count: int, run_count: int) -> dict[str, object]:
    benchmark = FailoverBenchmark(cluster)
    figures: dict[str, object] = {}

    def add_figure(name: str, values: list[float]) -> None:
        figures[name] = {"median": round(statistics.median(values), 2), "max": round(max(values), 2)}
        print(name, [round(value, 2) for value in values], file=sys.stderr, flush=True)

    measures = {"run_seconds": benchmark.measure_run}
    for action in ("kill", "stop"):
        for role in ("shard", "server"):
            measures[f"{role}_{action}_added_seconds"] = partial(benchmark.measure_added_seconds, role, action)
        measures[f"site_{action}_resume_seconds"] = partial(benchmark.measure_resume_seconds, action)
    for name, measure in measures.items():
        add_figure(name, [measure() for _ in range(trial_count)])

    percentiles = defaultdict(list)
    failing_nodes = ["server-1", *cluster.list_names("shard")[1::11]]
    for _ in range(trial_count):
        seconds, versions = benchmark.measure_burst(run_count, [])
        percentiles["burst_p95_seconds"].append(seconds)
        for action in ("kill", "stop"):
            failures = [benchmark.fail_node(name, action) for name in failing_nodes]
            seconds, failure_versions = benchmark.measure_burst(run_count, failures)
            benchmark.violation_count += versions != failure_versions
            percentiles[f"burst_p95_seconds_after_server_and_shard_{action}"].append(seconds)
    for name, values in percentiles.items():
        add_figure(name, values)
    return figures | {"violations": benchmark.violation_count}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--cells", type=int, default=100_000, help="cells at each site, ten to a meta-cell")
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--runs", type=int, default=40, help="the size of the burst")
    parser.add_argument("--trials", type=int, default=3)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmatch-")))
        sites = describe_sites([arguments.cells] * arguments.sites)
        config = NodeConfig(round_deadline_seconds=_ROUND_DEADLINE_SECONDS)
        cluster = LocalCluster.create(directory, list(sites), 3, arguments.shards, config)
        prepare_sites(cluster, sites, 60_000)
        stack.callback(cluster.stop_processes)
        start_cluster(cluster)
        figures = measure_failover(cluster, arguments.trials, arguments.runs)
    print(json.dumps(figures))
    return int(figures["violations"] != 0)


if __name__ == "__main__":
    sys.exit(main())
