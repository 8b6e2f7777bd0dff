"""The order in which a site's threads take the requests of its runs."""

import heapq
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count
from typing import Any, NamedTuple, TypeVar

from fedmatch.protocol.records import RunRecord

_Result = TypeVar("_Result")


class _Task(NamedTuple):
    submitted_at: float
    sequence: int
    run_id: str
    function: Callable[[], Any]
    future: Future[Any]


class RunExecutor:
    """A thread pool that serves researchers round-robin, and the oldest run of each researcher first.

    Runs that arrive together then drift apart, so that some use the CPU while others use the link or a shard.
    """

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._threads = ThreadPoolExecutor(thread_count)
        self._lock = threading.Lock()
        self._heaps: dict[str, list[_Task]] = {}
        """By researcher, in the order of their turns."""
        self._sequence = count()
        self._start_times: dict[str, float] = {}

    def submit_task(self, record: RunRecord, function: Callable[[], _Result]) -> Future[_Result]:
        """Queue `function`. The run of `record` must have no other unfinished task."""
        task = _Task(record.submitted_at, next(self._sequence), record.run_id, function, Future())
        with self._lock:
            heapq.heappush(self._heaps.setdefault(record.request.researcher, []), task)
        self._threads.submit(self._execute_next_task)
        return task.future

    def list_slow_runs(self, min_seconds: float) -> list[str]:
        """Return the runs whose task has been executing for longer than `min_seconds`."""
        latest_start = time.monotonic() - min_seconds
        return [run_id for run_id, start_time in self._start_times.copy().items() if start_time < latest_start]

    def _pop_task(self) -> _Task:
        with self._lock:
            heap = self._heaps.pop(researcher := next(iter(self._heaps)))
            if len(heap) > 1:
                self._heaps[researcher] = heap
            return heapq.heappop(heap)

    def _execute_next_task(self) -> None:
        task = self._pop_task()
        if task.future.set_running_or_notify_cancel():
            try:
                task.future.set_result(self._time_task(task))
            except Exception as error:
                task.future.set_exception(error)

    def _time_task(self, task: _Task) -> Any:
        self._start_times[task.run_id] = time.monotonic()
        try:
            return task.function()
        finally:
            del self._start_times[task.run_id]
