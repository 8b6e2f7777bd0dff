"""The multiscale auction: alternating forward and reverse passes on cached candidates."""

import itertools
import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.bidding import offer_targets, place_bids, release_violators
from fedmatch.assignment.duplicates import place_class_bids
from fedmatch.assignment.index import build_index, find_entries, partition_vectors
from fedmatch.assignment.pruning import EXACT_RADIUS_SCALE, ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, choose_quantum
from fedmatch.assignment.state import AuctionState, build_heaps, equalize_duals, find_classes
from fedmatch.assignment.tasks import PooledScans, ScanPool
from fedmatch.assignment.tiles import EXCLUDED_PRICE
from fedmatch.numerics.kernels import allocate_aligned

# journal/assignment-auction.md has the measurements behind these values.
_ESTIMATE_RADIUS_SCALES = (9, 7, 5)  # For 1, 2 and more slabs: the Cauchy-Schwarz bound loosens with the dimension.
_DENSE_SAMPLE_SIZE = 20_000  # Up to this size the coarse level takes every 4th vector, beyond it every 8th.
_COARSEST_SIZE = 1000
_COARSE_EPSILON = 1536  # A multiple of every quantum.
_EPSILON_FACTOR = 4
_MAX_EPSILON = 1 << 16
_MIN_PROGRESS = 0.1  # A pair of passes that removes a smaller share of the active entries has stalled.
_REFRESH_SHARE = 1 / 16  # Of the rows; a phase's first pass ends after rescanning this many.
_REFRESH_GROWTH = 1.1
_CLASS_BID_COST = 4  # In rescans; the bid scores every target.
_MIN_POOL_PAIRS = 300_000_000  # A smaller problem is solved before other processes could load it.
_MIN_TASK_PAIRS = 50_000_000
_MIN_TASK_ENTRIES = 500


class Side:
    """The index and the auction state of the rows (`number` 0) or the columns (1)."""

    def __init__(self, vectors: Array, number: int) -> None:
        self.number = number
        self.order, self.layout = partition_vectors(vectors)  # Entry `entries[i]` is the vector `order[i]`.
        self.entries = find_entries(self.layout["block_sizes"])
        self.index = build_index(**self.layout)
        labels, members, offsets = find_classes(self.index.words, self.entries)
        self._copies = np.delete(members, offsets[:-1])
        size = len(self.index.words)
        self.duals = allocate_aligned((size,), np.int32)
        self.duals[:], self.duals[self.entries] = EXCLUDED_PRICE, 0
        candidates = allocate_aligned((size, 2 * CANDIDATE_COUNT), np.int32)
        self.state = AuctionState(
            self.duals, np.full(size, -1, np.int32), candidates, np.zeros(size, np.int32), labels, members, offsets
        )
        self.seen_prices: Array | None = None  # The other side's duals that the candidates account for.

    def get_prices(self) -> Array:
        """Return the duals, with every member of a class but its root excluded."""
        if len(self._copies) == 0:
            return self.duals
        prices = self.duals.copy()
        prices[self._copies] = EXCLUDED_PRICE
        return prices

    def find_active_entries(self) -> Array:
        """Return the unmatched entries with a positive dual, which have to bid."""
        is_active = (self.state.partners < 0) & (self.duals > 0) & (self.duals < EXCLUDED_PRICE)
        return np.flatnonzero(is_active).astype(np.int32)


