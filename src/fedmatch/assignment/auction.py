"""Alternating forward and reverse auction passes on cached candidates."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.bidding import find_best_candidates, offer_targets, place_bids, release_violators
from fedmatch.assignment.duplicates import place_class_bids
from fedmatch.assignment.pruning import ScanSettings
from fedmatch.assignment.scan import Scanner, create_request
from fedmatch.assignment.state import Side, build_heaps, equalize_duals
from fedmatch.assignment.tiles import BLOCK_SIZE

_MIN_OFFERED_DISCOUNT = 16_000
_MAX_REFRESHED_BLOCKS = 16


class PassSettings(NamedTuple):
    epsilon: int
    radius_scale: int
    depth: int  # See `ScanSettings`.
    staleness: int  # See `place_bids`.
    round_count: int  # Of bids in a wave.
    wave_count: int  # Each wave first rescans the active bidders. With 0, one wave bids without a rescan.
    has_low_weights: bool = False


class Auction:
    """One problem or its subsample. `left` is the smaller side, and neither side is empty."""

    def __init__(self, left: Array, right: Array, threshold: int) -> None:
        rows, columns = Side(left, 0), Side(right, 1)
        self._scanners = [Scanner(rows.index, columns.index), Scanner(columns.index, rows.index)]
        self.rows, self.columns, self.threshold = rows, columns, threshold

    def _scan_candidates(
        self, bidders: Side, targets: Side, entries: Array, hints: Array, settings: PassSettings
    ) -> None:
        scan_settings = ScanSettings(
            self.threshold, settings.radius_scale, settings.depth, settings.epsilon, settings.has_low_weights
        )
        state = bidders.state
        self._scanners[bidders.number].find_candidates(
            targets.get_prices(), scan_settings, create_request(entries, hints), entries, state.candidates, state.bounds
        )

    def _refresh_active_entries(self, bidders: Side, targets: Side, settings: PassSettings) -> None:
        """Rescan the active `bidders`, or bid for their classes."""
        entries = bidders.find_active_entries()
        labels = bidders.state.labels[entries]
        if labels.max() >= 0:
            classes, vectors = np.unique(labels[labels >= 0]), (bidders.vectors, targets.vectors)
            place_class_bids(bidders.state, targets.state, classes, *vectors, self.threshold, settings.epsilon)
            entries = entries[labels < 0]
        # A block costs no more than one of its entries, and it holds the bidders that this entry will displace.
        has_active_entry = np.bincount(entries // BLOCK_SIZE, minlength=len(bidders.index.packed)) > 0
        if np.count_nonzero(has_active_entry) <= _MAX_REFRESHED_BLOCKS:
            entries = bidders.entries[np.repeat(has_active_entry, bidders.layout["block_sizes"])]
        hints = find_best_candidates(bidders.state, targets.duals, entries)
        self._scan_candidates(bidders, targets, entries, hints, settings)

    def _run_pass(self, bidders: Side, targets: Side, settings: PassSettings) -> None:
        """Let the active `bidders`, and those that they displace, bid for a limited number of rounds."""
        has_candidates = bidders.seen_prices is not None
        is_first_pass = bidders is self.rows and not has_candidates
        if not (is_first_pass or bidders.sum_active_duals()):
            return
        build_heaps(bidders.state, targets.state)
        if bidders.seen_prices is None:
            self._scan_candidates(bidders, targets, bidders.entries, bidders.get_partners(), settings)
        else:
            offer_targets(bidders.state, targets.state, bidders.seen_prices, _MIN_OFFERED_DISCOUNT)
        if is_first_pass:
            release_violators(bidders.state, targets.state, bidders.entries, settings.epsilon)
        for wave in range(max(settings.wave_count, 1)):
            if not bidders.sum_active_duals():
                break
            if wave or (settings.wave_count and has_candidates):
                self._refresh_active_entries(bidders, targets, settings)
            queue = bidders.find_active_entries()
            place_bids(bidders.state, targets.state, queue, settings.epsilon, settings.staleness, settings.round_count)
        equalize_duals(bidders.state, targets.state)
        bidders.seen_prices = targets.duals.copy()

    def run_passes(self, settings: PassSettings) -> None:
        self._run_pass(self.rows, self.columns, settings)
        self._run_pass(self.columns, self.rows, settings)

    def discard_candidates(self) -> None:
        """Make the next passes scan all entries, and release the rows that are over epsilon from their best column."""
        self.rows.seen_prices = self.columns.seen_prices = None

    def compute_excess(self) -> int:
        """Return what the active entries add to the gap, for each row."""
        return (self.rows.sum_active_duals() + self.columns.sum_active_duals()) // len(self.rows.entries)

    def compute_feasible_duals(self, prices: Array) -> Array:
        """Return the smallest row duals that, with the columns' `prices`, cover the weights of all pairs."""
        request = create_request(self.rows.entries, self.rows.get_partners())
        return self._scanners[0].find_maxima(prices, ScanSettings(self.threshold), request)
