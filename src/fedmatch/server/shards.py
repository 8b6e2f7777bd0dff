"""The shards attached to this server, and the queue of solves."""

import asyncio
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.transport.connection import Connection, MessageTooLargeError, RemoteError

_LOGGER = logging.getLogger(__name__)
_MAX_FAILURES = 3
_MAX_SILENCE_SECONDS = 1.2
"""The solve of a shard that is silent for longer also starts on another one, well before the connection times out."""
_MAX_SHARING_SECONDS = 2.0
_SILENCE_CHECK_SECONDS = 0.2
_REFERENCE_SUMMARY_BYTES = 1_000_000
"""Summaries of this size take a few seconds to solve. The timeouts of larger ones grow with the number of pairs."""
_MIN_TIMEOUT_SECONDS = 60.0
_RESTART_SECONDS = 5.0
"""How long after the timeout of a solve the server waits for the shard to restart by itself."""
_MIN_SUSPENSION_SECONDS = 5.0
_MAX_SUSPENSION_SECONDS = 600.0


class SolveError(RejectionError):
    """This server's shards have failed to solve a round."""


@dataclass
class SolveContext:
    """What the pool knows of one run, over all its rounds and attempts."""

    researcher: str
    overdue_count: int = 0
    """Each overdue solve doubles the run's timeouts, so that a solve that is merely slow ends eventually."""


@dataclass
class _Health:
    """Kept by name, so that it outlasts a shard's restart."""

    failure_count: int = 0
    suspension_end: float = 0.0
    has_hung: bool = False

    @property
    def is_suspended(self) -> bool:
        return time.monotonic() < self.suspension_end


@dataclass(eq=False)
class Shard:
    connection: Connection
    name: str
    health: _Health = field(default_factory=_Health)
    is_home: bool = True
    is_busy_elsewhere: bool = False
    is_busy: bool = False
    researcher: str | None = None
    """The researcher whose solve the shard leads."""
    overdue_solve: tuple[messages.Position, float] | None = None
    """The position and the start time of a solve that is taking longer than its size explains."""

    @property
    def is_responsive(self) -> bool:
        is_silent = self.connection.is_closed or self.connection.silence_seconds >= _MAX_SILENCE_SECONDS
        return not is_silent and self.overdue_solve is None


@dataclass(eq=False)
class _Attempt:
    context: SolveContext
    failed_shards: set[str]
    assignment: asyncio.Future[Shard]
    lead: Shard | None = None
    dispatch_time: float = 0.0


