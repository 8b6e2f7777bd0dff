"""Keeps a number of runs in flight on a running cluster, and writes what it sends and gets back to standard output.

    python -m tests.faults.load --cluster DIRECTORY --twins >> RECORD.jsonl       # each job once, without faults
    python -m tests.faults.load --cluster DIRECTORY --seconds 300 >> RECORD.jsonl

Both commands need the same --seed and --jobs. After --seconds or SIGTERM no run is submitted, and the runs in flight
have --drain-seconds to end.
"""

import argparse
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

import fedmatch.client
from fedmatch.errors import FedmatchError
from fedmatch.protocol import api
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, SIDES
from fedmatch.transport.https import ServerEndpoint
from tests.faults.record import RecordWriter, shorten_digest

_RETRY_SECONDS = 0.3
_CANCEL_PROBABILITY = 0.1
_REPEATED_SUBMIT_PROBABILITY = 0.1


def describe_status(status):
    return {
        "run": status.run_id,
        "state": status.state,
        "rounds": status.rounds,
        "version": shorten_digest(status.version),
        "reason": status.reason,
        "waiting_for": status.waiting_for,
    }


def create_jobs(client, job_count, seed):
    """Return the protein site, RNA site and seed of each job. Site popularity follows Zipf's law with exponent 1."""
    generator = random.Random(seed)
    sides = {site.name: d.side for overview in client.get_overviews() for site in overview.sites for d in site.datasets}
    columns = []
    for side in SIDES:
        names = sorted(name for name in sides if sides[name] == side)
        columns.append(generator.choices(names, [1 / rank for rank in range(1, len(names) + 1)], k=job_count))
    return list(zip(*columns, range(job_count), strict=True))


class Load:
    def __init__(self, options):
        self._options = options
        self._writer = RecordWriter("client", "client")
        self._client = fedmatch.client.Client(options.cluster)
        self._jobs = create_jobs(self._client, options.jobs, options.seed)
        self._ended_run_ids = []
        self._stop_time = float("inf") if options.twins else time.monotonic() + options.seconds
        self._record_replies()

    def stop_submitting(self):
        self._stop_time = min(self._stop_time, time.monotonic())

    def _record_replies(self):
        """Record each server's own status replies, of which the client returns only one."""
        post_request = ServerEndpoint.post_request

        def record_post(endpoint, *arguments, **options):
            start_time = time.time()
            status_code, body = post_request(endpoint, *arguments, **options)
            with suppress(msgspec.DecodeError):
                status = describe_status(msgspec.msgpack.decode(body, type=api.RunStatus))
                self._writer.write_event("reply", server=endpoint.server.name, start_time=start_time, **status)
            return status_code, body

        ServerEndpoint.post_request = record_post

    def _call_client(self, operation, run_id, call):
        """Record and return the status that `call` returns, or record its error and return None."""
        start_time = time.time()
        try:
            status = call()
        except FedmatchError as error:
            self._writer.write_event(
                "error", operation=operation, run=run_id, type=type(error).__name__, text=str(error)
            )
            time.sleep(_RETRY_SECONDS)
            return None
        self._writer.write_event("status", operation=operation, start_time=start_time, **describe_status(status))
        return status

    def _retry_call(self, call):
        """Return the first result of `call` other than None, or None at the end of the drain time."""
        while time.monotonic() < self._stop_time + self._options.drain_seconds:
            try:
                if (result := call()) is not None:
                    return result
            except FedmatchError:
                time.sleep(_RETRY_SECONDS)
        return None

    def execute_job(self, job, generator):
        client, (protein_site, rna_site, seed) = self._client, job
        sample_size = self._options.sample_size
        plan = self._retry_call(lambda: client.plan_run(protein_site, rna_site, seed=seed, sample_size=sample_size))
        if plan is None:
            self._writer.write_event("abandoned", job=job)
            return
        run_id, is_twin = plan.run_id, self._options.twins
        self._writer.write_event("plan", run=run_id, job=job, is_twin=is_twin)
        for _ in range(1 + (generator.random() < _REPEATED_SUBMIT_PROBABILITY)):
            self._retry_call(lambda: self._call_client("submit", run_id, lambda: client.submit_plan(plan)))
        if not is_twin and generator.random() < _CANCEL_PROBABILITY:
            time.sleep(generator.uniform(0, 6))
            self._writer.write_event("cancel", run=run_id)
            self._retry_call(lambda: self._call_client("cancel", run_id, lambda: client.cancel_run(run_id)))

        def get_terminal_status():
            status = self._call_client("wait", run_id, lambda: client.wait_for_run(run_id, timeout_seconds=1.0))
            return status if status and status.is_terminal else None

        if self._retry_call(get_terminal_status):
            self._ended_run_ids.append(run_id)

    def _execute_jobs(self, worker_index):
        generator = random.Random(f"{self._options.seed}/{worker_index}")
        if self._options.twins:
            for job in self._jobs[worker_index :: self._options.concurrency]:
                self.execute_job(job, generator)
            return
        while time.monotonic() < self._stop_time:
            self.execute_job(generator.choice(self._jobs), generator)
            if self._ended_run_ids:
                run_id = generator.choice(self._ended_run_ids[-200:])
                self._call_client("status", run_id, lambda run_id=run_id: self._client.get_status(run_id))

    def _list_ended_runs(self):
        statuses = [status for status in self._client.list_runs(api.MAX_LIST_COUNT) if status.is_terminal]
        if {status.run_id for status in statuses}.issuperset(self._ended_run_ids):
            return statuses
        time.sleep(_RETRY_SECONDS)
        return None

    def execute_load(self):
        with ThreadPoolExecutor(self._options.concurrency) as executor:
            list(executor.map(self._execute_jobs, range(self._options.concurrency)))
        self.stop_submitting()
        for status in self._retry_call(self._list_ended_runs) or ():
            self._writer.write_event("status", operation="list", start_time=time.time(), **describe_status(status))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the researcher's directory")
    parser.add_argument("--twins", action="store_true", help="run each job once, as the reference")
    parser.add_argument("--seconds", type=float, default=float("inf"))
    parser.add_argument("--drain-seconds", type=float, default=240.0)
    parser.add_argument("--concurrency", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=60, help="the number of distinct specs")
    parser.add_argument("--sample-size", type=int, default=DEFAULT_SAMPLE_SIZE)
    parser.add_argument("--seed", type=int, default=0)
    load = Load(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: load.stop_submitting())
    load.execute_load()


if __name__ == "__main__":
    main()
