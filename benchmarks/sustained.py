"""A sustained load against any cluster, with a new client for each run. The last line of the output is JSON.

With --runs-per-minute, runs arrive at random, however long the earlier ones take. Otherwise each of the --clients
starts a run when its previous one has ended. A run's time lasts from its arrival to the reply with its outcome.

After the load, every record is read again. It must have succeeded, with valid certificates and the version that the
client was told. The slowest runs, which a fault has interrupted, are then repeated, and must give the same versions.

To use several machines, give each another --seed and the same --start-at, and pass their --output files to
`benchmarks.intervals`. Allow a core and a process for every 500 runs a minute.

Example: python -m benchmarks.sustained --cluster consortium/researcher --runs-per-minute 4000 --processes 8
"""

import argparse
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from benchmarks.intervals import Measurement, Sample, add_report_arguments, merge_measurements, report_measurement
from benchmarks.load import draw_site_pairs, find_record_violations, list_connected_sites
from fedmatch.client import Client
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol.spec import SIDES

_CHECK_THREAD_COUNT = 8
_RETRY_SECONDS = 0.5
_Result = TypeVar("_Result")


def retry_call(call: Callable[[], _Result], deadline: float) -> _Result:
    while True:
        try:
            return call()
        except UnavailableError:
            if time.time() > deadline:
                raise
            time.sleep(_RETRY_SECONDS)


