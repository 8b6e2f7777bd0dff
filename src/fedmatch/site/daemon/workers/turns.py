"""The order in which a worker takes the calls of a site's runs."""

import asyncio
import heapq
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count
from typing import NamedTuple

from fedmatch.protocol.records import RunRecord


class _Turn(NamedTuple):
    submitted_at: float
    sequence: int
    run_id: str
    grant: asyncio.Future[None]


class TurnQueue:
    """A semaphore that serves researchers round-robin, and the oldest run of each researcher first.

    Runs that arrive together then drift apart, so that some use the CPU while others use the link or a shard.
    """

    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self.call_count = 0
        """The calls that hold a slot or wait for one."""
        self._heaps: dict[str, list[_Turn]] = {}
        """By researcher, in the order of their turns."""
        self._sequence = count()
        self._start_times: dict[_Turn, float] = {}

    @asynccontextmanager
    async def take_turn(self, record: RunRecord) -> AsyncIterator[None]:
        grant = asyncio.get_running_loop().create_future()
        turn = _Turn(record.submitted_at, next(self._sequence), record.run_id, grant)
        heapq.heappush(self._heaps.setdefault(record.request.researcher, []), turn)
        self.call_count += 1
        try:
            self._grant_turns()
            await grant
            yield
        finally:
            self.call_count -= 1
            self._start_times.pop(turn, None)
            self._grant_turns()

    def list_slow_runs(self, min_seconds: float) -> list[str]:
        """Return the run of each call that has held its slot for longer than `min_seconds`."""
        latest_start = time.monotonic() - min_seconds
        return [turn.run_id for turn, start_time in self._start_times.items() if start_time < latest_start]

    def _grant_turns(self) -> None:
        while self._heaps and len(self._start_times) < self.slot_count:
            heap = self._heaps.pop(researcher := next(iter(self._heaps)))
            turn = heapq.heappop(heap)
            if heap:
                self._heaps[researcher] = heap
            if not turn.grant.cancelled():
                self._start_times[turn] = time.monotonic()
                turn.grant.set_result(None)
