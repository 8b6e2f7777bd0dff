"""Sequential auction kernels on cached candidates. Swapping `bidders` and `targets` reverses the auction."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.products import Integer
from fedmatch.assignment.scan import CANDIDATE_COUNT, Candidates
from fedmatch.assignment.state import AuctionState, get_root, sift_down
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

_SLOT_BITS = 6


@compile_inlined
def _find_top_two(candidates: Candidates, entry: Integer, prices: Array) -> tuple[int, int, int]:
    """Return the slot of the best candidate, its score and the next score; neither score is below 0."""
    targets, weights, first, second = candidates.targets[entry], candidates.weights[entry], 0, 0
    for slot in range(CANDIDATE_COUNT):
        key = (weights[slot] - prices[targets[slot]]) << _SLOT_BITS | slot
        first, second = max(first, key), max(second, min(first, key))
    return first & ((1 << _SLOT_BITS) - 1), first >> _SLOT_BITS, second >> _SLOT_BITS


@compile_borrowing
def place_bids(
    bidders: AuctionState, targets: AuctionState, queue: Array, epsilon: int, staleness: int, round_count: int
) -> None:
    """Let the unmatched entries of `queue` bid, and in each further round those that the previous one displaced.

    An entry whose bound exceeds its best candidate by more than `staleness` stays active without a bid.
    """
    count, candidates = len(queue), bidders.candidates
    for _ in range(round_count):
        stop, count = count, 0
        for position in range(stop):
            entry = np.uint32(queue[position])
            (slot, best, second), bound = _find_top_two(candidates, entry, targets.duals), candidates.bounds[entry]
            if best == 0 and bound == 0:
                bidders.duals[entry] = 0
            elif best > 0 and best >= bound - staleness:
                target = np.uint32(get_root(targets, candidates.targets[entry, slot]))
                dual, displaced = max(max(second, min(bound, best)) - epsilon, 0), targets.partners[target]
                bidders.duals[entry], targets.duals[target] = dual, candidates.weights[entry, slot] - dual
                bidders.partners[entry], targets.partners[target] = target, entry
                if displaced >= 0:
                    bidders.partners[displaced], queue[count] = -1, displaced
                    count += 1
                if targets.labels[target] >= 0:
                    sift_down(bidders, targets, targets.labels[target], np.int64(0))


@compile_borrowing
def release_violators(bidders: AuctionState, targets: AuctionState, entries: Array, epsilon: int) -> None:
    """Unmatch those `entries` whose best score may exceed their dual by more than `epsilon`, and raise that dual."""
    for entry in entries:
        best = max(_find_top_two(bidders.candidates, entry, targets.duals)[1], bidders.candidates.bounds[entry])
        partner = bidders.partners[entry]
        if best > bidders.duals[entry] + (epsilon if partner >= 0 else 0):
            bidders.duals[entry] = best
            if partner >= 0:
                bidders.partners[entry] = targets.partners[partner] = -1


@compile_kernel
def find_best_candidates(bidders: AuctionState, prices: Array, entries: Array) -> Array:
    """Return the best candidate of each of `entries`, or -1 if none has a positive score."""
    targets = np.empty_like(entries)
    for position, entry in enumerate(entries):
        slot, best, _ = _find_top_two(bidders.candidates, entry, prices)
        targets[position] = bidders.candidates.targets[entry, slot] if best else -1
    return targets
