"""Sequential auction kernels on cached candidates. Swapping `bidders` and `targets` reverses the auction."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.products import Integer
from fedmatch.assignment.scan import CANDIDATE_COUNT, Candidates
from fedmatch.assignment.state import AuctionState, get_root, sift_down
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

_SLOT_BITS = 6
_GROUP_SIZE = 32  # These bidders rank their candidates together, one in each lane.


@compile_inlined
def _find_top_two(candidates: Candidates, entry: Integer, prices: Array) -> tuple[int, int, int]:
    """Return the slot of the best candidate, its score and the next score; neither score is below 0."""
    targets, weights, first, second = candidates.targets[entry], candidates.weights[entry], 0, 0
    for slot in range(CANDIDATE_COUNT):
        key = (weights[slot] - prices[targets[slot]]) << _SLOT_BITS | slot
        first, second = max(first, key), max(second, min(first, key))
    return first & ((1 << _SLOT_BITS) - 1), first >> _SLOT_BITS, second >> _SLOT_BITS


@compile_borrowing
def _rank_group(candidates: Candidates, prices: Array, entries: Array, scores: Array) -> None:
    """Write what `_find_top_two` returns for `entries` to the three last rows of `scores`, an int16[(row, entry)]."""
    targets, weights = candidates.targets.reshape(-1), candidates.weights.reshape(-1)
    for lane in range(len(entries)):  # This short loop only overlaps the cache misses.
        index = np.uint64(np.int64(np.uint32(entries[lane])) * CANDIDATE_COUNT)
        scores[lane] = targets[index] + weights[index]
    for lane in range(len(entries)):
        start = np.int64(np.uint32(entries[lane])) * CANDIDATE_COUNT
        for slot in range(CANDIDATE_COUNT):
            index = np.uint64(start + slot)
            scores[np.uint64(slot * _GROUP_SIZE + lane)] = weights[index] - prices[targets[index]]
    for lane in range(_GROUP_SIZE):
        best_slot = first = second = np.int16(0)
        for slot in range(CANDIDATE_COUNT):
            score = scores[np.uint64(slot * _GROUP_SIZE + lane)]
            best_slot = np.int16(slot) if score > first else best_slot
            first, second = max(first, score), max(second, min(first, score))
        output = CANDIDATE_COUNT * _GROUP_SIZE + lane
        scores[np.uint64(output)], scores[np.uint64(output + _GROUP_SIZE)] = best_slot, first
        scores[np.uint64(output + 2 * _GROUP_SIZE)] = second


@compile_inlined
def _place_bid(bidders: AuctionState, targets: AuctionState, entry: Integer, slot: int, dual: int) -> int:
    """Match `entry` with its candidate `slot`, and return the entry that it displaces, or -1."""
    target = np.uint32(get_root(targets, bidders.candidates.targets[entry, slot]))
    displaced = targets.partners[target]
    bidders.duals[entry], targets.duals[target] = dual, bidders.candidates.weights[entry, slot] - dual
    bidders.partners[entry], targets.partners[target] = target, entry
    if displaced >= 0:
        bidders.partners[displaced] = -1
    if len(targets.members) and targets.labels[target] >= 0:
        sift_down(bidders, targets, targets.labels[target], np.int64(0))
    return int(displaced)


@compile_borrowing
def _run_rounds(
    bidders: AuctionState,
    targets: AuctionState,
    queue: Array,
    epsilon: int,
    staleness: int,
    round_count: int,
    scores: Array,
) -> None:
    count, candidates = len(queue), bidders.candidates
    ranks = scores[CANDIDATE_COUNT * _GROUP_SIZE :].reshape(3, _GROUP_SIZE)
    for _ in range(round_count):
        stop, count = count, 0
        for start in range(0, stop, _GROUP_SIZE):
            group = queue[start : min(start + _GROUP_SIZE, stop)]
            _rank_group(candidates, targets.duals, group, scores)
            for lane in range(len(group)):
                entry = np.uint32(group[lane])
                slot, best, second = ranks[0, lane], ranks[1, lane], ranks[2, lane]
                # Prices only rise, so an outdated second score only makes the bid smaller.
                if best != candidates.weights[entry, slot] - targets.duals[candidates.targets[entry, slot]]:
                    slot, best, second = _find_top_two(candidates, entry, targets.duals)
                bound = candidates.bounds[entry]
                if best == 0 and bound == 0:
                    bidders.duals[entry] = 0
                elif best > 0 and best >= bound - staleness:
                    dual = max(max(second, min(bound, best)) - epsilon, 0)
                    queue[count] = displaced = _place_bid(bidders, targets, entry, slot, dual)
                    count += displaced >= 0


def place_bids(
    bidders: AuctionState, targets: AuctionState, queue: Array, epsilon: int, staleness: int, round_count: int
) -> None:
    """Let the unmatched entries of `queue` bid, and in each further round those that the previous one displaced.

    An entry whose bound exceeds its best candidate by more than `staleness` stays active without a bid.
    """
    scores = np.zeros((CANDIDATE_COUNT + 3) * _GROUP_SIZE, np.int16)
    _run_rounds(bidders, targets, queue, epsilon, staleness, round_count, scores)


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
