"""The site's clock and those of its servers. Any one of them may be wrong."""

import statistics
import time


class Clocks:
    """The event loop records what the servers have sent. Any thread may read the bounds."""

    def __init__(self) -> None:
        self._server_times: dict[str, float | None] = {}
        """The time of each connected server at its last pull. A server of release 0.5.0 sends none."""

    def set_server_time(self, server: str, clock_time: float | None) -> None:
        self._server_times = self._server_times | {server: clock_time}

    def _list_server_times(self) -> list[float]:
        return [clock_time for clock_time in self._server_times.values() if clock_time is not None]

    def read_lower_bound(self) -> float | None:
        """Return a time that both the site and most connected servers have passed, or None without a server's."""
        times = self._list_server_times()
        return min(time.time(), statistics.median_low(times)) if times else None

    def read_upper_bound(self) -> float:
        """Return the site's time, or that of most connected servers if it is later."""
        return max(time.time(), statistics.median_low(self._list_server_times() or [0.0]))
