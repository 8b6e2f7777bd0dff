"""The shards attached to this server, and the queue of solves."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.transport.connection import Connection

_LOGGER = logging.getLogger(__name__)
_MAX_FAILURES = 3
_MAX_SILENCE_SECONDS = 1.2
"""The solve of a shard that is silent for longer also starts on another one, well before the connection times out."""
_SILENCE_CHECK_SECONDS = 0.2
_MAX_SCAN_SHARDS = 3
"""Seven make a run no faster, and cost more CPU time and memory; see journal/speed-fan-out.md."""
_MIN_SHARED_SUMMARY_BYTES = 400_000
"""Smaller solves do not use scan shards, so none is reserved for them."""


@dataclass
class Shard:
    connection: Connection
    address: messages.ShardAddress
    is_busy: bool = False

    @property
    def is_responsive(self) -> bool:
        return not self.connection.is_closed and self.connection.silence_seconds < _MAX_SILENCE_SECONDS


class ShardPool:
    """Gives each solve, first come first served, to one lead shard; at low load also to some scan shards."""

    def __init__(self, on_change: Callable[[], None]) -> None:
        self.shards: dict[Connection, Shard] = {}
        self._on_change = on_change
        self._waiters: deque[asyncio.Future[Shard]] = deque()

    async def serve_shard(self, connection: Connection) -> None:
        try:
            await connection.serve(self._handle_message)
        finally:
            self.shards.pop(connection, None)
            self._on_change()

    async def _handle_message(self, connection: Connection, message: messages.ShardToServer) -> None:
        if not isinstance(message, messages.ShardStatus):
            connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        elif message.algorithm_version != ALGORITHM_VERSION:
            versions = (message.algorithm_version, ALGORITHM_VERSION)
            _LOGGER.error("not using %s: it has algorithm version %d, expected %d", connection.peer, *versions)
        elif not connection.is_closed:
            self.shards[connection] = Shard(connection, messages.ShardAddress(connection.peer.name, message.url))
            self.dispatch_waiters()
            self._on_change()

    def _list_idle_shards(self) -> list[Shard]:
        return [shard for shard in self.shards.values() if not shard.is_busy and shard.is_responsive]

    def dispatch_waiters(self) -> None:
        idle_shards = self._list_idle_shards() if self._waiters else []
        while idle_shards and self._waiters:
            waiter = self._waiters.popleft()
            if not waiter.done():
                shard = idle_shards.pop(0)
                shard.is_busy = True
                waiter.set_result(shard)

    def _release_shards(self, shards: list[Shard]) -> None:
        for shard in shards:
            shard.is_busy = False
        self.dispatch_waiters()

    async def _acquire_shard(self) -> Shard:
        waiter: asyncio.Future[Shard] = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        self.dispatch_waiters()
        try:
            return await waiter
        except asyncio.CancelledError:
            if waiter.done() and not waiter.cancelled():
                self._release_shards([waiter.result()])
            raise

    def _reserve_scan_shards(self, message: messages.Solve, run_count: int) -> list[Shard]:
        if min(map(len, message.summaries.values())) < _MIN_SHARED_SUMMARY_BYTES:
            return []
        count = min(_MAX_SCAN_SHARDS, len(self.shards) // run_count - 1)
        shards = self._list_idle_shards()[: max(count, 0)]
        for shard in shards:
            shard.is_busy = True
        return shards

    async def solve_round(self, message: messages.Solve, run_count: int) -> messages.Solved:
        """Return the solution from any shard. `run_count` runs, this one included, share the shards.

        A silent lead may only be overloaded, so it keeps its solve while a second attempt starts; the first reply wins.
        """
        attempts: dict[asyncio.Task[messages.Solved], list[Shard]] = {}
        causes: list[str] = []
        try:
            while len(causes) < _MAX_FAILURES:
                if all(shards and not shards[0].is_responsive for shards in attempts.values()):
                    reserved: list[Shard] = []
                    attempts[asyncio.create_task(self._attempt_solve(message, run_count, reserved))] = reserved
                done, _ = await asyncio.wait(attempts, timeout=_SILENCE_CHECK_SECONDS, return_when="FIRST_COMPLETED")
                for attempt in done:
                    lead = attempts.pop(attempt)[0]
                    try:
                        return attempt.result()
                    except UnavailableError as error:
                        causes.append(f"shard {lead.address.name}: {error}")
                        _LOGGER.warning("a solve failed on %s", causes[-1], extra={"run_id": message.position.run_id})
        finally:
            for attempt in attempts:
                attempt.cancel()
        round_index = message.position.round_index
        raise RejectionError("unavailable", f"{len(causes)} solves of round {round_index} failed, last on {causes[-1]}")

    async def _attempt_solve(self, message: messages.Solve, run_count: int, reserved: list[Shard]) -> messages.Solved:
        """Fill `reserved` with a lead and its scan shards. They stay busy until the lead replies, even if cancelled."""
        reserved.append(await self._acquire_shard())
        reserved += self._reserve_scan_shards(message, run_count)
        request = replace(message, scan_shards=tuple(shard.address for shard in reserved[1:]))
        # gather returns a failure as a value, so that asyncio does not log it when this attempt has been cancelled.
        call = asyncio.gather(reserved[0].connection.call(request), return_exceptions=True)
        call.add_done_callback(lambda _: self._release_shards(reserved))
        (reply,) = await asyncio.shield(call)
        if isinstance(reply, BaseException):
            raise reply
        if not isinstance(reply, messages.Solved):
            raise UnavailableError(f"expected Solved, got {type(reply).__name__}")
        return reply
