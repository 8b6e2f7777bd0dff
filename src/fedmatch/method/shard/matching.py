"""What the lead computes from two summaries, in an early round or the final one."""

from collections.abc import Sequence
from typing import NamedTuple

from fedmatch.arrays import Array, Arrays
from fedmatch.method.wire import decode_values

Metrics = dict[str, Array | Sequence[float]]


class Matching(NamedTuple):
    assignments: list[Arrays]
    """The part that each side receives."""
    pair_count: int
    pivot_count: int
    metrics: Metrics
    doubtful_shares: tuple[float, float] = (0.0, 0.0)
    """Each side's share of cells that are matched with doubtful support."""
    swapped_lineages: tuple[str, ...] = ()


class Doubt(NamedTuple):
    """Why a run is inconclusive, and what the user can do."""

    cause: str
    remedy: str


def decode_both(summaries: list[Arrays], name: str, scale: float) -> list[Array]:
    return [decode_values(summary[name], scale) for summary in summaries]
