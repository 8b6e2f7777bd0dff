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
_MAX_ATTEMPTS = 3
_MAX_SILENCE_SECONDS = 1.2
"""A shard that is silent for longer loses its solve, well before its connection times out."""
_SILENCE_CHECK_SECONDS = 0.2
_MAX_SCAN_SHARDS = 7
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
        """Return the solution from any shard. `run_count` runs, this one included, share the shards."""
        for _ in range(_MAX_ATTEMPTS):
            lead = await self._acquire_shard()
            scan_shards = self._reserve_scan_shards(message, run_count)
            try:
                return await _call_lead(lead, replace(message, scan_shards=tuple(s.address for s in scan_shards)))
            except UnavailableError as error:
                cause = f"shard {lead.address.name}: {error}"
                _LOGGER.warning("a solve failed on %s", cause, extra={"run_id": message.position.run_id})
            finally:
                self._release_shards([lead, *scan_shards])
        round_index = message.position.round_index
        raise RejectionError("unavailable", f"{_MAX_ATTEMPTS} solves of round {round_index} failed, last on {cause}")


async def _call_lead(lead: Shard, message: messages.Solve) -> messages.Solved:
    call = asyncio.create_task(lead.connection.call(message))
    try:
        while not (await asyncio.wait([call], timeout=_SILENCE_CHECK_SECONDS))[0]:
            if not lead.is_responsive:
                raise UnavailableError(f"silent for {lead.connection.silence_seconds:.1f} s")
    finally:
        call.cancel()
    reply = call.result()
    if not isinstance(reply, messages.Solved):
        raise UnavailableError(f"expected Solved, got {type(reply).__name__}")
    return reply
