"""Decides which runs this server drives, and when it retries them."""

import asyncio
import collections
import logging
import random
import time
from contextlib import suppress
from functools import partial

from prometheus_client import Gauge

from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.ownership import get_fair_share
from fedmatch.protocol.spec import SIDES
from fedmatch.server.host import DriverHost
from fedmatch.server.runs import ActiveRun, RunTable
from fedmatch.server.shards import ShardPool
from fedmatch.server.sites import SiteRegistry
from fedmatch.storage.ledger import Ledger, LedgerError
from fedmatch.storage.replication import RecordVerifier
from fedmatch.transport.connection import ConnectionClosedError

_LOGGER = logging.getLogger(__name__)
_TICK_SECONDS = 0.1
_RUNS_PER_SHARD = 8
_MAX_DRIVER_COUNT = 48
"""Bounds memory and traffic. With more, a one-core server gains no throughput, and its links time out."""
_MIN_RETRY_SECONDS = 0.1
_MAX_SITE_RETRY_SECONDS = 2.0
_MAX_SHARD_RETRY_SECONDS = 60.0
_GAUGE = Gauge("fedmatch_server_objects", "Current number of each kind of object on this server.", ["kind"])


class Scheduler:
    """Level-triggered: every pass derives what to start and stop from the current records and connections."""

    def __init__(self, name: str, ledger: Ledger, verifier: RecordVerifier) -> None:
        self.name = name
        self._is_changed = asyncio.Event()
        self._verifier = verifier
        self.runs = RunTable(ledger, self._is_changed.set)
        self.sites = SiteRegistry(self.runs, verifier, self._is_changed.set)
        self.shards = ShardPool(self._is_changed.set)
        self._run_counts: collections.Counter[str | tuple[str, str]] = collections.Counter()
        """The driven runs of each site and of each pair of sites."""
        self._stopped_run_ids: set[str] = set()
        self._driver_count = 0
        _GAUGE.labels("sites").set_function(lambda: len(self.sites.links))
        _GAUGE.labels("shards").set_function(lambda: len(self.shards.shards))
        _GAUGE.labels("unsettled_runs").set_function(lambda: len(self.runs.active))
        _GAUGE.labels("driven_runs").set_function(lambda: self._driver_count)
        _GAUGE.labels("paused_runs").set_function(lambda: sum(bool(r.pause) for r in list(self.runs.active.values())))

    async def schedule_continuously(self) -> None:
        while True:
            self._is_changed.clear()
            await self._activate_replays()
            start_time = time.monotonic()
            self.sites.announce_readiness(bool(self.shards.shards) and self.runs.is_writable)
            self.shards.dispatch_waiters()
            for run in list(self.runs.active.values()):
                self._schedule_run(run)
            await asyncio.sleep(10 * (time.monotonic() - start_time))  # At most a tenth of the time goes to passes.
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_changed.wait(), _TICK_SECONDS)

    async def _activate_replays(self) -> None:
        missing = {
            run_id for link in self.sites.links.values() if link.status for run_id in link.status.missing_results
        }
        for run_id in missing - self.runs.active.keys():
            with suppress(LedgerError):
                if (record := await self.runs.read_record(run_id)) and record.has_result:
                    self.runs.active.setdefault(run_id, ActiveRun(record))

    def _needs_replay(self, run: ActiveRun) -> bool:
        statuses = (self.sites.get_status(site) for site in run.record.request.sites)
        return run.record.has_result and any(s and run.record.run_id in s.missing_results for s in statuses)

    def _schedule_run(self, run: ActiveRun) -> None:
        record = run.record
        is_needed = not record.is_settled or self._needs_replay(run)
        is_owner = is_needed and self.sites.select_owner(record) == self.name
        if run.driver is not None:
            is_interrupted = record.is_stopped and record.outcome is None and record.run_id not in self._stopped_run_ids
            if not is_owner or is_interrupted:
                run.driver.cancel()
        elif not is_needed:
            del self.runs.active[record.run_id]
        elif is_owner and time.monotonic() >= run.retry_time and (record.is_stopped or self._has_capacity(run)):
            self._start_driver(run)

    def _has_capacity(self, run: ActiveRun) -> bool:
        max_driver_count = min(_MAX_DRIVER_COUNT, _RUNS_PER_SHARD * max(len(self.shards.shards), 1))
        sites = run.record.request.sites
        return self._driver_count < max_driver_count and all(
            (status := self.sites.get_status(site))
            and self._run_counts[site] < min(status.max_open_runs, get_fair_share(max_driver_count))
            and self._run_counts[sites] < get_fair_share(status.max_open_runs)
            for site in sites
        )

    def _start_driver(self, run: ActiveRun) -> None:
        request = run.record.request
        connections = {side: self.sites.links[request.get_site(side)].connection for side in SIDES}
        host = DriverHost(run, connections, self.runs, self._verifier, self._solve_round)
        if run.record.is_stopped:
            self._stopped_run_ids.add(run.record.run_id)
        self._driver_count += 1
        self._run_counts.update([*request.sites, request.sites])
        run.driver = asyncio.create_task(host.drive_run())
        run.driver.add_done_callback(partial(self._end_driver, run))

    async def _solve_round(self, message: messages.Solve) -> messages.Solved:
        return await self.shards.solve_round(message, self._driver_count)

    def _end_driver(self, run: ActiveRun, driver: asyncio.Task[None]) -> None:
        run.driver, run.is_computing = None, False
        self._stopped_run_ids.discard(run.record.run_id)
        self._driver_count -= 1
        self._run_counts.subtract([*run.record.request.sites, run.record.request.sites])
        self._is_changed.set()
        if not driver.cancelled():
            _plan_retry(run, driver.exception())


def _plan_retry(run: ActiveRun, error: BaseException | None) -> None:
    """Set the time of the next attempt, and pause the run unless the cause is transient."""
    max_seconds = _MAX_SITE_RETRY_SECONDS
    match error:
        case None | ConnectionClosedError() | RejectionError(kind="busy"):
            run.failure_count, run.pause = 0, None
        case RejectionError(kind="out_of_sync") if run.failure_count < 5:
            run.failure_count += 1
        case _:
            pause = error if isinstance(error, RejectionError) else RejectionError("unavailable", f"server: {error}")
            if str(pause) != str(run.pause):
                exception = None if isinstance(error, RejectionError | LedgerError) else error
                _LOGGER.warning("run paused: %s", pause, exc_info=exception, extra={"run_id": run.record.run_id})
            if pause is error and pause.site is None and pause.kind != "out_of_sync":
                max_seconds = _MAX_SHARD_RETRY_SECONDS
            run.failure_count, run.pause = run.failure_count + 1, pause
    delay_seconds = min(_MIN_RETRY_SECONDS * 2 ** min(run.failure_count, 16), max_seconds)
    run.retry_time = time.monotonic() + delay_seconds * random.uniform(0.7, 1.0)
