"""Admission and queueing of the runs at a site."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from prometheus_client import Gauge, Summary

from fedmatch.protocol import messages
from fedmatch.protocol.ownership import get_fair_share, get_reserve
from fedmatch.protocol.participant import Participant
from fedmatch.site.daemon.host import RunContext, SiteHost
from fedmatch.transport.connection import Connection

_OPEN_RUNS = Gauge("fedmatch_site_open_runs", "Runs that hold memory at this site.")
_STEP_SECONDS = Summary("fedmatch_site_step_seconds", "Time spent on requests, without queueing.", ["message"])


@dataclass
class _OpenRun:
    context: RunContext
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    leases: set[Connection] = field(default_factory=set)
    """The servers that drive the run."""
    request_count: int = 0


class RunQueue:
    """Each run has at most one request in the first-in, first-out worker queue, so no run can starve another."""

    def __init__(self, host: SiteHost, thread_count: int) -> None:
        self.max_open_runs = min(4 + 2 * thread_count, 16)
        self._host = host
        self._runs: dict[str, _OpenRun] = {}
        # Passes over cells have their own threads, and further steps at once would add more memory than speed.
        # The second thread on a single core computes while the first one waits for the disk.
        self.worker_count = max(thread_count // 2, 2)
        self._executor = ThreadPoolExecutor(self.worker_count)
        self._start_times: dict[str, float] = {}
        _OPEN_RUNS.set_function(lambda: len(self._runs))

    def list_slow_runs(self, min_seconds: float) -> tuple[str, ...]:
        """Return the runs whose current request has been executing for longer than `min_seconds`."""
        latest_start = time.monotonic() - min_seconds
        return tuple(run_id for run_id, start_time in list(self._start_times.items()) if start_time < latest_start)

    def close_run(self, connection: Connection, message: messages.Close) -> None:
        self.release_leases(connection, message.run_id)
        if message.rejection is not None:
            self._host.replays.defer_run(message.run_id, message.rejection)

    def release_leases(self, connection: Connection, run_id: str | None = None) -> None:
        """Release the lease of `connection` on one run, or on all runs."""
        for open_run_id, run in list(self._runs.items()):
            if run_id in (None, open_run_id):
                run.leases.discard(connection)
                self._free_unused_run(open_run_id)

    async def reset_runs(self, dataset_digests: set[str]) -> None:
        """Discard the model and the round in progress of each run on these datasets, once its current request ends."""
        for run in list(self._runs.values()):
            request = run.context.participant.record.request
            if request.spec.get_dataset(side := request.get_side(self._host.site)) in dataset_digests:
                async with run.lock:
                    run.context = RunContext(Participant(run.context.participant.record, side))

    def _free_unused_run(self, run_id: str) -> None:
        run = self._runs[run_id]
        if not run.leases and not run.request_count:
            del self._runs[run_id]

    async def handle_message(self, connection: Connection, message: messages.RunMessage) -> messages.SiteToServer:
        server = connection.peer.name
        run = self._admit_message(connection, message)
        if isinstance(run, messages.Rejected):
            return self._host.egress.authorize_message(run, server)
        run.request_count += 1
        try:
            async with run.lock:
                # A Merge is a single small write, and a submit waits for it, so it bypasses the queue.
                executor = None if isinstance(message, messages.Merge) else self._executor
                return await asyncio.get_running_loop().run_in_executor(
                    executor, self._execute_message, run.context, message, server
                )
        finally:
            run.request_count -= 1
            self._free_unused_run(run.context.participant.record.run_id)

    def _admit_message(self, connection: Connection, message: messages.RunMessage) -> _OpenRun | messages.Rejected:
        run_id = message.position.run_id if isinstance(message, messages.Step) else message.record.run_id
        run = self._runs.get(run_id)
        if not isinstance(message, messages.Open | messages.Merge):
            is_leased = run is not None and connection in run.leases
            return run if run and is_leased else messages.Rejected("out_of_sync", f"run {run_id} is not open")
        record = message.record
        if self._host.site not in record.request.sites:
            return messages.Rejected("unavailable", f"this site does not take part in run {run_id}")
        needs_lease = isinstance(message, messages.Open) and not record.is_stopped and not connection.is_closed
        if needs_lease and not (run and run.leases):
            requests = [other.context.participant.record.request for other in self._runs.values() if other.leases]
            pair_count = sum(set(other.sites) == set(record.request.sites) for other in requests)
            has_researcher_run = any(other.researcher == record.request.researcher for other in requests)
            reserve = get_reserve(has_researcher_run, pair_count > 0)
            is_full = len(requests) >= self.max_open_runs + reserve
            if is_full or pair_count >= get_fair_share(self.max_open_runs) + reserve:
                return messages.Rejected("busy", f"{len(requests)} other runs are open")
        if run is None:
            participant = Participant(record, record.request.get_side(self._host.site))
            run = self._runs[run_id] = _OpenRun(RunContext(participant))
        if needs_lease:
            run.leases.add(connection)
        return run

    def _execute_message(self, context: RunContext, message: messages.RunMessage, server: str) -> messages.SiteToServer:
        run_id = context.participant.record.run_id
        self._start_times[run_id] = time.monotonic()
        try:
            return self._host.handle_message(context, message, server)
        finally:
            _STEP_SECONDS.labels(type(message).__name__).observe(time.monotonic() - self._start_times.pop(run_id))
