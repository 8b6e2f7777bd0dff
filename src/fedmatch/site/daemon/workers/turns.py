"""The order in which a worker takes the calls of a site's runs."""

import asyncio
import heapq
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import count
from typing import Any, NamedTuple, TypeVar

from fedmatch.protocol.records import RunRecord

_Result = TypeVar("_Result")


class _Turn(NamedTuple):
    queue_time: float
    sequence: int
    run_id: str
    grant: asyncio.Future[None]


class TurnQueue:
    """A semaphore that serves researchers round-robin, and the oldest run of each researcher first.

    Runs that arrive together then drift apart, so that some use the CPU while others use the link or a shard.
    """

    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self._heaps: dict[str, list[_Turn]] = {}
        """The heaps by researcher, in the order of their turns."""
        self._sequence = count()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._start_times: dict[_Turn, float] = {}

    @property
    def call_count(self) -> int:
        """The calls that hold a slot or wait for one."""
        return len(self._tasks)

    def submit_call(self, record: RunRecord, function: Callable[[], Awaitable[_Result]]) -> asyncio.Task[_Result]:
        """Return the task that calls `function` in its turn. The caller may abandon it."""
        grant = asyncio.get_running_loop().create_future()
        turn = _Turn(record.get_queue_time(time.time()), next(self._sequence), record.run_id, grant)

        async def execute_call() -> _Result:
            await grant
            return await function()

        heapq.heappush(self._heaps.setdefault(record.request.researcher, []), turn)
        self._grant_turns()
        self._tasks.add(task := asyncio.create_task(execute_call()))
        task.add_done_callback(partial(self._end_turn, turn))
        return task

    def _end_turn(self, turn: _Turn, task: asyncio.Task[Any]) -> None:
        if not task.cancelled():
            task.exception()  # asyncio would log that of an abandoned task.
        turn.grant.cancel()
        self._tasks.remove(task)
        self._start_times.pop(turn, None)
        self._grant_turns()

    def list_slow_runs(self, min_seconds: float) -> list[str]:
        """Return the run of each call that has held its slot for longer than `min_seconds`."""
        latest_start = time.monotonic() - min_seconds
        return [turn.run_id for turn, start_time in self._start_times.items() if start_time < latest_start]

    def is_stalled(self, min_seconds: float) -> bool:
        return len(self.list_slow_runs(min_seconds)) == self.slot_count

    def _grant_turns(self) -> None:
        while self._heaps and len(self._start_times) < self.slot_count:
            heap = self._heaps.pop(researcher := next(iter(self._heaps)))
            turn = heapq.heappop(heap)
            if heap:
                self._heaps[researcher] = heap
            if not turn.grant.cancelled():
                self._start_times[turn] = time.monotonic()
                turn.grant.set_result(None)
