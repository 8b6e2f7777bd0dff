"""The auction state of one side, with its classes of identical vectors.

The members of a class are interchangeable. While they are targets, they form a min-heap by dual, and bidders see only
its root. A bid then competes with the next best *different* target, instead of raising a copy by epsilon.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.tiles import Integer
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

_MIN_CLASS_SIZE = 6  # journal/assignment-ties.md
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15


class AuctionState(NamedTuple):
    """The auction state of one side, by entry."""

    duals: Array  # At least 0; the duals of a matched pair add up to its weight. They are the other side's prices.
    partners: Array  # -1 if unmatched.
    candidates: Array  # int32[entry, targets followed by their weights]; an empty slot has weight -EXCLUDED_PRICE.
    bounds: Array  # Estimated bound on the scores of all other targets.
    labels: Array  # The entry's class, or -1.
    members: Array  # The entries of all classes, by class and in ascending order.
    offsets: Array  # Of each class in `members`.


@compile_kernel
def _hash_vectors(words: Array, entries: Array) -> Array:
    hashes = np.zeros(len(entries), np.uint64)
    for position, entry in enumerate(entries):
        for word in words[entry]:
            mixed = (hashes[position] ^ np.uint64(np.uint32(word))) * np.uint64(_HASH_MULTIPLIER)
            hashes[position] = mixed ^ (mixed >> np.uint64(32))
    return hashes


def find_classes(words: Array, entries: Array) -> tuple[Array, Array, Array]:
    """Return the `labels`, `members` and `offsets` of the large groups of `entries` with equal `words`."""
    hashes = _hash_vectors(words, entries)
    ordered = np.sort(hashes)
    frequent = ordered[_MIN_CLASS_SIZE - 1 :][ordered[_MIN_CLASS_SIZE - 1 :] == ordered[: 1 - _MIN_CLASS_SIZE]]
    members = entries[np.isin(hashes, frequent)]
    _, member_labels, sizes = np.unique(words[members], axis=0, return_inverse=True, return_counts=True)
    labels = np.full(len(words), -1, np.int32)
    labels[members] = member_labels
    return labels, members[np.argsort(member_labels, kind="stable")], np.append(0, np.cumsum(sizes))


@compile_inlined
def get_root(state: AuctionState, entry: int) -> int:
    """Return the first member of the class of `entry`, or `entry` if it has none."""
    return entry if state.labels[entry] < 0 else state.members[state.offsets[state.labels[entry]]]


@compile_borrowing
def sift_down(bidders: AuctionState, targets: AuctionState, label: int, position: Integer) -> None:
    """Restore the heap of a class of `targets` after the dual at `position` has risen. Partners move with the duals."""
    members = targets.members[targets.offsets[label] : targets.offsets[label + 1]]
    duals, partners = targets.duals, targets.partners
    while 2 * position + 1 < len(members):
        child = 2 * position + 1
        if child + 1 < len(members) and duals[members[child + 1]] < duals[members[child]]:
            child += 1
        upper, lower = members[position], members[child]
        if duals[upper] <= duals[lower]:
            break
        duals[upper], duals[lower] = duals[lower], duals[upper]
        partners[upper], partners[lower] = partners[lower], partners[upper]
        for entry in (upper, lower):
            if partners[entry] >= 0:
                bidders.partners[partners[entry]] = entry
        position = child


@compile_borrowing
def build_heaps(bidders: AuctionState, targets: AuctionState) -> None:
    for label in range(len(targets.offsets) - 1):
        for position in range((targets.offsets[label + 1] - targets.offsets[label]) // 2 - 1, -1, -1):
            sift_down(bidders, targets, label, position)


@compile_borrowing
def equalize_duals(bidders: AuctionState, targets: AuctionState) -> None:
    """Lower the duals of each class of `targets` to that of its root, and raise those of their partners to match."""
    for member in targets.members:
        discount = targets.duals[member] - targets.duals[get_root(targets, member)]
        targets.duals[member] -= discount
        if targets.partners[member] >= 0:
            bidders.duals[targets.partners[member]] += discount
