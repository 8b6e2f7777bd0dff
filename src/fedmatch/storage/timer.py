"""Detects a disk that blocks instead of failing, such as a frozen volume or an unreachable network file system."""

import time
from collections.abc import Iterator
from contextlib import contextmanager


class OperationTimer:
    """Tracks the start times of the disk operations that are in progress, on any thread."""

    def __init__(self) -> None:
        self._start_times: dict[object, float] = {}

    @contextmanager
    def track_operation(self) -> Iterator[None]:
        key = object()
        self._start_times[key] = time.monotonic()
        try:
            yield
        finally:
            del self._start_times[key]

    def get_longest_seconds(self) -> float:
        now = time.monotonic()
        return now - min(list(self._start_times.values()), default=now)
