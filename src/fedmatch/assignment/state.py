"""The auction state of one side, with its classes of identical vectors.

The members of a class are interchangeable. While they are targets, they form a min-heap by dual, and bidders see only
its root. A bid then competes with the next best *different* target, instead of raising a copy by epsilon.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import build_index
from fedmatch.assignment.products import Integer
from fedmatch.assignment.scan import Candidates, create_candidates
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

EXCLUDED_PRICE = (1 << 15) - 1  # Above every weight.
_MIN_CLASS_SIZE = 6  # journal/assignment-ties.md
_HASH_MULTIPLIER = 0x9E3779B97F4A7C15


class AuctionState(NamedTuple):
    """The auction state of one side, by entry."""

    duals: Array  # At least 0; the duals of a matched pair add up to its weight. They are the other side's prices.
    partners: Array  # -1 if unmatched.
    candidates: Candidates
    labels: Array  # The entry's class, or -1.
    members: Array  # The entries of all classes, by class and in ascending order.
    offsets: Array  # Of each class in `members`.


@compile_kernel
def _find_frequent_entries(words: Array, entries: Array) -> Array:
    """Return those `entries` whose hash bucket has as many vectors as a class needs."""
    buckets, counts = np.empty(len(entries), np.uint32), np.zeros(4 * len(entries), np.uint8)
    for position, entry in enumerate(entries):
        value = np.uint64(0)
        for word in words[entry]:
            mixed = (value ^ word) * np.uint64(_HASH_MULTIPLIER)
            value = mixed ^ (mixed >> np.uint64(32))
        buckets[position] = bucket = (value >> np.uint64(32)) * np.uint64(len(counts)) >> np.uint64(32)
        counts[bucket] = min(counts[bucket] + 1, _MIN_CLASS_SIZE)
    frequent, count = np.empty(len(entries) + 1, np.int32), 0
    for position, entry in enumerate(entries):
        frequent[count] = entry
        count += counts[buckets[position]] == _MIN_CLASS_SIZE
    return frequent[:count]


def find_classes(words: Array, entries: Array) -> tuple[Array, Array, Array]:
    """Return the `labels`, `members` and `offsets` of the large groups of `entries` with equal `words`."""
    labels, members = np.full(len(words), -1, np.int32), _find_frequent_entries(words.view(np.uint64), entries)
    _, groups, sizes = np.unique(words[members].view("V16").ravel(), return_inverse=True, return_counts=True)
    is_class = sizes >= _MIN_CLASS_SIZE
    members, groups = members[is_class[groups]], groups[is_class[groups]]
    labels[members] = (np.cumsum(is_class) - 1)[groups]
    return labels, members[np.argsort(groups, kind="stable")], np.append(0, np.cumsum(sizes[is_class]))


@compile_inlined
def get_root(state: AuctionState, entry: int) -> int:
    """Return the first member of the class of `entry`, or `entry` if it has none."""
    label = state.labels[entry] if len(state.members) else -1
    return entry if label < 0 else state.members[state.offsets[label]]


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


@compile_kernel
def _find_active_entries(duals: Array, partners: Array, entries: Array) -> Array:
    active, count = np.empty(len(entries) + 1, np.int32), 0
    for entry in entries:
        active[np.uint64(count)] = entry
        count += (partners[np.uint32(entry)] < 0) & (duals[np.uint32(entry)] > 0)
    return active[:count]


@compile_borrowing
def _sum_active_duals(duals: Array, partners: Array) -> int:
    total = 0
    for entry in range(len(duals)):
        total += duals[entry] * ((partners[entry] < 0) & (duals[entry] < EXCLUDED_PRICE))
    return total


class Side:
    """The index and the auction state of the rows or the columns."""

    def __init__(self, vectors: Array) -> None:
        self.index, self.entries, self.order = build_index(vectors)  # Entry `entries[i]` is the vector `order[i]`.
        labels, members, offsets = find_classes(self.index.words, self.entries)
        self.single_entries = self.entries[labels[self.entries] < 0]
        self._copies = np.delete(members, offsets[:-1])
        size = len(self.index.words)
        self.duals = np.full(size, EXCLUDED_PRICE, np.int16)
        self.duals[self.entries] = 0
        partners = np.full(size, -1, np.int32)
        self.state = AuctionState(self.duals, partners, create_candidates(size), labels, members, offsets)
        self.hints = partners.copy()  # For the first scan of an unmatched entry.
        self.has_candidates = False

    def get_prices(self) -> Array:
        """Return the duals, with every member of a class but its root excluded."""
        if len(self._copies) == 0:
            return self.duals
        prices = self.duals.copy()
        prices[self._copies] = EXCLUDED_PRICE
        return prices

    def get_vectors(self, positions: slice) -> Array:
        return self.index.vectors.take(self.entries[positions], axis=0)

    def get_partners(self) -> Array:
        return self.state.partners[self.entries]

    def find_active_entries(self) -> Array:
        """Return the unmatched entries with a positive dual, which have to bid."""
        return _find_active_entries(self.duals, self.state.partners, self.entries)

    def find_roots(self, entries: Array, min_size: int) -> Array:
        """Return the first member of each class of `entries` that has at least `min_size` members."""
        labels, offsets = self.state.labels[entries], self.state.offsets
        labels = np.unique(labels[labels >= 0])
        return self.state.members[offsets[labels[offsets[labels + 1] - offsets[labels] >= min_size]]]

    def sum_active_duals(self) -> int:
        return _sum_active_duals(self.duals, self.state.partners)
