"""The succeeded runs whose result a site has lost, in the order in which it asks the servers to replay them."""

import math
import threading
import time
from dataclasses import dataclass, replace
from itertools import islice

from fedmatch.protocol.messages import Rejected

_MAX_REPLAYS_PER_PARTNER = 4
_MIN_RETRY_SECONDS = 0.5
_MAX_RETRY_SECONDS = 30.0
_MAX_FAILED_RETRY_SECONDS = 600.0
"""The longest delay after a rejection that would have ended an unfinished run, and that is thus likely to be permanent.
"""
_OFFER_TIMEOUT_SECONDS = 10.0
"""A run for which no server has sent a request in this time makes way for the next: its servers may all be down."""
_ATTEMPT_TIMEOUT_SECONDS = 600.0
"""The same after a request. It has to exceed a solve, because a server stops the replay of a run that is not listed."""


@dataclass
class _Replay:
    delay_seconds: float = 0.0
    retry_time: float = 0.0
    offer_deadline: float = math.inf
    """Finite while the run is listed."""


class ReplayQueue:
    """Thread-safe and without I/O. Neither an absent partner nor a replay that keeps failing delays the others."""

    def __init__(self) -> None:
        self._replays: dict[str, dict[str, _Replay]] = {}
        """The queue of each partner."""
        self._partners: dict[str, str] = {}
        self._rejections: dict[str, Rejected] = {}
        self._lock = threading.Lock()

    def add_run(self, run_id: str, partner: str) -> None:
        """Queue the run. If it is queued already, end its backoff."""
        with self._lock:
            self._partners[run_id] = partner
            self._replays.setdefault(partner, {}).setdefault(run_id, _Replay()).retry_time = 0.0

    def remove_run(self, run_id: str) -> None:
        with self._lock:
            if partner := self._partners.pop(run_id, None):
                del self._replays[partner][run_id]
                self._rejections.pop(run_id, None)

    def defer_run(self, run_id: str, rejection: Rejected) -> None:
        """Move a run whose replay has failed to the end of the queue, with a backoff."""
        with self._lock:
            if partner := self._partners.get(run_id):
                replay = self._replays[partner].pop(run_id)
                max_seconds = _MAX_FAILED_RETRY_SECONDS if rejection.kind == "failed" else _MAX_RETRY_SECONDS
                delay_seconds = min(max(2 * replay.delay_seconds, _MIN_RETRY_SECONDS), max_seconds)
                self._replays[partner][run_id] = _Replay(delay_seconds, time.monotonic() + delay_seconds)
                self._rejections[run_id] = rejection

    def extend_offer(self, run_id: str) -> None:
        """Keep listing the run, because a server has sent a request for it."""
        with self._lock:
            if partner := self._partners.get(run_id):
                self._replays[partner][run_id].offer_deadline = time.monotonic() + _ATTEMPT_TIMEOUT_SECONDS

    def list_due_runs(self) -> tuple[str, ...]:
        """Return the first few runs of each partner that are not in a backoff."""
        now, run_ids = time.monotonic(), list[str]()
        with self._lock:
            for _, replays in sorted(self._replays.items()):
                for run_id in [run_id for run_id, replay in replays.items() if replay.offer_deadline <= now]:
                    replays[run_id] = replace(replays.pop(run_id), offer_deadline=math.inf)
                due_ids = (run_id for run_id, replay in replays.items() if replay.retry_time <= now)
                for run_id in islice(due_ids, _MAX_REPLAYS_PER_PARTNER):
                    run_ids.append(run_id)
                    if replays[run_id].offer_deadline == math.inf:
                        replays[run_id].offer_deadline = now + _OFFER_TIMEOUT_SECONDS
        return tuple(run_ids)

    def get_rejections(self) -> dict[str, Rejected]:
        """Return why the last replay of each queued run has failed."""
        with self._lock:
            return dict(self._rejections)
