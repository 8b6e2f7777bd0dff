"""Concurrent blocking calls, of which the caller may abandon the slow ones."""

import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Generic, TypeVar

_Result = TypeVar("_Result")


def start_thread(function: Callable[[], None]) -> None:
    """The thread is a daemon, so that a command exits without waiting for the timeout of an abandoned call."""
    threading.Thread(target=function, daemon=True).start()


class Race(Generic[_Result]):
    def __init__(self, *, is_concurrent: bool) -> None:
        """Without `is_concurrent`, a call runs on the caller's thread. That suits a single candidate."""
        self._is_concurrent = is_concurrent
        self.start_times: dict[str, float] = {}
        """By name, the start times of the calls whose result has not been taken."""
        self._results = SimpleQueue[tuple[str, _Result | Exception]]()

    def start_call(self, name: str, call: Callable[[], _Result]) -> None:
        def store_result() -> None:
            try:
                self._results.put((name, call()))
            except Exception as error:
                self._results.put((name, error))

        self.start_times[name] = time.monotonic()
        if self._is_concurrent:
            start_thread(store_result)
        else:
            store_result()

    def take_result(self, end_time: float | None) -> tuple[str, _Result | Exception, float] | None:
        """Return the name, the result and the duration of the next call that ends, or None at `end_time`."""
        if not self.start_times:
            return None
        try:
            name, result = self._results.get(timeout=None if end_time is None else max(end_time - time.monotonic(), 0))
        except Empty:
            return None
        return name, result, time.monotonic() - self.start_times.pop(name)
