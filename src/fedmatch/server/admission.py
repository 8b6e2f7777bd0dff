"""Which of the waiting runs a server starts next."""

import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterable

from fedmatch.protocol.ownership import get_fair_share, get_reserve
from fedmatch.protocol.records import RunRequest
from fedmatch.server.runs import ActiveRun

_RUNS_PER_SHARD = 8
_MAX_DRIVER_COUNT = 48
"""Bounds memory and traffic. With more, a one-core server gains no throughput, and its links time out."""
_BLOCKED_SECONDS = 2.0
"""If a full site or server has started no run for this long, slow runs hold its capacity."""
_MAX_BLOCKED_DRIVER_COUNT = 4 * _MAX_DRIVER_COUNT
_LARGE_SUMMARY_BYTES, _MAX_SUMMARY_BYTES = 8 << 20, 384 << 20
"""A run with larger summaries than the first waits while the driven runs' take the second, which a solve copies."""
_MAX_ENDING_PAIR_COUNT, _MAX_ENDING_COUNT = 256, 1024
"""A withdrawal or a cancelled atlas stops thousands of runs at once. These bound their drivers, and a pass's work."""


class Admission:
    """Counts the driven runs of each site, pair of sites and researcher."""

    def __init__(self, server: str) -> None:
        self.driver_count = self._summary_bytes = 0
        self._server = server
        self._counts = Counter[Hashable]()
        self._ranks: dict[str, tuple[str, int]] = {}
        """The researcher and the rank of each driven run."""
        self._start_times: dict[str | None, float] = {}
        """When a run of each site, and any run (key None), last started."""

    def add_run(self, run: ActiveRun) -> None:
        """The run's rank follows those of its researcher's other runs. A researcher's first run waits for no other."""
        self._summary_bytes += run.summary_bytes
        if run.record.is_stopped:  # It sends no arrays, and so needs no rank.
            self.count_run(run.record.request, 1)
            return
        request, ranks = run.record.request, self._ranks.values()
        first_rank = min((rank for _, rank in ranks), default=0)
        run.rank = max((rank + 1 for researcher, rank in ranks if researcher == request.researcher), default=first_rank)
        self._ranks[run.record.run_id] = request.researcher, run.rank
        self.count_run(request, 1)

    def remove_run(self, run: ActiveRun) -> None:
        self._summary_bytes -= run.summary_bytes
        self._ranks.pop(run.record.run_id, None)
        self.count_run(run.record.request, -1)

    def count_run(self, request: RunRequest, change: int) -> None:
        self.driver_count += change
        for key in (*request.sites, request.sites, _get_researcher_key(request), _get_queue_key(request)):
            self._counts[key] += change
            if not self._counts[key]:  # Each scheduling pass copies the counts.
                del self._counts[key]
        if change > 0:
            self._start_times |= dict.fromkeys((None, *request.sites), time.monotonic())

    def sort_runs(self, runs: Iterable[ActiveRun]) -> list[ActiveRun]:
        """Researchers take turns, and so do the pairs of sites of one researcher. Otherwise the oldest run is first."""
        by_age = sorted(runs, key=lambda run: run.queue_time)
        return self._interleave_runs(self._interleave_runs(by_age, _get_queue_key), _get_researcher_key)

    def _interleave_runs(self, runs: list[ActiveRun], get_key: Callable[[RunRequest], Hashable]) -> list[ActiveRun]:
        counts = self._counts.copy()

        def take_turn(run: ActiveRun) -> int:
            key = get_key(run.record.request)
            counts[key] += 1
            return counts[key]

        return sorted(runs, key=take_turn)

    def find_limit(self, request: RunRequest, shard_count: int, max_open_runs: dict[str, int]) -> str | None:
        """Return the node whose capacity the run waits for, or None if it may start."""
        reserve = get_reserve(self._counts[_get_researcher_key(request)] > 0, self._counts[request.sites] > 0)
        max_driver_count = min(_MAX_DRIVER_COUNT, _RUNS_PER_SHARD * max(shard_count, 1))
        for site, max_count in max_open_runs.items():
            is_site_full = self._counts[site] >= min(max_count, get_fair_share(max_driver_count)) + reserve
            is_site_full = is_site_full and not self._may_exceed_limit(request, site)
            if is_site_full or self._counts[request.sites] >= get_fair_share(max_count) + reserve:
                return f"site {site}"
        is_full = self.driver_count >= max_driver_count + reserve and not self._may_exceed_limit(request, None)
        return f"server {self._server}" if is_full else None

    def has_memory(self, run: ActiveRun) -> bool:
        return run.summary_bytes < _LARGE_SUMMARY_BYTES or self._summary_bytes < _MAX_SUMMARY_BYTES

    def may_end_run(self, request: RunRequest) -> bool:
        """Return whether a stopped run may get a driver, which needs no capacity for rounds."""
        is_pair_full = self._counts[request.sites] >= _MAX_ENDING_PAIR_COUNT
        return not is_pair_full and (self.driver_count < _MAX_ENDING_COUNT or not self._counts[request.sites])

    def _may_exceed_limit(self, request: RunRequest, site: str | None) -> bool:
        """A pair of sites without a driven run does not wait for the slow runs of other pairs."""
        is_blocked = time.monotonic() > self._start_times.get(site, 0.0) + _BLOCKED_SECONDS
        return is_blocked and not self._counts[request.sites] and self.driver_count < _MAX_BLOCKED_DRIVER_COUNT


def _get_researcher_key(request: RunRequest) -> Hashable:
    return (request.researcher,)


def _get_queue_key(request: RunRequest) -> Hashable:
    return request.researcher, request.sites
