"""A thread pool whose results do not depend on the thread count, and progress reporting."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from fedmatch.storage.limits import read_memory_limit

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_BYTES_PER_THREAD = 512 << 20
"""Each thread's part of the memory limit.

Each thread holds a block of the source, and all of them may take a third of the limit.
"""


def _map_concurrently(
    function: Callable[[_Item], _Result], items: Iterable[_Item], thread_count: int
) -> Iterator[_Result]:
    pending: deque[Future[_Result]] = deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


@dataclass(frozen=True)
class Workers:
    thread_count: int = 1
    report_progress: Callable[[str, float], None] | None = None
    """Receives the name of a stage and its completed fraction, on the calling thread."""

    @cached_property
    def _usable_thread_count(self) -> int:
        return min(self.thread_count, read_memory_limit() // _BYTES_PER_THREAD) if self.thread_count > 1 else 1

    def map_stream(self, function: Callable[[_Item], _Result], items: Iterable[_Item]) -> Iterator[_Result]:
        """Yield `function(item)` in the order of `items`, computing at most one item per thread ahead."""
        thread_count = self._usable_thread_count
        return map(function, items) if thread_count <= 1 else _map_concurrently(function, items, thread_count)

    def map_items(
        self, function: Callable[[_Item], _Result], items: Sequence[_Item], stage: str | None = None
    ) -> Iterator[_Result]:
        """Like `map_stream`, and report the progress as `stage`."""
        for count, result in enumerate((self.map_stream if len(items) > 1 else map)(function, items), 1):
            yield result
            self.report_stage(stage, count / len(items))

    def run_items(self, function: Callable[[_Item], object], items: Sequence[_Item], stage: str | None = None) -> None:
        """Call `function` on every item for its side effect."""
        deque(self.map_items(function, items, stage), maxlen=0)

    def report_stage(self, stage: str | None, fraction: float) -> None:
        if stage is not None and self.report_progress is not None:
            self.report_progress(stage, fraction)

    def divide_threads(self, item_count: int) -> "Workers":
        """Return the workers for use inside each of `item_count` concurrent items."""
        return Workers(max(1, self._usable_thread_count // item_count))
