"""The order and the settings of the auction's passes. Only `finish_exactly` guarantees a gap.

journal/assignment-int8.md has the measurements behind the values. A score of 12 is a correlation of 0.001.
"""

import numpy as np

from fedmatch.assignment.auction import Auction, PassSettings
from fedmatch.assignment.dense import solve_densely
from fedmatch.assignment.pruning import EXACT_SCALE
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, ScanSettings

_SETTINGS = PassSettings(epsilon=5, scale=3, depth=170, staleness=200, round_count=600, wave_count=1)
_SMALL_SIDE_SIZE = 40_000  # The scale grows by this over a side's size, as its blocks widen.
_MIN_CALIBRATED_SIZE = 10_000
_FIRST_ROUND_COUNTS = (12, 36, 100)  # Short first passes keep one side's bids from shifting all prices.
_FIRST_RESCAN_INDEX = 2
_PHASE_LENGTH, _MAX_PHASE_COUNT = 12, 20
_EPSILON_FACTOR, _MAX_FACTOR = 4, 64
_COARSEST_SIZE = 1000
_MAX_STRIDE = 8
_DENSE_EPSILONS = (448, 112, 28, 7)
_PRICE_DISCOUNT = 35  # First prices that are too high take longer to correct than those that are too low.

# A phase ends at one of these values of `Auction.compute_excess`. If it ends above `_MAX_EXCESS`, it has stalled.
_EXCESS, _COARSE_EXCESS, _MAX_EXCESS = 12.0, 2.3, 23.0
# Both limits for each repair. The first only finds missed candidates; the others also escalate for a few bidders.
REPAIR_EXCESSES = ((10.0, _MAX_EXCESS), (4.0, 4.0), (2.0, 4.0))


def choose_settings(auction: Auction, repair_count: int = 0) -> PassSettings:
    """Return settings that miss fewer candidates for each repair."""
    scale = max(_SETTINGS.scale + _SMALL_SIDE_SIZE // len(auction.columns.entries), auction.min_scale)
    scale += 3 * repair_count
    return _SETTINGS._replace(
        scale=min(scale, EXACT_SCALE - 1), staleness=_SETTINGS.staleness // 6 ** max(repair_count - 1, 0)
    )


def _run_phase(auction: Auction, settings: PassSettings, excess: float, first_index: int) -> None:
    for index in range(first_index, first_index + _PHASE_LENGTH):
        round_count = _FIRST_ROUND_COUNTS[index] if index < len(_FIRST_ROUND_COUNTS) else settings.round_count
        wave_count = settings.wave_count * (index >= _FIRST_RESCAN_INDEX)
        auction.run_passes(settings._replace(round_count=round_count, wave_count=wave_count))
        if auction.compute_excess() <= excess:
            return


def _run_phases(auction: Auction, settings: PassSettings, excess: float, max_excess: float, factor: int = 1) -> None:
    """Lower the `factor` of epsilon to 1 in phases. A phase that stalls raises it, and doubles the waves of a pass."""
    first_index = 0
    for _ in range(_MAX_PHASE_COUNT):
        scaled = {name: factor * getattr(settings, name) for name in ("epsilon", "depth", "staleness")}
        _run_phase(auction, settings._replace(**scaled), excess, first_index)
        if auction.compute_excess() > max_excess:
            settings = settings._replace(wave_count=2 * settings.wave_count)
            factor, first_index = min(factor * _EPSILON_FACTOR, _MAX_FACTOR), _PHASE_LENGTH
        elif factor > 1:
            auction.discard_candidates()
            factor, first_index = factor // _EPSILON_FACTOR, 0
        else:
            return


def _estimate_prices(auction: Auction, stride: int, scale: int) -> None:
    """Solve a subsample, which block order stratifies. A column's first price is its best offer from those rows."""
    rows, columns, sample = auction.rows, auction.columns, slice(stride // 2, None, stride)
    coarse = Auction(rows.get_vectors(sample), columns.get_vectors(sample), auction.threshold)
    _solve_level(coarse, _COARSE_EXCESS)
    column_entries = np.full(len(coarse.columns.duals), -1, np.int32)  # The last entry is padding.
    column_entries[coarse.columns.entries] = columns.entries[sample][coarse.columns.order]
    rows.hints[rows.entries[sample][coarse.rows.order]] = column_entries[coarse.rows.get_partners()]
    columns.duals[columns.entries] = Scanner(columns.index, coarse.rows.index).find_maxima(
        coarse.rows.duals,
        ScanSettings(auction.threshold + _PRICE_DISCOUNT, scale),
        columns.entries,
        columns.get_partners(),
    )


def _solve_level(auction: Auction, excess: float) -> None:
    settings, size = choose_settings(auction), len(auction.columns.entries)
    if size <= _COARSEST_SIZE:
        sides = auction.rows, auction.columns
        left, right = (side.get_vectors(slice(None)) for side in sides)
        solution = solve_densely(left, right, auction.threshold, _DENSE_EPSILONS)
        for side, other, (duals, partners) in zip(sides, sides[::-1], solution, strict=True):
            side.duals[side.entries] = duals
            side.state.partners[side.entries] = np.where(partners < 0, -1, other.entries[partners])
    elif len(auction.rows.entries) > CANDIDATE_COUNT:
        _estimate_prices(auction, min(-(-size // _COARSEST_SIZE), _MAX_STRIDE), settings.scale)
        if size > _MIN_CALIBRATED_SIZE:
            auction.calibrate_scale(settings.scale, settings.depth)
        _run_phases(auction, choose_settings(auction), excess, _MAX_EXCESS)
    else:
        _run_phases(auction, settings, excess, _MAX_EXCESS, _MAX_FACTOR)


def solve_approximately(auction: Auction) -> None:
    """Find a matching and prices that are probably near the optimum."""
    _solve_level(auction, _EXCESS)


def repair_auction(auction: Auction, repair_count: int) -> None:
    auction.discard_candidates()
    _run_phases(auction, choose_settings(auction, repair_count), *REPAIR_EXCESSES[repair_count - 1])


def finish_exactly(auction: Auction) -> None:
    """Leave no entry active, and every row's feasible dual at most epsilon above its dual.

    Each side is rescanned before it bids to completion. Prices only rise meanwhile, so every bound is valid.
    """
    settings = _SETTINGS._replace(scale=EXACT_SCALE, staleness=0, wave_count=1 << 62)
    auction.discard_candidates()
    auction.run_passes(settings)
