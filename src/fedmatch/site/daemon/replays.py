"""The succeeded runs whose result a site has lost, in the order in which it asks the servers to replay them."""

import threading
import time
from collections import Counter
from dataclasses import dataclass

from fedmatch.protocol.messages import Rejected

_MAX_REPLAYS_PER_PARTNER = 4
_MIN_RETRY_SECONDS = 0.5
_MAX_RETRY_SECONDS = 30.0
_MAX_FAILED_RETRY_SECONDS = 600.0
"""After a rejection that would have ended an unfinished run, and that is thus likely to be permanent."""


@dataclass
class _Replay:
    partner: str
    failure_reason: str | None = None
    delay_seconds: float = 0.0
    retry_time: float = 0.0


class ReplayQueue:
    """Thread-safe and without I/O. Neither an absent partner nor a replay that keeps failing delays the others."""

    def __init__(self) -> None:
        self._replays: dict[str, _Replay] = {}
        self._lock = threading.Lock()

    def add_run(self, run_id: str, partner: str) -> None:
        """Queue the run. If it is queued already, end its backoff."""
        with self._lock:
            self._replays.setdefault(run_id, _Replay(partner)).retry_time = 0.0

    def remove_run(self, run_id: str) -> None:
        with self._lock:
            self._replays.pop(run_id, None)

    def defer_run(self, run_id: str, rejection: Rejected) -> None:
        """Move a run whose replay has failed to the end of the queue, with a backoff."""
        with self._lock:
            if replay := self._replays.pop(run_id, None):
                max_seconds = _MAX_FAILED_RETRY_SECONDS if rejection.kind == "failed" else _MAX_RETRY_SECONDS
                delay_seconds = min(max(2 * replay.delay_seconds, _MIN_RETRY_SECONDS), max_seconds)
                retry_time = time.monotonic() + delay_seconds
                self._replays[run_id] = _Replay(replay.partner, rejection.reason, delay_seconds, retry_time)

    def list_due_runs(self) -> tuple[str, ...]:
        """Return the first few runs of each partner that are not in a backoff."""
        now, counts, run_ids = time.monotonic(), Counter[str](), []
        with self._lock:
            for run_id, replay in self._replays.items():
                if replay.retry_time <= now and counts[replay.partner] < _MAX_REPLAYS_PER_PARTNER:
                    counts[replay.partner] += 1
                    run_ids.append(run_id)
        return tuple(run_ids)

    def get_failure_reasons(self) -> dict[str, str]:
        with self._lock:
            return {run_id: replay.failure_reason for run_id, replay in self._replays.items() if replay.failure_reason}
