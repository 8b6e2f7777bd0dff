"""The order and the settings of the auction's passes. Only `finish_exactly` guarantees a gap.

journal/assignment-speed.md has the measurements behind the values. A score of 4,194 is a correlation of 0.001.
"""

from fedmatch.assignment.auction import Auction, PassSettings
from fedmatch.assignment.pruning import EXACT_RADIUS_SCALE, ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, create_request
from fedmatch.assignment.tiles import BLOCK_SIZE, SLAB_AXES, compute_dense_maxima

_SETTINGS = PassSettings(
    epsilon=2500, radius_scale=EXACT_RADIUS_SCALE, depth=48_000, staleness=30_000, round_count=200, wave_count=1
)
_RADIUS_SCALES = (6, 6, 3)  # For 1, 2 and more slabs: the Cauchy-Schwarz bound loosens with the dimension.
_SMALL_SIDE_VALUES = 480_000  # The radius scale grows by this over a side's coordinate count, as its blocks widen.
_FIRST_ROUND_COUNTS = (6, 12, 24, 48, 96)  # Short first passes keep one side's bids from shifting all prices.
_FIRST_RESCAN_INDEX = 2
_PHASE_LENGTH, _MAX_PHASE_COUNT = 12, 20
_EPSILON_FACTOR, _MAX_SCALE = 4, 64
_COARSEST_SIZE = 1000
_SMALL_SIZE = 20_000  # Up to this size the coarse level takes every 4th vector, beyond it every 8th.
_PRICE_DISCOUNT = 12_000  # First prices that are too high take longer to correct than those that are too low.
_LOW_WEIGHT, _LOW_WEIGHT_DEPTH = 200_000, 130_000

# A phase ends at one of these values of `Auction.compute_excess`. If it ends above `_MAX_EXCESS`, it has stalled.
_EXCESS, _LOW_WEIGHT_EXCESS, _COARSE_EXCESS, _MAX_EXCESS = 6000, 1500, 800, 8000


def choose_settings(auction: Auction, repair_count: int = 0) -> PassSettings:
    """Return settings that miss fewer candidates for each repair."""
    vectors = auction.columns.vectors
    radius_scale = _RADIUS_SCALES[: vectors.shape[1] // SLAB_AXES][-1] + _SMALL_SIDE_VALUES // vectors.size
    radius_scale += 3 * repair_count
    return _SETTINGS._replace(
        radius_scale=min(radius_scale, EXACT_RADIUS_SCALE - 1), staleness=_SETTINGS.staleness // 6**repair_count
    )


def _run_phase(auction: Auction, settings: PassSettings, excess: int, first_index: int) -> None:
    for index in range(first_index, first_index + _PHASE_LENGTH):
        round_count = _FIRST_ROUND_COUNTS[index] if index < len(_FIRST_ROUND_COUNTS) else settings.round_count
        wave_count = settings.wave_count * (index >= _FIRST_RESCAN_INDEX)
        auction.run_passes(settings._replace(round_count=round_count, wave_count=wave_count))
        if auction.compute_excess() <= excess:
            return


def _run_phases(auction: Auction, settings: PassSettings, excess: int, scale: int = 1, first_index: int = 0) -> None:
    """Lower the `scale` of epsilon to 1 in phases. A phase that stalls raises it, and doubles the waves of a pass."""
    for _ in range(_MAX_PHASE_COUNT):
        scaled = {name: scale * getattr(settings, name) for name in ("epsilon", "depth", "staleness")}
        _run_phase(auction, settings._replace(**scaled), scale * excess, first_index)
        if auction.compute_excess() > scale * _MAX_EXCESS:
            settings = settings._replace(wave_count=2 * settings.wave_count)
            scale, first_index = min(scale * _EPSILON_FACTOR, _MAX_SCALE), _PHASE_LENGTH
        elif scale > 1:
            auction.discard_candidates()
            scale, first_index = scale // _EPSILON_FACTOR, 0
        else:
            return


def _has_low_weights(auction: Auction) -> bool:
    """Return whether a sample's best weights are so low that prices of 0 are nearly optimal."""
    left, right = (side.layout["vectors"] for side in (auction.rows, auction.columns))
    weights = compute_dense_maxima(left[:: -(-len(left) // BLOCK_SIZE)], right[::4]) - auction.threshold
    return bool(weights.clip(0).sum() <= _LOW_WEIGHT * len(weights))


def _estimate_prices(auction: Auction, stride: int, radius_scale: int) -> None:
    """Solve a subsample, which block order stratifies. A column's first price is its best offer from those rows."""
    left, right = (side.layout["vectors"][stride // 2 :: stride] for side in (auction.rows, auction.columns))
    coarse, columns = Auction(left, right, auction.threshold), auction.columns
    solve_approximately(coarse, _COARSE_EXCESS)
    columns.duals[columns.entries] = Scanner(columns.index, coarse.rows.index).find_maxima(
        coarse.rows.duals,
        ScanSettings(auction.threshold + _PRICE_DISCOUNT, radius_scale),
        create_request(columns.entries, columns.get_partners()),
    )


def solve_approximately(auction: Auction, excess: int = _EXCESS) -> None:
    """Find a matching and prices that are probably near the optimum."""
    settings, size = choose_settings(auction), len(auction.columns.entries)
    if size <= _SMALL_SIZE and _has_low_weights(auction):
        settings = settings._replace(depth=_LOW_WEIGHT_DEPTH, has_low_weights=True)
        _run_phases(auction, settings, min(excess, _LOW_WEIGHT_EXCESS), first_index=_PHASE_LENGTH)
    elif size > _COARSEST_SIZE and len(auction.rows.entries) > CANDIDATE_COUNT:
        _estimate_prices(auction, 4 if size <= _SMALL_SIZE else 8, settings.radius_scale)
        _run_phases(auction, settings, excess)
    else:
        _run_phases(auction, settings, excess, _MAX_SCALE)


def repair_auction(auction: Auction, repair_count: int) -> None:
    auction.discard_candidates()
    _run_phases(auction, choose_settings(auction, repair_count), _EXCESS // repair_count**2)


def finish_exactly(auction: Auction) -> None:
    """Leave no entry active, and every row's feasible dual at most epsilon above its dual.

    Each side is rescanned before it bids to completion. Prices only rise meanwhile, so every bound is valid.
    """
    settings = _SETTINGS._replace(staleness=0, wave_count=1 << 62)
    auction.discard_candidates()
    auction.run_passes(settings)
