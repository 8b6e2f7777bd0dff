"""A thread pool whose results do not depend on the thread count, and progress reporting."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_MAX_THREAD_COUNT = 8
"""Bounds memory, because each thread holds a block of the source."""


def _map_concurrently(
    function: Callable[[_Item], _Result], items: Sequence[_Item], thread_count: int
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

    def map_items(
        self, function: Callable[[_Item], _Result], items: Sequence[_Item], stage: str | None = None
    ) -> Iterator[_Result]:
        """Yield `function(item)` in the order of `items`, computing at most one item per thread ahead."""
        thread_count = min(self.thread_count, _MAX_THREAD_COUNT, len(items))
        results = map(function, items) if thread_count <= 1 else _map_concurrently(function, items, thread_count)
        for count, result in enumerate(results, 1):
            yield result
            if stage is not None and self.report_progress is not None:
                self.report_progress(stage, count / len(items))

    def run_items(self, function: Callable[[_Item], object], items: Sequence[_Item], stage: str | None = None) -> None:
        """Call `function` on every item for its side effect."""
        deque(self.map_items(function, items, stage), maxlen=0)

    def divide_threads(self, item_count: int) -> "Workers":
        """Return the workers for use inside each of `item_count` concurrent items."""
        return Workers(max(1, min(self.thread_count, _MAX_THREAD_COUNT) // item_count))
