"""Decides which runs this server drives, and when it retries them."""

import asyncio
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from prometheus_client import Gauge

from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRequest
from fedmatch.protocol.sizes import estimate_summary_bytes
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.replication.quorum import describe_missing_pulls, is_read_quorum
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.admission import Admission
from fedmatch.server.balance import Balancer
from fedmatch.server.host import DriverHost
from fedmatch.server.ledger import BlockedLedgerError
from fedmatch.server.members import Members
from fedmatch.server.runs import ActiveRun, RunTable
from fedmatch.server.shards import ShardPool, SolveError
from fedmatch.server.sites import SiteRegistry
from fedmatch.transport.config import NodeConfig
from fedmatch.transport.connection import ConnectionClosedError
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_TICK_SECONDS = 0.1
_IDLE_TICK_SECONDS = 0.5
_PASS_DELAY_SECONDS = 0.00015
"""The delay for each run; about ten times its cost in a pass.

A multiple of the measured time would amplify a preemption.
"""
_MIN_RETRY_SECONDS = 0.1
_MAX_SITE_RETRY_SECONDS = 2.0
_MAX_SHARD_RETRY_SECONDS = 60.0
_GAUGE = Gauge("fedmatch_server_objects", "Current number of each kind of object on this server.", ["kind"])


class Scheduler:
    """Level-triggered: every pass derives what to start and stop from the current records and connections."""

    def __init__(
        self, name: str, ledger: Ledger, members: Members, verifier: RecordVerifier, config: NodeConfig
    ) -> None:
        self.name, self.deadline_seconds = name, config.round_deadline_seconds
        self._is_changed = asyncio.Event()
        self._verifier = verifier
        self.runs = RunTable(name, ledger, self._is_changed.set)
        self.sites = SiteRegistry(name, config, members, self.runs, verifier, self._is_changed.set)
        self.shards = ShardPool(name, self.deadline_seconds, self._is_changed.set)
        self.members, members.on_change = members, self._is_changed.set
        self.balancer = Balancer(name, members, self.runs, self.sites, self.shards)
        self._admission = Admission(name)
        self._stopped_run_ids: set[str] = set()
        _GAUGE.labels("sites").set_function(lambda: len(self.sites.links))
        _GAUGE.labels("shards").set_function(lambda: len(self.shards.shards))
        _GAUGE.labels("unsettled_runs").set_function(lambda: sum(map(members.is_holder, list(self.runs.active))))
        _GAUGE.labels("driven_runs").set_function(lambda: self._admission.driver_count)
        _GAUGE.labels("paused_runs").set_function(lambda: sum(bool(r.pause) for r in list(self.runs.active.values())))

    @property
    def driver_count(self) -> int:
        return self._admission.driver_count

    async def schedule_continuously(self) -> None:
        await asyncio.gather(self._repeat_passes(), self._activate_replays())

    async def _repeat_passes(self) -> None:
        """A burst changes something every few milliseconds, so a driven run is examined at most once in a tick."""
        full_pass_time = -math.inf
        while True:
            self._is_changed.clear()
            start_time = time.monotonic()
            self._announce_status()
            self.balancer.reassign_shards()
            self.shards.dispatch_waiters()
            runs = list(self.runs.active.values())
            if start_time >= full_pass_time + _TICK_SECONDS:
                full_pass_time = start_time
            else:
                runs = [run for run in runs if run.driver is None or run.record.is_stopped]
            self._admit_runs([run for run in runs if self._schedule_run(run)])
            is_pass_due = start_time > full_pass_time or any(run.retry_time > start_time for run in runs)
            await asyncio.sleep(_PASS_DELAY_SECONDS * len(self.runs.active))
            await wait_for_event(self._is_changed, _TICK_SECONDS if is_pass_due else _IDLE_TICK_SECONDS)

    def _announce_status(self) -> None:
        is_ledger_available, now = self.runs.describe_ledger_fault() is None, time.monotonic()
        get_level = self.sites.catch_up.get_level
        declined_records = [
            run.record
            for run in self.runs.active.values()
            if now < run.decline_end or (run.has_missed_quorum and get_level(run.record) < messages.Level.TRANSITIVE)
        ]
        self.sites.announce_status(self.shards.is_ready and is_ledger_available, is_ledger_available, declined_records)
        self.shards.announce_status(is_ledger_available, self.members.membership.version)

    async def _activate_replays(self) -> None:
        while True:
            statuses = list(filter(None, map(self.sites.get_status, self.sites.replaying_sites)))
            for run_id in {run_id for s in statuses for run_id in s.missing_results} - self.runs.active.keys():
                try:
                    if (record := await self.runs.read_record(run_id)) and record.has_result:
                        self.runs.active.setdefault(run_id, ActiveRun(record))
                        self._is_changed.set()
                except LedgerError:
                    with suppress(LedgerError):  # A failed write makes another server the owner.
                        await self.runs.store_records([])
            await asyncio.sleep(_TICK_SECONDS if statuses else _IDLE_TICK_SECONDS)

    def _needs_replay(self, run: ActiveRun) -> bool:
        statuses = (self.sites.get_status(site) for site in run.record.request.sites)
        return run.record.has_result and any(s and run.record.run_id in s.missing_results for s in statuses)

    def _schedule_run(self, run: ActiveRun) -> bool:
        """Stop or forget the run if that is due, and return whether it is ready to be admitted."""
        record = run.record
        is_needed = not record.is_settled or self._needs_replay(run)
        is_owner = is_needed and self.sites.select_owner(record) == self.name
        is_stalled = is_owner and self.sites.is_stalled(record)
        if run.driver is not None:
            is_interrupted = record.is_stopped and record.outcome is None and record.run_id not in self._stopped_run_ids
            if is_needed and not is_owner and not run.driver.cancelling() and self.sites.is_avoided(record):
                _decline_run(run)  # Taking it back after the recovery would discard another round.
            if not is_owner or is_interrupted or self._has_stalled_too_long(run, is_stalled):
                run.driver.cancel()
        elif not is_needed:
            del self.runs.active[record.run_id]
        elif is_owner and not is_stalled and time.monotonic() >= run.retry_time:
            return record.is_stopped or not self.sites.list_upgrades(record)
        return False

    def _has_stalled_too_long(self, run: ActiveRun, is_stalled: bool) -> bool:
        """The first stall frees the run's capacity at once. Later ones get longer, so a slow site still finishes."""
        now = time.monotonic()
        run.stall_time = (run.stall_time or now) if is_stalled else None
        if run.stall_time is None or now - run.stall_time < (2**run.stall_count - 1) * self.deadline_seconds:
            return False
        run.stall_time, run.stall_count = None, run.stall_count + 1
        return True

    def _admit_runs(self, runs: list[ActiveRun]) -> None:
        queue_lengths = Counter[str]()
        for run in self._admission.sort_runs(runs):
            request = run.record.request
            if run.record.is_stopped:
                if self._admission.may_end_run(request):
                    self._start_driver(run)
                continue
            max_open_runs = {site: s.max_open_runs for site in request.sites if (s := self.sites.get_status(site))}
            limit = self._admission.find_limit(request, len(self.shards.shards), max_open_runs)
            if limit is None:
                run.summary_bytes = run.summary_bytes or self._estimate_summary_bytes(request)
                limit = None if self._admission.has_memory(run) else f"server {self.name}"
            if limit is None:
                self._start_driver(run)
            else:
                queue_lengths[limit] += 1
                run.queue_reason = f"waiting for capacity at {limit}, at position {queue_lengths[limit]} of its queue"

    def _estimate_summary_bytes(self, request: RunRequest) -> int:
        """A dataset that its site no longer publishes counts with the size of its partner."""
        counts = [
            info.metacell_count
            for side in SIDES
            for info in self.sites.catalogs.get(request.get_site(side), messages.Catalog(())).datasets
            if info.digest == request.spec.get_dataset(side)
        ]
        return estimate_summary_bytes(request.spec, [counts[0], counts[-1]] if counts else [])

    def _start_driver(self, run: ActiveRun) -> None:
        request = run.record.request
        connections = {side: self.sites.links[request.get_site(side)].connection for side in SIDES}
        check_quorum = partial(self._check_quorum, run, self.sites.catch_up.get_level(run.record))
        host = DriverHost(run, connections, self.runs, self._verifier, partial(self._solve_round, run), check_quorum)
        if run.record.is_stopped:
            self._stopped_run_ids.add(run.record.run_id)
        self._admission.add_run(run)
        run.driver = asyncio.create_task(host.drive_run())
        run.driver.add_done_callback(partial(self._end_driver, run))

    def _check_quorum(self, run: ActiveRun, own_level: messages.Level, replies: Mapping[str, messages.Opened]) -> None:
        links = {site: self.sites.catch_up.get_link_levels(site, reply) for site, reply in replies.items()}
        levels = {self.name: own_level} | {site: min(links[site].values()) for site in links}
        if not is_read_quorum(levels, links, self.members.placement.get_holders(run.record.run_id)):
            run.has_missed_quorum |= run.failure_count > 1  # Nodes that have just started catch up within a retry.
            missing = {site: [server for server in links[site] if not links[site][server]] for site in links}
            raise RejectionError("out_of_sync", describe_missing_pulls(missing))

    async def _solve_round(self, run: ActiveRun, message: messages.Solve) -> messages.Solved:
        return await self.shards.solve_round(message, run.solve_context)

    def _end_driver(self, run: ActiveRun, driver: asyncio.Task[None]) -> None:
        run.driver, run.is_computing, run.stall_time, run.queue_reason = None, False, None, None
        self._stopped_run_ids.discard(run.record.run_id)
        self._admission.remove_run(run)
        self._is_changed.set()
        if not driver.cancelled():
            _plan_retry(run, driver.exception(), self.name)


