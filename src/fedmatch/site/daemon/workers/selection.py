"""Which worker gets a call, and when a second one repeats it."""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from fedmatch.site.daemon.workers.base import Worker

_MIN_OVERDUE_SECONDS = 1.0
_OVERDUE_FACTOR = 3
"""A multiple of the duration of the last call of its kind."""
_AVOIDANCE_FACTOR = 10
"""A multiple of the time that an overtaken call has taken, so that a slow worker delays calls for a tenth of the time
at most.
"""
_MAX_AVOIDANCE_SECONDS = 600.0
_FAILURE_AVOIDANCE_SECONDS = 60.0


class CallKind(NamedTuple):
    """Calls of one kind take about equally long."""

    dataset_digest: str
    is_result: bool


class WorkerSelector:
    """The site's `own_threads` compute only while no ready worker is usable, or to repeat the only one's call."""

    def __init__(self, list_ready_workers: Callable[[], Sequence[Worker]], own_threads: Worker) -> None:
        self._list_ready_workers, self._own_threads = list_ready_workers, own_threads
        self._durations: dict[CallKind, float] = {}
        self._avoidance_ends = WeakKeyDictionary[Worker, float]()

    def list_usable_workers(self, failed: Collection[Worker] = ()) -> Sequence[Worker]:
        now = time.monotonic()
        workers = [worker for worker in self._list_ready_workers() if self._avoidance_ends.get(worker, now) <= now]
        return [worker for worker in workers if worker not in failed] or [self._own_threads]

    def select_worker(
        self,
        kind: CallKind,
        current: Collection[Worker],
        attempted: Collection[Worker],
        failed: Collection[Worker] = (),
    ) -> Worker | None:
        """Return the worker for a new attempt, or None while the call should wait for those that it has `attempted`.

        A round stays in its `current` worker. A result leaves that for one with fewer results.
        No worker that has `failed` gets the call again.
        """
        workers = self.list_usable_workers(failed)
        if not (attempted or kind.is_result):  # The usual case, without ranking all workers.
            for worker in current:
                if worker in workers and not self._is_overdue(worker, kind):
                    return worker
        if attempted:
            if any(worker in workers and not self._is_overdue(worker, kind) for worker in attempted):
                return None
            workers = [*workers, self._own_threads] if len(workers) == 1 and workers[0] in attempted else workers
            workers = [worker for worker in workers if worker not in attempted and not self._is_overdue(worker, kind)]

        def get_rank(worker: Worker) -> tuple[int, ...]:
            is_other, result_count = worker not in current, worker.results.call_count
            return self._is_overdue(worker, kind), result_count * kind.is_result, is_other, len(worker.round_sessions)

        return min(workers, key=get_rank, default=None)

    def record_duration(self, kind: CallKind, seconds: float) -> None:
        self._durations[kind] = seconds

    def avoid_worker(self, worker: Worker, overtaken_call: asyncio.Future[Any], start_time: float) -> None:
        """Give `worker` no work until some time after that call has ended."""

        def schedule_end(_: object) -> None:
            now = time.monotonic()
            self._avoidance_ends[worker] = now + min(_AVOIDANCE_FACTOR * (now - start_time), _MAX_AVOIDANCE_SECONDS)

        self._avoidance_ends[worker] = math.inf
        overtaken_call.add_done_callback(schedule_end)

    def avoid_failed_workers(self, workers: Collection[Worker]) -> None:
        """Call it after another worker has completed the call that they failed."""
        self._avoidance_ends.update(dict.fromkeys(workers, time.monotonic() + _FAILURE_AVOIDANCE_SECONDS))

    def _is_overdue(self, worker: Worker, kind: CallKind) -> bool:
        seconds = max(_MIN_OVERDUE_SECONDS, _OVERDUE_FACTOR * self._durations.get(kind, 0.0))
        return worker.get_queue(kind.is_result).is_stalled(seconds)
