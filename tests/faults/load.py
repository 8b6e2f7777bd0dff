"""Keeps a number of runs in flight on a running cluster, and writes what it sends and gets back to standard output.

    python -m tests.faults.load --cluster DIRECTORY --references >> RECORD.jsonl    # each job once, without faults
    python -m tests.faults.load --cluster DIRECTORY --seconds 300 >> RECORD.jsonl

Both commands need the same --seed, --jobs and --sample-size. After --seconds or SIGTERM no run is submitted, and the
runs in flight have --drain-seconds to end.
"""

import argparse
import itertools
import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedmatch.protocol import api
from fedmatch.protocol.placement import COPY_COUNT
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, SIDES
from fedmatch.transport.servers import ServerPool
from tests.faults.network import use_relays
from tests.faults.record import RecordWriter
from tests.faults.researcher import Job, Researcher, describe_status, record_replies

_CANCEL_PROBABILITY = 0.1
_REMOVE_PROBABILITY = 0.1
_REPEATED_SUBMIT_PROBABILITY = 0.1
_RELEASE_PROBABILITIES = {"labels": 0.5, "genes": 0.25}
_RELEASE_JOB_INTERVAL = 4
"""Only every fourth job has releases, because each one costs about as much as a run."""
_FILTERED_SIDES = (None, None, None, "protein", "rna")
_LIST_COUNT, _LIST_INTERVAL_SECONDS = 150, 1.0
_AGREEMENT_SECONDS = 45.0
"""How long the servers' run lists may differ at the end. They pull every 30 s."""


def create_jobs(client, job_count, seed, sample_size):
    """Site popularity follows Zipf's law with exponent 1."""
    generator = random.Random(seed)
    sides = {site.name: d.side for overview in client.get_overviews() for site in overview.sites for d in site.datasets}
    columns = []
    for side in SIDES:
        names = sorted(name for name in sides if sides[name] == side)
        columns.append(generator.choices(names, [1 / rank for rank in range(1, len(names) + 1)], k=job_count))
    sample_sizes = [sample_size if index % 2 else DEFAULT_SAMPLE_SIZE for index in range(job_count)]
    return list(map(Job, *columns, range(job_count), sample_sizes, itertools.cycle(_FILTERED_SIDES)))


class Load:
    def __init__(self, options):
        self._options = options
        use_relays(options.cluster)
        self._writer = RecordWriter("client", "client")
        self._researcher = Researcher(options.cluster, self._writer, self._is_expired)
        self._jobs = create_jobs(self._researcher.client, options.jobs, options.seed, options.sample_size)
        self._ended_run_ids = []
        self._stop_time = time.monotonic() + (0 if options.references else options.seconds)
        record_replies(self._writer)

    def stop_submitting(self):
        self._stop_time = min(self._stop_time, time.monotonic())

    def _is_expired(self):
        return time.monotonic() > self._stop_time + self._options.drain_seconds

    def _execute_job(self, job, generator):
        researcher, is_reference = self._researcher, self._options.references
        is_repeated = generator.random() < _REPEATED_SUBMIT_PROBABILITY
        if not (run_id := researcher.submit_job(job, is_reference=is_reference, is_repeated=is_repeated)):
            return
        if not is_reference and generator.random() < _CANCEL_PROBABILITY:
            time.sleep(generator.choice([0, generator.uniform(0, 6)]))
            researcher.send_command("cancel", run_id)
        if not (status := researcher.wait_for_end(run_id)):
            return
        self._ended_run_ids.append(run_id)
        if status.state == "succeeded" and job.seed % _RELEASE_JOB_INTERVAL == 0 and not self._options.no_releases:
            for kind, probability in _RELEASE_PROBABILITIES.items():
                if is_reference or generator.random() < probability:
                    researcher.request_release(kind, run_id)
        if not is_reference and generator.random() < _REMOVE_PROBABILITY:
            researcher.send_command("remove", run_id)

    def _execute_jobs(self, worker_index):
        generator, researcher = random.Random(f"{self._options.seed}/{worker_index}"), self._researcher
        if self._options.references:
            for job in self._jobs[worker_index :: self._options.concurrency]:
                self._execute_job(job, generator)
        while time.monotonic() < self._stop_time:
            self._execute_job(generator.choice(self._jobs), generator)
            if self._ended_run_ids:
                run_id = generator.choice(self._ended_run_ids[-200:])
                researcher.call_client("status", run_id, lambda run_id=run_id: researcher.client.get_status(run_id))
            time.sleep(self._options.pause_seconds)

    def _record_lists(self):
        while time.monotonic() < self._stop_time:
            self._researcher.record_list(_LIST_COUNT)
            time.sleep(_LIST_INTERVAL_SECONDS)

    def _list_runs_of_each_server(self):
        pool = ServerPool(self._options.cluster)
        request = api.ListRuns(api.MAX_LIST_COUNT)
        return {server: pool.post_request(server, request, api.RunList, 6.0).statuses for server in pool.names}

    def _have_servers_agreed(self, lists):
        """Whether each run has one terminal state at all of its servers."""
        counts = Counter((s.run_id, s.is_terminal and s.state) for statuses in lists.values() for s in statuses)
        return all(state and count == min(len(lists), COPY_COUNT) for (_, state), count in counts.items())

    def _record_final_lists(self):
        deadline = time.monotonic() + _AGREEMENT_SECONDS
        while lists := self._researcher.retry_call(self._list_runs_of_each_server):
            if self._have_servers_agreed(lists) or time.monotonic() > deadline:
                for server, statuses in lists.items():
                    self._writer.write_event("final-list", server=server, statuses=list(map(describe_status, statuses)))
                return
            time.sleep(1.0)

    def execute_load(self):
        with ThreadPoolExecutor(self._options.concurrency + 1) as executor:
            lists = executor.submit(self._record_lists)
            results = executor.map(self._execute_jobs, range(self._options.concurrency))
            while not lists.done():
                time.sleep(0.1)  # A wait without a timeout can miss a SIGTERM that another thread has received.
            list(results)
        lists.result()
        if not self._options.references:
            self._stop_time = time.monotonic()  # The lists are evidence also after the drain time has expired.
            self._record_final_lists()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", type=Path, required=True, help="the researcher's directory")
    parser.add_argument("--references", action="store_true", help="run each job once, as the reference")
    parser.add_argument("--seconds", type=float, default=float("inf"))
    parser.add_argument("--drain-seconds", type=float, default=240.0)
    parser.add_argument("--concurrency", type=int, default=40)
    parser.add_argument("--pause-seconds", type=float, default=0.0, help="between two runs of each client")
    parser.add_argument("--jobs", type=int, default=60, help="the number of distinct specs")
    parser.add_argument("--sample-size", type=int, default=DEFAULT_SAMPLE_SIZE, help="of every second job")
    parser.add_argument("--no-releases", action="store_true", help="request no labels or genes")
    parser.add_argument("--seed", type=int, default=0)
    load = Load(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: load.stop_submitting())
    load.execute_load()


if __name__ == "__main__":
    main()
