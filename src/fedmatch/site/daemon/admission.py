"""Which runs may hold memory at a site. It does no I/O, and one thread calls it."""

from collections import defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import NamedTuple

from fedmatch.protocol.ownership import get_fair_share, get_reserve
from fedmatch.protocol.records import RunRecord, RunRequest
from fedmatch.protocol.spec import Side, Spec

MAX_OPEN_RUNS = 32
"""The number of runs of weight 1."""
BYTES_PER_WEIGHT = 12 << 20
_FIRST_RUN_FACTOR = 4
"""A partner without an open run gets one up to this multiple of the limit, so that slow partners cannot block it."""


class Footprint(NamedTuple):
    """The memory that a run holds between its steps. The runs of one dataset share its `dataset_bytes`."""

    run_bytes: int
    dataset_digest: str = ""
    dataset_bytes: int = 0

    @property
    def weight(self) -> float:
        return max(self.run_bytes / BYTES_PER_WEIGHT, 1.0)


def estimate_footprint(spec: Spec, side: Side, metacell_count: int) -> Footprint:
    """See journal/site-admission.md."""
    sample_size = min(spec.parameters.sample_size or metacell_count, metacell_count)
    frame_bytes = min(4 * sample_size, metacell_count) * (8 + 2 * len(spec.links))
    round_bytes = sample_size * (200 + 2 * len(spec.links))
    run_bytes = frame_bytes + round_bytes + 50 * metacell_count
    return Footprint(run_bytes, spec.get_dataset(side), 450 * metacell_count)


@dataclass(frozen=True, eq=False)
class Lease:
    """The claim of one server's `connection` on the capacity for a run. The leases of one run share that capacity."""

    connection: Hashable
    record: RunRecord
    footprint: Footprint
    request_time: float = 0.0


class Admission:
    """A run opens while the weights of the open runs are below the limit, so light runs cannot starve a heavy one."""

    def __init__(self, max_weight: int = MAX_OPEN_RUNS) -> None:
        self.max_weight = max_weight
        self._leases: dict[str, list[Lease]] = {}
        self._waiters: dict[Lease, Callable[[bool], None]] = {}

    @property
    def run_count(self) -> int:
        return len(self._leases)

    def is_open(self, run_id: str, connection: Hashable = None) -> bool:
        """Return whether `connection`, or any connection if that is None, has a lease on the run."""
        return any(connection in (None, lease.connection) for lease in self._leases.get(run_id, ()))

    def request_lease(self, lease: Lease, on_decision: Callable[[bool], None], *, is_blocking: bool) -> None:
        """Call `on_decision` once, with whether `lease` is granted. Only if `is_blocking` may that happen later."""
        if self._has_capacity(lease, self._sum_weights()):
            self._leases.setdefault(lease.record.run_id, []).append(lease)
            on_decision(True)
            self._grant_waiters()
        elif is_blocking:
            self._waiters[lease] = on_decision
        else:
            on_decision(False)

    def release_leases(self, connection: Hashable, run_id: str | None = None) -> None:
        """Release the leases of `connection` on one run, or on all runs, and deny those that are still waiting."""

        def is_released(lease: Lease) -> bool:
            return lease.connection == connection and run_id in (None, lease.record.run_id)

        kept = {key: [lease for lease in leases if not is_released(lease)] for key, leases in self._leases.items()}
        self._leases = {key: leases for key, leases in kept.items() if leases}
        for lease in list(filter(is_released, self._waiters)):
            self._waiters.pop(lease)(False)
        self._grant_waiters()

    def _grant_waiters(self) -> None:
        while lease := self._select_waiter():
            self._leases.setdefault(lease.record.run_id, []).append(lease)
            self._waiters.pop(lease)(True)

    def _select_waiter(self) -> Lease | None:
        """Researchers take turns, and so do the pairs of sites of one researcher. Otherwise the oldest run is first."""
        weights = self._sum_weights()

        def get_rank(lease: Lease) -> tuple[float, ...]:
            researcher, pair = _get_keys(lease.record.request)
            return weights[researcher], weights[researcher, pair], lease.record.get_queue_time(lease.request_time)

        return min((lease for lease in self._waiters if self._has_capacity(lease, weights)), key=get_rank, default=None)

    def _sum_weights(self) -> defaultdict[Hashable, float]:
        """Return the weight of the open runs by researcher, by pair of sites, by both, and in all (key None)."""
        weights = defaultdict[Hashable, float](float)
        for lease, *_ in self._leases.values():
            researcher, pair = _get_keys(lease.record.request)
            for key in (None, researcher, pair, (researcher, pair)):
                weights[key] += lease.footprint.weight
        weights[None] = max(weights[None], self._count_bytes() / BYTES_PER_WEIGHT)
        return weights

    def _count_bytes(self, excluded_run_id: str | None = None) -> int:
        footprints = [leases[0].footprint for run_id, leases in self._leases.items() if run_id != excluded_run_id]
        dataset_bytes = {footprint.dataset_digest: footprint.dataset_bytes for footprint in footprints}
        return sum(footprint.run_bytes for footprint in footprints) + sum(dataset_bytes.values())

    def _has_capacity(self, lease: Lease, weights: defaultdict[Hashable, float]) -> bool:
        researcher, pair = _get_keys(lease.record.request)
        reserve = get_reserve(weights[researcher] > 0, weights[pair] > 0) * lease.footprint.weight
        is_full = weights[None] >= self.max_weight * (1 if weights[pair] else _FIRST_RUN_FACTOR) + reserve
        is_pair_full = weights[pair] >= get_fair_share(self.max_weight) + reserve
        return lease.record.run_id in self._leases or not (is_full or is_pair_full)


def _get_keys(request: RunRequest) -> tuple[str, frozenset[str]]:
    return request.researcher, frozenset(request.sites)
