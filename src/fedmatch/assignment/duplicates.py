"""Joint bids of identical vectors.

Bidding one by one, `k` copies exhaust their common candidates after a few bids, and then outbid each other by epsilon.
A class of copies instead takes its best targets at once, and prices them all against the best target that it leaves.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.products import Block, compute_bias, compute_block_dots, fill_block
from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.assignment.state import AuctionState, build_heaps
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
def place_joint_bids(
    bidders: AuctionState,
    targets: AuctionState,
    roots: Array,
    bidder_index: BlockIndex,
    target_index: BlockIndex,
    block: Block,
    threshold: int,
    epsilon: int,
) -> None:
    """Match every unmatched one of `roots` and their classes, or give it dual 0. Other entries can be displaced."""
    size, candidates = len(target_index.words) - 1, bidders.candidates
    dots, scores = np.empty(size, np.int16), np.empty(size, np.int32)
    for index, root in enumerate(roots):
        label, members, unmatched_count = bidders.labels[root], roots[index : index + 1], 0
        if label >= 0:
            members = bidders.members[bidders.offsets[label] : bidders.offsets[label + 1]]
        fill_block(block, bidder_index.words[root])
        compute_block_dots(target_index.blocks, block.values, compute_bias(bidder_index.vectors[root]), dots)
        for target in range(size):
            scores[target] = dots[target] - threshold - targets.duals[target]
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
            candidates.bounds[member] = bound
            if bidders.partners[member] >= 0:
                discount = max(bidders.duals[member] - dual, 0)
                bidders.duals[member] -= discount
                targets.duals[bidders.partners[member]] += discount
                continue
            key, position = keys[position], position + 1
            for slot in range(CANDIDATE_COUNT):
                candidate_key = keys[slot] if slot else key
                candidates.targets[member, slot] = target = candidate_key & _TARGET_MASK
                weight = scores[target] + targets.duals[target]
                candidates.weights[member, slot] = weight if candidate_key else 0
            bidders.duals[member] = dual
            if key:
                target = key & _TARGET_MASK
                if targets.partners[target] >= 0:
                    bidders.partners[targets.partners[target]] = -1
                bidders.partners[member], targets.partners[target] = target, member
                targets.duals[target] += scores[target] - dual
    build_heaps(bidders, targets)
