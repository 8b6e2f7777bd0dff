"""A thread pool whose results do not depend on the thread count, and progress reporting."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_MAX_THREAD_COUNT = 12
"""Bounds memory, because each thread holds a block of the source."""


@dataclass(frozen=True)
class Workers:
    thread_count: int = 1
    report_progress: Callable[[str, float], None] | None = None
    """Receives the name of a stage and its completed fraction, on the calling thread."""

    def map_items(
        self, function: Callable[[_Item], _Result], items: Sequence[_Item], stage: str | None = None
    ) -> Iterator[_Result]:
        """Yield `function(item)` in the order of `items`, with at most one pending result for each thread."""
        thread_count = min(self.thread_count, _MAX_THREAD_COUNT)
        pending: deque[Future[_Result]] = deque()
        with ThreadPoolExecutor(thread_count) as executor:
            pending.extend(executor.submit(function, item) for item in items[:thread_count])
            for index in range(len(items)):
                result = pending.popleft().result()
                if index + thread_count < len(items):
                    pending.append(executor.submit(function, items[index + thread_count]))
                yield result
                if stage is not None and self.report_progress is not None:
                    self.report_progress(stage, (index + 1) / len(items))

    def run_items(self, function: Callable[[_Item], object], items: Sequence[_Item], stage: str | None = None) -> None:
        """Call `function` on every item for its side effect."""
        deque(self.map_items(function, items, stage), maxlen=0)
