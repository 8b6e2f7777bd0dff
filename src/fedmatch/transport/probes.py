"""Tells a client during a long poll whether the server still works. The poll itself is silent until it ends."""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedmatch.errors import FedmatchError
from fedmatch.transport import race

PROBE_INTERVAL_SECONDS = 1.0


class ServerProbes:
    """Shared by a client's threads, so a server gets one probe in each interval, however many polls wait there."""

    def __init__(self) -> None:
        self._start_times: dict[str, float] = {}
        """The start time of each server's last probe."""
        self._doubt_times: dict[str, float] = {}
        """The start of each server's first probe after its last successful one."""

    def check_server(self, server: str, post_probe: Callable[[], object]) -> float:
        """Start a probe if one is due, and return for how many seconds the probes of `server` have had no success."""
        if (now := time.monotonic()) >= self._start_times.get(server, -math.inf) + PROBE_INTERVAL_SECONDS:
            self._start_times[server] = now
            self._doubt_times.setdefault(server, now)
            race.start_thread(partial(self._probe_server, server, post_probe))
        return now - self._doubt_times.get(server, now)

    def _probe_server(self, server: str, post_probe: Callable[[], object]) -> None:
        with suppress(FedmatchError):
            post_probe()
            self._doubt_times.pop(server, None)
