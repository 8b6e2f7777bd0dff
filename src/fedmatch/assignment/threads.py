"""The threads that share the scans of this process. Their number affects no result."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import TypeVar

from fedmatch.system import create_thread_pool

_Item = TypeVar("_Item")


class ScanThreads:
    """The calling thread has index 0. It never waits for a thread that has not started, as on a busy machine."""

    def __init__(self) -> None:
        self.set_thread_count(1)

    def set_thread_count(self, thread_count: int, count_idle_cores: Callable[[], int] | None = None) -> None:
        """Without `count_idle_cores`, every scan uses all threads."""
        self._count_idle_cores = count_idle_cores
        self._executor: Executor | None = create_thread_pool(thread_count - 1) if thread_count > 1 else None
        self.thread_count = self._max_count = thread_count

    def limit_threads(self) -> None:
        """Call this before each scan. On a busy machine, further threads only add an eighth to the CPU time."""
        if self._count_idle_cores and self._max_count > 1:
            self.thread_count = min(self._max_count, 1 + self._count_idle_cores())

    def process_items(self, function: Callable[[int, _Item], None], items: Sequence[_Item]) -> None:
        """Call `function` with a thread's index and each of `items`, and return once all calls have ended."""
        remaining_items = iter(items)

        def process_remaining_items(thread_index: int) -> None:
            for item in remaining_items:
                function(thread_index, item)

        indices, executor = range(1, min(self.thread_count, len(items))), self._executor
        futures = [executor.submit(process_remaining_items, index) for index in indices] if executor else []
        process_remaining_items(0)
        for future in futures:
            if not future.cancel():
                future.result()

    def split_range(self, count: int, unit: int) -> list[slice]:
        """Divide `range(count)` into about two slices for each thread, which start at multiples of `unit`."""
        step = unit * max(-(-count // (unit * (2 * self.thread_count - 1))), 1)
        return [slice(start, start + step) for start in range(0, count, step)]


SCAN_THREADS = ScanThreads()
