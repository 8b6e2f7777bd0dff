"""Sequential auction kernels on cached candidates. Swapping `bidders` and `targets` reverses the auction."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.assignment.state import AuctionState, get_root, sift_down
from fedmatch.assignment.tiles import EXCLUDED_PRICE
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined

_SLOT_BITS = 6


@compile_inlined
def _find_top_two(candidates: Array, prices: Array) -> tuple[int, int, int]:
    """Return the slot of the best candidate, its score and the next score; neither score is below 0."""
    first = second = 0
    for slot in range(CANDIDATE_COUNT):
        key = (candidates[CANDIDATE_COUNT + slot] - prices[np.uint32(candidates[slot])]) << _SLOT_BITS | slot
        first, second = max(first, key), max(second, min(first, key))
    return first & ((1 << _SLOT_BITS) - 1), first >> _SLOT_BITS, second >> _SLOT_BITS


@compile_borrowing
def place_bids(bidders: AuctionState, targets: AuctionState, queue: Array, epsilon: int) -> int:
    """Let the unmatched entries of `queue`, and those that they displace, bid until they match or reach dual 0.

    An entry whose bound exceeds its best candidate is stale. Return their count; they are at the front of `queue`.
    """
    stale_count, stop = 0, len(queue)
    while stale_count < stop:
        start, next_stop = stale_count, stale_count
        for position in range(start, stop):
            entry = np.uint32(queue[position])
            candidates, bound = bidders.candidates[entry], bidders.bounds[entry]
            slot, best, second = _find_top_two(candidates, targets.duals)
            if best == 0 and bound == 0:
                bidders.duals[entry] = 0
            elif best == 0 or best < bound - epsilon // 2:
                queue[next_stop] = queue[stale_count]
                queue[stale_count] = entry
                stale_count, next_stop = stale_count + 1, next_stop + 1
            else:
                target, dual = np.uint32(get_root(targets, candidates[slot])), max(max(second, bound) - epsilon, 0)
                displaced = targets.partners[target]
                bidders.duals[entry], targets.duals[target] = dual, candidates[CANDIDATE_COUNT + slot] - dual
                bidders.partners[entry], targets.partners[target] = target, entry
                if displaced >= 0:
                    bidders.partners[displaced], queue[next_stop] = -1, displaced
                    next_stop += 1
                if targets.labels[target] >= 0:
                    sift_down(bidders, targets, targets.labels[target], np.int64(0))
        stop = next_stop
    return stale_count


@compile_borrowing
def offer_targets(bidders: AuctionState, targets: AuctionState, discounted_targets: Array) -> None:
    """Add each of `discounted_targets` to the candidates of the bidders that are its own candidates."""
    for member in discounted_targets:
        offers, target = targets.candidates[member], get_root(targets, member)
        for offer in range(CANDIDATE_COUNT):
            entry, weight = np.uint32(offers[offer]), offers[CANDIDATE_COUNT + offer]
            score = weight - targets.duals[target]
            if score <= bidders.bounds[entry]:
                continue
            candidates, is_listed = bidders.candidates[entry], False
            for slot in range(len(candidates) // 2):
                is_listed |= (candidates[slot] == target) & (candidates[CANDIDATE_COUNT + slot] == weight)
            if is_listed:
                continue
            worst_key = EXCLUDED_PRICE << _SLOT_BITS
            for slot in range(CANDIDATE_COUNT):
                other_score = candidates[CANDIDATE_COUNT + slot] - targets.duals[np.uint32(candidates[slot])]
                worst_key = min(worst_key, other_score << _SLOT_BITS | slot)
            if score > worst_key >> _SLOT_BITS:
                slot, score = worst_key & ((1 << _SLOT_BITS) - 1), worst_key >> _SLOT_BITS
                candidates[slot], candidates[CANDIDATE_COUNT + slot] = target, weight
            bidders.bounds[entry] = max(bidders.bounds[entry], score)


@compile_borrowing
def release_violators(bidders: AuctionState, targets: AuctionState, entries: Array, epsilon: int) -> None:
    """Unmatch those `entries` whose best score may exceed their dual by more than `epsilon`, and raise that dual."""
    for entry in entries:
        best = max(_find_top_two(bidders.candidates[entry], targets.duals)[1], bidders.bounds[entry])
        partner = bidders.partners[entry]
        if best > bidders.duals[entry] + (epsilon if partner >= 0 else 0):
            bidders.duals[entry] = best
            if partner >= 0:
                bidders.partners[entry] = targets.partners[partner] = -1
