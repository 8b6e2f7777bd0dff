"""Alternating forward and reverse auction passes on cached candidates."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.bidding import find_best_candidates, place_bids, release_violators
from fedmatch.assignment.duplicates import place_joint_bids
from fedmatch.assignment.products import BLOCK_SIZE, create_block
from fedmatch.assignment.pruning import EXACT_SCALE
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, ScanSettings
from fedmatch.assignment.state import Side, build_heaps, equalize_duals

_MAX_REFRESHED_BLOCKS = 16
_SAMPLE_STRIDE = 32  # In blocks.
_MAX_MEAN_MISS = 0.5  # The later scans miss more, so that 1 mostly ends in a repair.
_MIN_RESCAN_SCALE = 12  # Scattered bidders are far from their batch's centroid, and a miss makes a bid too high.


class PassSettings(NamedTuple):
    epsilon: int
    scale: int  # See `ScanSettings`.
    depth: int  # See `ScanSettings`.
    staleness: int  # See `place_bids`.
    round_count: int  # Of bids in a wave.
    wave_count: int  # Each wave first rescans the active bidders. With 0, one wave bids without a rescan.


class Auction:
    """One problem or its subsample. `left` is the smaller side, and neither side is empty."""

    def __init__(self, left: Array, right: Array, threshold: int) -> None:
        rows, columns = Side(left), Side(right)
        self._scanners = {rows: Scanner(rows.index, columns.index), columns: Scanner(columns.index, rows.index)}
        self.rows, self.columns, self.threshold = rows, columns, threshold
        self.min_scale = 0  # The scale that this problem's estimated scans need.

    def _scan_candidates(
        self, bidders: Side, targets: Side, entries: Array, hints: Array, settings: PassSettings
    ) -> None:
        scan_settings = ScanSettings(self.threshold, settings.scale, settings.depth)
        self._scanners[bidders].find_candidates(
            targets.get_prices(), scan_settings, entries, hints, bidders.state.candidates
        )

    def _bid_jointly(self, bidders: Side, targets: Side, roots: Array, settings: PassSettings) -> None:
        if len(roots):
            indexes, block = (bidders.index, targets.index), create_block(np.int8)
            place_joint_bids(bidders.state, targets.state, roots, *indexes, block, self.threshold, settings.epsilon)

    def _refresh_active_entries(self, bidders: Side, targets: Side, settings: PassSettings) -> None:
        """Rescan the active `bidders`. Those with a class, and all in an exact pass, bid on all targets instead."""
        entries = bidders.find_active_entries()
        roots, entries = bidders.find_roots(entries, 0), entries[bidders.state.labels[entries] < 0]
        if settings.scale == EXACT_SCALE:
            roots, entries = np.append(roots, entries), entries[:0]
        self._bid_jointly(bidders, targets, roots, settings)
        # A block costs no more than one of its entries, and it holds the bidders that this entry will displace.
        has_active_entry = np.bincount(entries // BLOCK_SIZE, minlength=len(bidders.index.blocks)) > 0
        if np.count_nonzero(has_active_entry) <= _MAX_REFRESHED_BLOCKS:
            entries = bidders.single_entries[has_active_entry[bidders.single_entries // BLOCK_SIZE]]
        hints = find_best_candidates(bidders.state, targets.duals, entries)
        self._scan_candidates(
            bidders, targets, entries, hints, settings._replace(scale=max(settings.scale, _MIN_RESCAN_SCALE))
        )

    def _run_pass(self, bidders: Side, targets: Side, settings: PassSettings) -> None:
        """Let the active `bidders`, and those that they displace, bid for a limited number of rounds."""
        has_candidates = bidders.has_candidates
        is_first_pass = bidders is self.rows and not has_candidates
        if not (is_first_pass or bidders.sum_active_duals()):
            return
        build_heaps(bidders.state, targets.state)
        if not has_candidates:
            hints = np.where(bidders.state.partners < 0, bidders.hints, bidders.state.partners)[bidders.entries]
            self._scan_candidates(bidders, targets, bidders.entries, hints, settings)
        if is_first_pass:
            release_violators(bidders.state, targets.state, bidders.entries, settings.epsilon)
        if not has_candidates and len(bidders.state.members):  # These classes would exhaust their candidates.
            self._bid_jointly(
                bidders, targets, bidders.find_roots(bidders.find_active_entries(), CANDIDATE_COUNT), settings
            )
        for wave in range(max(settings.wave_count, 1)):
            if not bidders.sum_active_duals():
                break
            if wave or (settings.wave_count and has_candidates):
                self._refresh_active_entries(bidders, targets, settings)
            queue = bidders.find_active_entries()
            place_bids(bidders.state, targets.state, queue, settings.epsilon, settings.staleness, settings.round_count)
        equalize_duals(bidders.state, targets.state)
        bidders.has_candidates = True

    def run_passes(self, settings: PassSettings) -> None:
        self._run_pass(self.rows, self.columns, settings)
        self._run_pass(self.columns, self.rows, settings)

    def discard_candidates(self) -> None:
        """Make the next passes scan all entries, and release the rows that are over epsilon from their best column."""
        self.rows.has_candidates = self.columns.has_candidates = False

    def compute_excess(self) -> float:
        """Return what the active entries add to the gap, for each row."""
        return (self.rows.sum_active_duals() + self.columns.sum_active_duals()) / len(self.rows.entries)

    def calibrate_scale(self, scale: int, depth: int) -> None:
        """Set `min_scale` to the first from `scale` on at which sampled rows miss little of their best scores."""
        entries = self.rows.entries[self.rows.entries // BLOCK_SIZE % _SAMPLE_STRIDE == _SAMPLE_STRIDE // 2]
        prices, hints = self.columns.get_prices(), self.rows.hints[entries]

        def sum_maxima(settings: ScanSettings) -> int:
            return int(self._scanners[self.rows].find_maxima(prices, settings, entries, hints).sum())

        limit = sum_maxima(ScanSettings(self.threshold)) - _MAX_MEAN_MISS * len(entries)
        while sum_maxima(ScanSettings(self.threshold, scale, depth)) < limit:
            scale += 1
        self.min_scale = scale

    def compute_feasible_duals(self, prices: Array) -> Array:
        """Return the smallest row duals that, with the columns' `prices`, cover the weights of all pairs."""
        rows = self.rows
        return self._scanners[rows].find_maxima(prices, ScanSettings(self.threshold), rows.entries, rows.get_partners())
