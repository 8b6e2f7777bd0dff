"""Compares each partner's labels with the consensus of the others. It only warns, and changes no label."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.atlas.consensus import VoteCounter

MAX_SAMPLE_SIZE = 50_000
_MIN_CELL_COUNT = 20
"""In each direction of a swap. One direction alone only shows that the others lack a label."""


class PartnerLabels(NamedTuple):
    """The arguments of `VoteCounter.add_partner`."""

    names: Sequence[str]
    codes: Array
    weights: Array


class Agreement(NamedTuple):
    share: float | None
    """Of the cells with a label from both. None if there is no such cell."""
    swapped_labels: list[tuple[str, str]]
    """Each pair of labels whose exchange would raise `share`."""


def _compare_partner(partner: PartnerLabels, others: Sequence[PartnerLabels]) -> Agreement:
    counter = VoteCounter(len(partner.codes))
    for other in others:
        counter.add_partner(*other)
    consensus = counter.compute_consensus()
    names = sorted({*consensus.names, *partner.names} - {""})
    own, expected = (
        np.array([names.index(name) if name else -1 for name in (*item.names, "")])[item.codes]
        for item in (partner, consensus)
    )
    is_labelled = (own >= 0) & (expected >= 0)
    counts = np.bincount((own * len(names) + expected)[is_labelled], minlength=len(names) ** 2)
    counts = counts.reshape(len(names), len(names))
    is_swapped = (counts + counts.T > counts.diagonal()[:, None] + counts.diagonal()) & (
        np.minimum(counts, counts.T) >= _MIN_CELL_COUNT
    )
    swaps = [(names[first], names[second]) for first, second in np.argwhere(np.triu(is_swapped))]
    return Agreement(int(counts.trace()) / int(counts.sum()) if is_labelled.any() else None, swaps)


def compare_partners(partners: Sequence[PartnerLabels]) -> list[Agreement]:
    """Return each partner's agreement. All must have the labels of the same cells."""
    return [_compare_partner(item, [*partners[:index], *partners[index + 1 :]]) for index, item in enumerate(partners)]