class ShardPool:
    """Gives each solve to one shard, its lead.

    A shard that has failed a solve is suspended: it gets work only while no other shard could take it.
    """

    def __init__(self, server: str, deadline_seconds: float, on_change: Callable[[], None]) -> None:
        self.shards: dict[Connection, Shard] = {}
        self._server, self._deadline_seconds, self._on_change = server, deadline_seconds, on_change
        self._waiters: list[_Attempt] = []
        self._dispatch_times: dict[str, float] = {}
        """When a solve of each researcher last got a shard."""
        self._health: dict[str, _Health] = {}
        self._version_errors: dict[Connection, str] = {}
        self._server_status = messages.ServerStatus(True, messages.NODE_VERSION)
        self._empty_time = time.monotonic()
        self._calls: set[asyncio.Task[messages.Solved | UnavailableError]] = set()

    @property
    def is_ready(self) -> bool:
        """Whether a shard is attached that neither hangs nor is suspended after a hang."""
        return any(
            shard.overdue_solve is None and not (shard.health.has_hung and shard.health.is_suspended)
            for shard in self.shards.values()
        )

    def describe_delay(self, run_id: str) -> tuple[str, float] | None:
        """Return why no shard is solving for the run as it should, and for how many seconds that has been so."""
        if not self.shards:
            reason = "; ".join(sorted(set(self._version_errors.values()))[:_MAX_FAILURES])
            seconds = time.monotonic() - self._empty_time
            return (
                reason or f"no shard is attached to server {self._server} or another one that both sites reach",
                seconds,
            )
        overdue = [(*shard.overdue_solve, shard.name) for shard in self.shards.values() if shard.overdue_solve]
        for position, start_time, name in overdue:
            if position.run_id == run_id or len(overdue) == len(self.shards):
                seconds = time.monotonic() - start_time
                return f"shard {name} has not finished a solve for {seconds:.0f} s", seconds
        return None

    @property
    def has_only_other_versions(self) -> bool:
        return bool(self._version_errors) and not self.shards

    def announce_status(self, is_ready: bool, membership_version: int) -> None:
        """Tell the shards whether this server can use them. If not, they also work for another one."""
        status = replace(self._server_status, is_ready=is_ready, membership_version=membership_version)
        if status != self._server_status:
            self._server_status = status
            for connection in self.shards:
                connection.notify(status)

    def reassign_shard(self, server: str) -> None:
        if shards := [shard for shard in self.shards.values() if shard.is_responsive]:
            random.choice(shards).connection.notify(messages.AttachToServer(server))

    async def serve_shard(
        self, connection: Connection, adopt_membership: Callable[[messages.Membership], Awaitable[messages.Membership]]
    ) -> None:
        def handle_message(_: Connection, message: messages.ShardToServer) -> Awaitable[messages.Membership | None]:
            if isinstance(message, messages.Membership):
                return adopt_membership(message)
            return self._handle_message(connection, message)

        try:
            await connection.serve(handle_message)
        finally:
            if self.shards.pop(connection, None):
                self._empty_time = time.monotonic()
            self._version_errors.pop(connection, None)
            self._on_change()

    async def _handle_message(self, connection: Connection, message: messages.ShardToServer) -> None:
        if not isinstance(message, messages.ShardStatus):
            connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        if not isinstance(message, messages.ShardStatus) or connection.is_closed:
            return
        name, version = connection.peer.name, messages.NodeVersion(message.protocol_version, message.algorithm_version)
        if version == messages.NODE_VERSION:
            shard = self.shards.get(connection) or self._attach_shard(connection)
            shard.is_home, shard.is_busy_elsewhere = message.is_home, message.is_busy_elsewhere
            self.dispatch_waiters()
        else:
            outdated_node = f"shard {name}" if version < messages.NODE_VERSION else f"server {self._server}"
            self._version_errors[connection] = messages.describe_upgrade(outdated_node)
            _LOGGER.error("not using shard %s: %s", name, self._version_errors[connection])
            self._on_change()

    def _attach_shard(self, connection: Connection) -> Shard:
        name = connection.peer.name
        first_status = replace(self._server_status, has_other_shard=self.is_ready)
        self.shards[connection] = Shard(connection, name, self._health.setdefault(name, _Health()))
        connection.notify(first_status)
        self._on_change()
        return self.shards[connection]

    def _list_best_shards(self, failed_shards: set[str]) -> list[Shard]:
        """Prefer those that have not failed in this solve, and then those that are not suspended."""
        now, groups = time.monotonic(), defaultdict[tuple[bool, bool], list[Shard]](list)
        for shard in self.shards.values():
            if shard.overdue_solve is None:
                groups[shard.name in failed_shards, now < shard.health.suspension_end].append(shard)
        return groups[min(groups)] if groups else []

    def _select_lead(self, failed_shards: set[str]) -> Shard | None:
        """A solve queues behind that of another server only at a home shard, or if this server has no other one."""
        for shard in self.shards.values():  # The usual case, without ranking all shards.
            is_idle = not (shard.is_busy or shard.is_busy_elsewhere or shard.health.is_suspended)
            if is_idle and shard.is_home and shard.name not in failed_shards and shard.is_responsive:
                return shard
        shards = self._list_best_shards(failed_shards)
        free_shards = (shard for shard in shards if not shard.is_busy and shard.is_responsive)
        lead = min(free_shards, key=lambda shard: (shard.is_busy_elsewhere, not shard.is_home), default=None)
        if lead and lead.is_busy_elsewhere and not lead.is_home and any(other.is_busy for other in shards):
            return None
        return lead

    def _sort_waiters(self) -> list[_Attempt]:
        if len(researchers := {waiter.context.researcher for waiter in self._waiters}) == 1:
            return self._waiters
        lead_counts = Counter(shard.researcher for shard in self.shards.values())
        ranks = {name: (lead_counts[name], self._dispatch_times.get(name, 0.0)) for name in researchers}
        return sorted(self._waiters, key=lambda waiter: ranks[waiter.context.researcher])

    def dispatch_waiters(self) -> None:
        """Give each idle shard to the first waiting solve of the researcher who occupies the fewest shards.

        Researchers who occupy equally many take turns.
        """
        while self._waiters and not all(shard.is_busy for shard in self.shards.values()):
            for attempt in self._sort_waiters():
                if not attempt.assignment.done() and (lead := self._select_lead(attempt.failed_shards)):
                    self._waiters.remove(attempt)
                    attempt.lead = lead
                    attempt.lead.is_busy, attempt.lead.researcher = True, attempt.context.researcher
                    self._dispatch_times[attempt.context.researcher] = attempt.dispatch_time = time.monotonic()
                    attempt.assignment.set_result(attempt.lead)
                    break
            else:
                return

    def _release_shard(self, shard: Shard) -> None:
        shard.is_busy, shard.researcher, shard.overdue_solve = False, None, None
        self.dispatch_waiters()

    async def _acquire_shard(self, attempt: _Attempt) -> Shard:
        self._waiters.append(attempt)
        self.dispatch_waiters()
        try:
            return await attempt.assignment
        except asyncio.CancelledError:
            if attempt.lead is None:
                self._waiters.remove(attempt)
            else:
                self._release_shard(attempt.lead)
            raise

    def _is_delayed(self, attempt: _Attempt) -> bool:
        """Return whether the lead is silent or overdue, or also works for another server while a shard is idle."""
        if (lead := attempt.lead) is None or not lead.is_responsive:
            return lead is not None
        if not lead.is_busy_elsewhere or time.monotonic() < attempt.dispatch_time + _MAX_SHARING_SECONDS:
            return False
        other = self._select_lead(attempt.failed_shards)
        return other is not None and not other.is_busy_elsewhere

    async def solve_round(self, message: messages.Solve, context: SolveContext) -> messages.Solved:
        """Return the solution from any shard.

        A silent or overdue lead may only be overloaded, so it keeps its solve while another attempt starts; the first
        reply wins.
        """
        attempts: dict[asyncio.Task[messages.Solved | UnavailableError], _Attempt] = {}
        failed_shards, causes = set[str](), list[str]()
        is_exhausted = False
        try:
            while len(causes) < _MAX_FAILURES and not is_exhausted:
                if all(map(self._is_delayed, attempts.values())):
                    attempt = _Attempt(context, failed_shards, asyncio.get_running_loop().create_future())
                    attempts[asyncio.create_task(self._attempt_solve(message, attempt))] = attempt
                done, _ = await asyncio.wait(attempts, timeout=_SILENCE_CHECK_SECONDS, return_when="FIRST_COMPLETED")
                for task in done:
                    name = attempts.pop(task).assignment.result().name
                    if isinstance(result := task.result(), messages.Solved):
                        return result
                    if isinstance(result, MessageTooLargeError):
                        raise RejectionError("failed", messages.describe_oversized_round(result))
                    failed_shards.add(name)
                    causes.append(f"shard {name}: {result}")
                    _LOGGER.warning("a solve failed on %s", causes[-1], extra={"run_id": message.position.run_id})
                    # A shard that has disconnected may return repaired, but one that replies with an error would again.
                    is_exhausted = isinstance(result, RemoteError) and all(
                        shard.name in failed_shards for shard in self.shards.values()
                    )
        finally:
            for task in attempts:
                task.cancel()
        round_index = message.position.round_index
        raise SolveError("unavailable", f"every solve of round {round_index} has failed, the last on {causes[-1]}")

    async def _attempt_solve(self, message: messages.Solve, attempt: _Attempt) -> messages.Solved | UnavailableError:
        """The lead stays busy until it replies or times out, even if this is cancelled."""
        lead = await self._acquire_shard(attempt)
        call = asyncio.create_task(self._call_lead(lead, message, attempt.context))
        self._calls.add(call)
        call.add_done_callback(self._calls.discard)
        return await asyncio.shield(call)

    async def _call_lead(
        self, lead: Shard, message: messages.Solve, context: SolveContext
    ) -> messages.Solved | UnavailableError:
        protein_bytes, rna_bytes = map(len, message.summaries.values())
        factor = max(protein_bytes * rna_bytes / _REFERENCE_SUMMARY_BYTES**2, 1) * 2 ** min(context.overdue_count, 10)
        timeout_seconds = factor * max(self._deadline_seconds, _MIN_TIMEOUT_SECONDS)
        start_time = time.monotonic()

        def mark_overdue() -> None:
            _LOGGER.warning("the solve of shard %s is overdue", lead.name)
            lead.overdue_solve = message.position, start_time
            context.overdue_count += 1
            self._on_change()

        loop = asyncio.get_running_loop()
        timers = (
            loop.call_later(factor * self._deadline_seconds / 4, mark_overdue),
            loop.call_later(timeout_seconds + _RESTART_SECONDS, lead.connection.close, "the solve has timed out"),
        )
        try:
            reply = await lead.connection.call(replace(message, timeout_seconds=timeout_seconds))
            if not isinstance(reply, messages.Solved):
                raise UnavailableError(f"expected Solved, got {type(reply).__name__}")
            lead.health.failure_count, lead.health.suspension_end = 0, 0.0
            return reply
        except MessageTooLargeError as error:
            return error
        except UnavailableError as error:
            seconds = time.monotonic() - start_time
            _suspend_shard(lead, seconds)
            return UnavailableError(f"no reply in {seconds:.0f} s") if lead.overdue_solve else error
        finally:
            for timer in timers:
                timer.cancel()
            self._release_shard(lead)


def _suspend_shard(shard: Shard, lost_seconds: float) -> None:
    """The suspension doubles with each failure in a row, and is at least as long as the failure has cost."""
    health = shard.health
    seconds = max(lost_seconds, _MIN_SUSPENSION_SECONDS) * 2 ** min(health.failure_count, 10)
    health.suspension_end = time.monotonic() + min(seconds, _MAX_SUSPENSION_SECONDS)
    health.failure_count, health.has_hung = health.failure_count + 1, shard.overdue_solve is not None