class Auction:
    """One problem or its subsample. `left` is the smaller side, and neither side is empty."""

    def __init__(
        self, left: Array, right: Array, threshold: int, pool: ScanPool | None = None, quantum: int | None = None
    ) -> None:
        if pool is not None and pool.worker_count > 1 and len(left) * len(right) >= _MIN_POOL_PAIRS:
            with ThreadPoolExecutor(2) as executor:  # The pool waits for both indexes.
                rows, columns = executor.map(Side, (left, right), (0, 1))
            pooled_scans = PooledScans(pool, (rows.layout, columns.layout), (rows.index, columns.index))
        else:
            rows, columns, pooled_scans = Side(left, 0), Side(right, 1), None
        self.rows, self.columns, self._pooled_scans = rows, columns, pooled_scans
        quantum = quantum or choose_quantum(max(len(rows.index.packed), len(columns.index.packed)))
        slab_count = rows.index.packed.shape[1]
        self.settings = ScanSettings(threshold, quantum, _ESTIMATE_RADIUS_SCALES[:slab_count][-1])
        self._scanners = Scanner(rows.index, columns.index), Scanner(columns.index, rows.index)

    def _scan_candidates(self, bidders: Side, targets: Side, entries: Array) -> None:
        scanner, state, prices = self._scanners[bidders.number], bidders.state, targets.get_prices()
        if len(entries) >= _MIN_TASK_ENTRIES and len(entries) * len(targets.entries) >= _MIN_TASK_PAIRS:
            # Workers have no cached tables. The result and the cache must be the same with and without them.
            scanner.clear_tables()
            if self._pooled_scans is None:
                scanner.find_candidates(prices, self.settings, entries, entries, state.candidates, state.bounds)
                scanner.clear_tables()
            else:
                self._pooled_scans.find_candidates(
                    bidders.number, prices, self.settings, entries, state.candidates, state.bounds
                )
        else:
            scanner.find_candidates(prices, self.settings, entries, entries, state.candidates, state.bounds)

    def _scan_maxima(self, bidders: Side, targets: Side, settings: ScanSettings, floors: Array) -> Array:
        if self._pooled_scans is None:
            return Scanner(bidders.index, targets.index).find_maxima(targets.duals, settings, bidders.entries, floors)
        layout = {} if targets in (self.rows, self.columns) else targets.layout
        return self._pooled_scans.find_maxima(bidders.number, targets.duals, settings, bidders.entries, floors, layout)

    def _update_candidates(self, bidders: Side, targets: Side) -> None:
        """Create the candidates of `bidders`, or amend them for the targets whose prices have decreased."""
        build_heaps(bidders.state, targets.state)
        if bidders.seen_prices is None:
            self._scanners[bidders.number].clear_tables()
            self._scan_candidates(bidders, targets, bidders.entries)
        elif len(discounted := np.flatnonzero(targets.duals < bidders.seen_prices).astype(np.int32)):
            self._scanners[bidders.number].clear_tables()
            offer_targets(bidders.state, targets.state, discounted)
        bidders.seen_prices = targets.duals.copy()

    def _refresh_entries(self, bidders: Side, targets: Side, stale: Array, epsilon: int) -> tuple[Array, int]:
        """Rescan the `stale` entries, or bid for their classes. Return the next queue, and the cost in rescans."""
        stale_labels = bidders.state.labels[stale]
        singles, labels = stale[stale_labels < 0], np.unique(stale_labels[stale_labels >= 0])
        bidder_vectors, target_vectors = (side.index.words.view(np.int16) for side in (bidders, targets))
        place_class_bids(bidders.state, targets.state, labels, bidder_vectors, target_vectors, self.settings, epsilon)
        self._scan_candidates(bidders, targets, singles)
        return bidders.find_active_entries() if len(labels) else stale, len(singles) + _CLASS_BID_COST * len(labels)

    def _run_passes(self, epsilon: int, refresh_budget: float) -> None:
        """Let the rows and then the columns bid, until none is active or `refresh_budget` have been rescanned."""
        for bidders, targets in ((self.rows, self.columns), (self.columns, self.rows)):
            queue, refresh_count = bidders.find_active_entries(), 0
            if len(queue) == 0:
                continue
            self._update_candidates(bidders, targets)
            while stale_count := place_bids(bidders.state, targets.state, queue, epsilon):
                if refresh_count >= refresh_budget:
                    break
                queue, cost = self._refresh_entries(bidders, targets, np.sort(queue[:stale_count]), epsilon)
                refresh_count += cost
            equalize_duals(bidders.state, targets.state)
            bidders.seen_prices = targets.duals.copy()

    def _release_rows(self, epsilon: int) -> None:
        self._update_candidates(self.rows, self.columns)
        release_violators(self.rows.state, self.columns.state, self.rows.entries, epsilon)

    def _run_phases(self, epsilon: int, final_epsilon: int, allowed_excess: int) -> None:
        """Lower `epsilon` to `final_epsilon` in phases, and raise it when a phase stalls.

        A phase that takes more than two pairs of passes ends once the active duals add up to `allowed_excess`.
        The budgets grow without limit, and a pair of complete passes ends a phase, so this terminates.
        """
        first_budget = max(len(self.rows.entries) * _REFRESH_SHARE, 64)
        while True:
            self._release_rows(epsilon)
            budget, previous_count = first_budget, 0
            for iteration in itertools.count():
                duals = np.concatenate([side.duals[side.find_active_entries()] for side in (self.rows, self.columns)])
                is_slow = iteration >= 2
                if duals.sum() <= (allowed_excess if is_slow else 0):
                    break
                if is_slow and len(duals) > (1 - _MIN_PROGRESS) * previous_count and epsilon < _MAX_EPSILON:
                    epsilon, first_budget = epsilon * _EPSILON_FACTOR, first_budget * _REFRESH_GROWTH
                self._run_passes(epsilon, budget)
                budget, previous_count = budget * _REFRESH_GROWTH, len(duals)
            if epsilon <= final_epsilon:
                return
            epsilon //= _EPSILON_FACTOR

    def solve(self, epsilon: int, allowed_excess: int) -> None:
        """Find a matching that is probably within `epsilon` a row, plus `allowed_excess`, of the optimum."""
        rows, columns, first_epsilon = self.rows, self.columns, epsilon
        if len(columns.entries) > _COARSEST_SIZE and len(rows.entries) > CANDIDATE_COUNT:
            # Block order makes the sample stratified. A column's first price is its best offer from the sample.
            stride = 4 if len(columns.entries) <= _DENSE_SAMPLE_SIZE else 8
            left, right = (side.layout["vectors"][stride // 2 :: stride] for side in (rows, columns))
            coarse = Auction(left, right, self.settings.threshold, quantum=self.settings.quantum)
            coarse.solve(_COARSE_EPSILON, 0)
            offers = self._scan_maxima(columns, coarse.rows, self.settings, np.zeros(len(columns.entries), np.int32))
            columns.duals[columns.entries] = offers & -self.settings.quantum
            del coarse
        else:
            while first_epsilon < _MAX_EPSILON:
                first_epsilon *= _EPSILON_FACTOR
        self._run_phases(first_epsilon, epsilon, allowed_excess)

    def compute_feasible_duals(self) -> Array:
        """Return the smallest row duals that, with the columns' duals, cover the exact weights of all pairs."""
        rows, settings = self.rows, self.settings._replace(radius_scale=EXACT_RADIUS_SCALE)
        floors = np.where(rows.state.partners >= 0, rows.duals, 0)[rows.entries]
        return self._scan_maxima(rows, self.columns, settings, floors)

    def repair_rows(self, feasible_duals: Array, epsilon: int) -> None:
        """Rescan the rows whose candidates missed a better column, and resume the auction with exact pruning."""
        rows, self.settings = self.rows, self.settings._replace(radius_scale=EXACT_RADIUS_SCALE)
        violators = rows.entries[feasible_duals - rows.duals[rows.entries] >= epsilon + self.settings.quantum]
        self._update_candidates(rows, self.columns)
        self._scan_candidates(rows, self.columns, violators)
        self._run_phases(epsilon, epsilon, 0)

    def finish_exactly(self, epsilon: int) -> None:
        """Leave no entry active, and every row's feasible dual less than `epsilon + quantum` above its dual.

        Each side is rescanned before its one complete pass, in which prices only rise, so every bound is valid.
        """
        self.settings = self.settings._replace(radius_scale=EXACT_RADIUS_SCALE)
        self.rows.seen_prices = self.columns.seen_prices = None
        self._release_rows(epsilon)
        self._run_passes(epsilon, math.inf)