def _decline_run(run: ActiveRun) -> None:
    """Leave the run to the other servers, each time for longer, so that a round of any duration can finish there."""
    run.decline_count += 1
    run.decline_end = time.monotonic() + _MAX_SHARD_RETRY_SECONDS * run.decline_count


def _plan_retry(run: ActiveRun, error: BaseException | None, server: str) -> None:
    """Set the time of the next attempt, and pause the run unless the cause is transient."""
    max_seconds = _MAX_SITE_RETRY_SECONDS
    match error:
        case None | ConnectionClosedError() | BlockedLedgerError():
            run.failure_count, run.pause = 0, None
        case RejectionError(kind="busy"):
            run.failure_count, run.pause, run.queue_reason = 0, None, f"waiting for {error}"
        case RejectionError(kind="out_of_sync") if run.failure_count < 5:
            run.failure_count += 1
        case _:
            is_rejection = isinstance(error, RejectionError)
            reason = str(error) if is_rejection else f"server {server}: {error}"
            if reason != str(run.pause):
                exception = None if is_rejection or isinstance(error, LedgerError) else error
                _LOGGER.warning("run paused: %s", reason, exc_info=exception, extra={"run_id": run.record.run_id})
            run.pause = RejectionError("unavailable", reason, error.site if isinstance(error, RejectionError) else None)
            run.failure_count += 1
    if isinstance(error, SolveError):
        max_seconds = _MAX_SHARD_RETRY_SECONDS
        _decline_run(run)
    delay_seconds = min(_MIN_RETRY_SECONDS * 2 ** min(run.failure_count, 16), max_seconds)
    run.retry_time = time.monotonic() + delay_seconds * random.uniform(0.7, 1.0)
