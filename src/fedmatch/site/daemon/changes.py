"""Polls files and directories for changes."""

import time
from collections.abc import Sequence
from pathlib import Path

POLL_SECONDS = 0.2


def _read_modification_time(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except OSError:
        return 0


class ChangeDetector:
    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths = paths
        self._known_times: list[int] | None = None

    def poll_paths(self) -> bool:
        """Return whether any path may have changed since the last call; the first call returns True."""
        times = list(map(_read_modification_time, self._paths))
        # A second change within the resolution of the timestamps would be missed.
        is_changed = times != self._known_times or abs(time.time_ns() - max(times)) < 2e9 * POLL_SECONDS
        self._known_times = times
        return is_changed
