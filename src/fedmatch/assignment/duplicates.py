"""Joint bids of identical vectors.

Bidding one by one, `k` copies exhaust their common candidates after a few bids, and then outbid each other by epsilon.
A class of copies instead takes its best targets at once, and prices them all against the best target that it leaves.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.assignment.state import AuctionState, build_heaps
from fedmatch.assignment.tiles import EXCLUDED_PRICE, compute_dot
from fedmatch.numerics.kernels import compile_inlined, compile_kernel

_SCORE_SHIFT = 31  # A key holds a score, a bit that is set for a free target, and the target.
_TARGET_MASK = (1 << 30) - 1


@compile_inlined
def _replace_minimum(heap: Array, key: int) -> None:
    position = 0
    while 2 * position + 1 < len(heap):
        child = 2 * position + 1
        if child + 1 < len(heap) and heap[child + 1] < heap[child]:
            child += 1
        if heap[child] >= key:
            break
        heap[position], position = heap[child], child
    heap[position] = key


@compile_inlined
def _select_best_targets(scores: Array, partners: Array, keys: Array) -> None:
    """Fill the zeroed min-heap `keys` with the targets of the best positive `scores`. Among equals, a free one wins."""
    for target in range(len(scores)):
        if scores[target] > 0 and scores[target] >= keys[0] >> _SCORE_SHIFT:
            key = np.int64(scores[target]) << _SCORE_SHIFT | (partners[target] < 0) * (_TARGET_MASK + 1) | target
            if key > keys[0]:
                _replace_minimum(keys, key)


@compile_kernel
def place_class_bids(
    bidders: AuctionState,
    targets: AuctionState,
    labels: Array,
    bidder_vectors: Array,
    target_vectors: Array,
    threshold: int,
    epsilon: int,
) -> None:
    """Match every unmatched member of the classes `labels`, or give it dual 0. Other entries can be displaced."""
    scores = np.empty(len(target_vectors), np.int32)
    for label in labels:
        members = bidders.members[bidders.offsets[label] : bidders.offsets[label + 1]]
        vector, unmatched_count = bidder_vectors[members[0]], 0
        for target in range(len(scores)):
            scores[target] = compute_dot(vector, target_vectors[target]) - threshold - targets.duals[target]
        for member in members:
            if bidders.partners[member] < 0:
                unmatched_count += 1
            else:
                scores[bidders.partners[member]] = 0
        keys = np.zeros(CANDIDATE_COUNT + unmatched_count, np.int64)
        _select_best_targets(scores, targets.partners, keys)
        keys.sort()

        # The first CANDIDATE_COUNT keys are not taken; they become the candidates of the new bidders.
        bound, position = keys[CANDIDATE_COUNT - 1] >> _SCORE_SHIFT, CANDIDATE_COUNT
        dual = max(bound - epsilon, 0)
        for member in members:
            bidders.bounds[member] = bound
            if bidders.partners[member] >= 0:
                discount = max(bidders.duals[member] - dual, 0)
                bidders.duals[member] -= discount
                targets.duals[bidders.partners[member]] += discount
                continue
            key, position, candidates = keys[position], position + 1, bidders.candidates[member]
            for slot in range(CANDIDATE_COUNT):
                candidate_key = keys[slot] if slot else key
                candidates[slot] = target = candidate_key & _TARGET_MASK
                weight = scores[target] + targets.duals[target]
                candidates[CANDIDATE_COUNT + slot] = weight if candidate_key else -EXCLUDED_PRICE
            bidders.duals[member] = dual
            if key:
                target = key & _TARGET_MASK
                if targets.partners[target] >= 0:
                    bidders.partners[targets.partners[target]] = -1
                bidders.partners[member], targets.partners[target] = target, member
                targets.duals[target] += scores[target] - dual
    build_heaps(bidders, targets)
