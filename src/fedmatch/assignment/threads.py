"""The threads that share the scans of this process. Their number affects no result."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import TypeVar

from fedmatch.system import create_thread_pool

_Item = TypeVar("_Item")


class ScanThreads:
    """The calling thread has index 0. It never waits for a thread that has not started, as on a busy machine."""

    def __init__(self) -> None:
        self.thread_count = self._max_count = 1
        self._executor: Executor | None = None

    def set_thread_count(self, thread_count: int) -> None:
        self._executor = create_thread_pool(thread_count - 1) if thread_count > 1 else None
        self.thread_count = self._max_count = thread_count

    def limit_threads(self, idle_core_count: int) -> None:
        """Call this between solves. On a busy machine, further threads only add an eighth to the CPU time."""
        self.thread_count = min(self._max_count, 1 + idle_core_count)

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
