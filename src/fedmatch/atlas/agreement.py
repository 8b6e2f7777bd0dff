"""Compares each partner's labels with the consensus of the others. It only warns, and changes no label."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.atlas.consensus import convert_to_votes

MAX_SAMPLE_SIZE = 50_000
_MIN_CELL_COUNT = 20
"""A partner's label with fewer cells is in no swap."""
_MIN_SWAP_GAIN = 0.5
"""An exact swap gains 2. See journal/atlas-consensus.md."""


class PartnerLabels(NamedTuple):
    """The arguments of `VoteCounter.add_partner`."""

    names: Sequence[str]
    codes: Array
    weights: Array


class Agreement(NamedTuple):
    share: float | None
    """The agreeing share of the cells with a label from both. None if there is no such cell."""
    swapped_labels: list[tuple[str, str]]


def find_swapped_labels(table: Array, names: Sequence[str], is_tested: Array) -> list[tuple[str, str]]:
    """Return each pair of labels whose exchange would clearly raise the agreement of one source with the others.

    `table[a, b]` is the others' vote for label `b` on what the source labels `a`. It is normalised by its row and its
    column, so that rare labels count like frequent ones. A label that the others never give is another name, no swap.
    Each of the two labels must gain, because a source that merges them has swapped nothing.
    """
    totals = table.sum(axis=1).astype(float)[:, None] * table.sum(axis=0)
    overlaps = np.divide(table, np.sqrt(totals), out=np.zeros(table.shape), where=totals > 0)
    gains = overlaps - overlaps.diagonal()[:, None]
    is_gaining = (gains > 0) & (is_tested & (totals.diagonal() > 0))[:, None]
    is_swapped = np.triu((gains + gains.T > _MIN_SWAP_GAIN) & is_gaining & is_gaining.T)
    return [(names[first], names[second]) for first, second in np.argwhere(is_swapped)]


def _list_votes(partner: PartnerLabels, names: Sequence[str]) -> tuple[Array, Array, Array]:
    """Return the cells that `partner` labels, the index of each one's label in `names`, and its vote."""
    codes = np.array([names.index(name) if name else -1 for name in (*partner.names, "")])[partner.codes]
    cells = np.flatnonzero(codes >= 0)
    return cells, codes[cells], convert_to_votes(partner.weights[cells])


def _compare_partner(partner: PartnerLabels, totals: Array, names: Sequence[str]) -> Agreement:
    cells, codes, votes = _list_votes(partner, names)
    others = totals[cells]
    others[np.arange(len(cells)), codes] -= votes
    if not (is_shared := others.any(axis=1)).any():
        return Agreement(None, [])
    codes, others = codes[is_shared], others[is_shared]
    table = np.stack([others[codes == code].sum(axis=0, dtype=np.int64) for code in range(len(names))])
    is_tested = np.bincount(codes, minlength=len(names)) >= _MIN_CELL_COUNT
    share = np.count_nonzero(others.argmax(axis=1) == codes) / len(codes)
    return Agreement(float(share), find_swapped_labels(table, names, is_tested))


def compare_partners(partners: Sequence[PartnerLabels]) -> list[Agreement]:
    """Return each partner's agreement. All must have the labels of the same cells."""
    names = sorted({name for partner in partners for name in partner.names} - {""})
    totals = np.zeros((len(partners[0].codes) if partners else 0, len(names)), np.uint32)
    for partner in partners:
        cells, codes, votes = _list_votes(partner, names)
        totals[cells, codes] += votes
    return [_compare_partner(partner, totals, names) for partner in partners]
