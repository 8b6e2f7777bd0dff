"""Which links a node watches with frequent heartbeats and pulls, if there are more servers than copies."""

import time
from collections.abc import Iterable

WATCH_DELAY_SECONDS = 8.0
"""Most runs end sooner, and need only the links to their driver. Watching all three would triple the heartbeats."""


class RunAges:
    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}

    def select_old_runs(self, run_ids: Iterable[str]) -> list[str]:
        """Given all unfinished runs, return those that every call in the last `WATCH_DELAY_SECONDS` has had."""
        now = time.monotonic()
        self._start_times = {run_id: self._start_times.get(run_id, now) for run_id in run_ids}
        return [run_id for run_id, start_time in self._start_times.items() if now >= start_time + WATCH_DELAY_SECONDS]