class Load:
    """The runs of one process."""

    def __init__(self, arguments: argparse.Namespace, sites: list[list[str]], index: int) -> None:
        self._arguments, self._sites, self._generator = arguments, sites, random.Random(f"{arguments.seed}-{index}")
        self._client_count = len(range(index, arguments.clients, arguments.processes))
        start_time = arguments.start_at + arguments.warm_up
        self.measurement = Measurement(start_time, start_time + arguments.duration)

    def execute_run(self, sample: Sample) -> Sample:
        """Fill in `sample`. A failure of the client is a violation, and does not end the load."""
        client, deadline = Client(self._arguments.cluster), time.time() + self._arguments.timeout
        try:
            plan = retry_call(partial(client.plan_run, *sample.sites, seed=sample.seed), deadline)
            sample.run_id = plan.run_id
            retry_call(partial(client.submit_plan, plan), deadline)
            status = client.wait_for_run(plan.run_id, timeout_seconds=max(deadline - time.time(), 0))
            sample.state, sample.version = status.state, status.version
            failure = None if status.state == "succeeded" else f"it is {status.state}: {status.reason}"
        except FedmatchError as error:
            failure = str(error)
        sample.end_time = time.time()
        if failure:
            self.measurement.violations.append(f"run {sample.run_id} of {sample.sites} has not succeeded: {failure}")
        return sample

    def _draw_sample(self, arrival_time: float) -> Sample:
        """Every run has its own seed, so that no cache can answer it."""
        (pair,) = draw_site_pairs(*self._sites, 1, seed := self._generator.getrandbits(62), self._arguments.exponent)
        self.measurement.samples.append(sample := Sample(arrival_time, arrival_time, pair, seed))
        return sample

    def _run_client(self, start_time: float) -> None:
        time.sleep(max(start_time - time.time(), 0))
        while (now := time.time()) < self.measurement.end_time:
            self.execute_run(self._draw_sample(now))

    def apply_load(self) -> None:
        arguments, arrival_time = self._arguments, self._arguments.start_at
        with ThreadPoolExecutor(self._client_count) as executor:
            if arguments.runs_per_minute:
                rate, futures = arguments.runs_per_minute / arguments.processes / 60, []
                while (arrival_time := arrival_time + self._generator.expovariate(rate)) < self.measurement.end_time:
                    time.sleep(max(arrival_time - time.time(), 0))
                    futures.append(executor.submit(self.execute_run, self._draw_sample(arrival_time)))
            else:
                delays = [self._generator.uniform(0, arguments.warm_up / 2) for _ in range(self._client_count)]
                futures = [executor.submit(self._run_client, arrival_time + delay) for delay in delays]
        for future in futures:
            future.result()

    def _check_record(self, client: Client, deadline: float, sample: Sample) -> list[str]:
        try:
            record = retry_call(partial(client.get_record, sample.run_id), deadline)
        except FedmatchError as error:
            return [f"the record of run {sample.run_id} cannot be read: {error}"]
        is_changed = not record.commits or record.commits[-1].version != sample.version
        return [*find_record_violations(record), *[f"the version of run {sample.run_id} has changed"] * is_changed]

    def _repeat_run(self, sample: Sample) -> list[str]:
        repeat = self.execute_run(Sample(0.0, 0.0, sample.sites, sample.seed))
        return [f"run {repeat.run_id} differs from {sample.run_id}"] * (repeat.version != sample.version)

    def check_runs(self) -> None:
        measurement, repeated_count = self.measurement, -(-self._arguments.repeat_slowest // self._arguments.processes)
        succeeded = [sample for sample in measurement.samples if sample.state == "succeeded"]
        slowest = sorted(succeeded, key=lambda sample: -sample.seconds)[:repeated_count]
        check_record = partial(
            self._check_record, Client(self._arguments.cluster), time.time() + self._arguments.timeout
        )
        with ThreadPoolExecutor(_CHECK_THREAD_COUNT) as executor:
            results = [*executor.map(check_record, succeeded), *executor.map(self._repeat_run, slowest)]
        measurement.violations += [violation for violations in results for violation in violations]
        measurement.repeated_count = len(slowest)


def measure_load(arguments: argparse.Namespace, sites: list[list[str]], index: int) -> Measurement:
    load = Load(arguments, sites, index)
    load.apply_load()
    load.check_runs()
    return load.measurement


def list_synthetic_sites(site_count: int) -> list[list[str]]:
    return [[f"{side}-{number}" for number in range(1, site_count // 2 + 1)] for side in SIDES]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the server addresses and researcher certificate")
    parser.add_argument("--runs-per-minute", type=float, help="the mean rate of arrivals, of all processes")
    parser.add_argument("--clients", type=int, help="the most unfinished runs; default: 40, or the arrivals of 30 s")
    parser.add_argument("--processes", type=int, default=1, help="that share the load")
    parser.add_argument("--sites", type=int, help="use this many synthetic sites, instead of those that are connected")
    parser.add_argument("--exponent", type=float, default=0.0, help="of the sites' Zipf popularity; 0 is uniform")
    parser.add_argument("--seed", type=int, default=0, help="selects the site pairs and the runs' seeds")
    parser.add_argument("--start-at", type=float, default=0, help="Unix time of the first run")
    parser.add_argument("--warm-up", type=int, default=20, help="seconds of load before the measurement")
    parser.add_argument("--duration", type=int, default=60, help="seconds of measurement")
    parser.add_argument("--timeout", type=float, default=300, help="in seconds, for each run")
    parser.add_argument("--repeat-slowest", type=int, default=20, help="the number of runs to repeat")
    parser.add_argument("--output", type=Path, help="a JSON file for each run's times, id and version")
    add_report_arguments(parser)
    arguments = parser.parse_args()
    default_count = int(arguments.runs_per_minute / 2) if arguments.runs_per_minute else 40
    arguments.clients = max(arguments.clients or default_count, arguments.processes)
    return arguments


def main() -> int:
    arguments = parse_arguments()
    client = Client(arguments.cluster)
    sites = list_synthetic_sites(arguments.sites) if arguments.sites else list_connected_sites(client)
    arguments.start_at = arguments.start_at or time.time()
    with ProcessPoolExecutor(arguments.processes) as executor:
        parts = list(executor.map(partial(measure_load, arguments, sites), range(arguments.processes)))
    measurement = merge_measurements(parts)
    if arguments.output:
        arguments.output.write_bytes(msgspec.json.encode(measurement))
    return report_measurement(measurement, arguments)


if __name__ == "__main__":
    sys.exit(main())
