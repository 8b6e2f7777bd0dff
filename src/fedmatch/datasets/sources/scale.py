"""Inference of the transformation that the values of a file have already undergone."""

import statistics
from collections.abc import Iterable, Mapping
from itertools import combinations
from typing import Any, NamedTuple

import numpy as np
from scipy.sparse import csr_array, vstack

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.sources.genes import find_unknown_genes
from fedmatch.datasets.sources.matrices import densify
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

__all__ = ["AmbiguousScaleError", "check_cell_scales", "infer_value_scale", "may_be_logarithms"]

_SAMPLE_BLOCK_COUNT = 16
_MAX_SAMPLE_ENTRIES = 2**22
_MAX_LOG_VALUE = 20
"""log2 of a million: above the logarithm of any count per million or 16-bit intensity."""
_MAX_LINEAR_MEDIAN_FRACTION = 0.03
"""Of the instrument's range. A biexponential axis has its zero at about 0.1."""
_MAX_SCALED_PERCENTILE = 100
_MIN_SCALED_NEGATIVE_SHARE = 0.25
_TAIL_QUANTILES = (0.02, 0.97, 0.995)
_AMBIGUOUS_TAILS = (0.23, 0.3)
"""Of public and simulated panels, linear ones measured at least 0.32, and most of their logarithms at most 0.21."""
_CLIPPING_QUANTILE = 0.994
_AMBIGUOUS_CLIPPED_TAILS = (0.15, 0.48)
"""Clipped at the 98th percentile, those panels measured 0.26 to 0.74, and their logarithms 0.06 to 0.45."""
_MAX_EXCESS_DENSITY = 0.53
"""Public linear panels with a long clipped tail measured up to 0.45."""
_MAX_LOG_GAP = 0.9
"""With 2% to 10% of positive cells, simulated logarithms measured up to 0.81, and most linear values over 0.9."""
_MIN_RELATIVE_BACKGROUND = 0.25
_MIN_TAIL_GROWTH = 1.25
"""Seven of eight public linear panels measured more, and logarithms with a long tail and no offset up to 1.09."""
_MIN_PROCESSED_TAIL_GROWTH = 0.8
"""For centred or clipped values, which are small on any scale. Linear z-scores measured at least 0.87."""
_MIN_CLIPPED_LEVEL_COUNT = 10
_MAX_FILE_SAMPLE_ENTRIES = 2**19
_MIN_SCALE_RATIO = 3
_ADVICE = "state the scale with --value-scale, or with --{side}-scale in `match`"
_MIN_TAIL_CELL_COUNT = 100
_MAX_CHANNEL_VALUE = 4096
_MIN_MEDIAN_CHANNEL_VALUE = 20
_MIN_RELATIVE_MEDIAN = 0.3
_MIN_CELLS_PER_ANNOTATION_VALUE = 20
_MIN_GROUP_SIZE = 20
"""The fewest cells whose values are evidence of a scale."""
_MIN_EXCEEDING_CELL_COUNT = 3
_MAX_MULTIPLE_ERROR = 0.05
_MAX_COUNT_RATIO_ERROR = 0.01
_LOG_BASES = (2, np.e, 10)
_AMBIGUOUS_MULTIPLE_SHARES = (0.5, 0.9)
_MIN_SINGLE_COUNT_SHARE = 0.25
"""The share of ones among nonzero counts."""


class AmbiguousScaleError(InputError):
    """The values do not show their scale."""


def _sample_blocks(source: CellSource, rows: range, entry_count: int) -> list[Any]:
    """Return evenly spaced blocks of `rows`, which are often sorted by sample or cell type."""
    block_size = max(1, entry_count // (_SAMPLE_BLOCK_COUNT * len(source.feature_names)))
    starts = rows[:: max(block_size, len(rows) // _SAMPLE_BLOCK_COUNT)]
    return [source.read_rows(start, min(start + block_size, rows.stop)) for start in starts]


def _get_nonzero_values(blocks: list[Any]) -> Array:
    values = np.concatenate([block.ravel() if isinstance(block, np.ndarray) else block.data for block in blocks])
    return values[np.isfinite(values) & (values != 0)]


def _is_centered(values: Array) -> bool:
    # Randomised cytometry zeros lie between -1 and 0, before and after arcsinh.
    is_shifted = values.min() < -1 or abs(values.mean(dtype=np.float64)) < 0.05 * values.std(dtype=np.float64)
    return bool(is_shifted and np.mean(values < 0) > _MIN_SCALED_NEGATIVE_SHARE)


def _measure_tail(matrix: Array) -> float | None:
    """Return how far the brightest cells of a common marker exceed its other positive cells, relative to its range.

    A logarithm shortens that tail, and no change of unit or offset does. Rare markers have long tails on any scale, so
    the lower quartile of the markers decides.
    """
    low, high, top = np.quantile(matrix, _TAIL_QUANTILES, axis=0)
    if len(matrix) < _MIN_TAIL_CELL_COUNT or not (high > low).any():
        return None
    return float(np.quantile((top - high)[high > low] / (high - low)[high > low], 0.25))


def _measure_clipped_tail(matrix: Array) -> tuple[float, float] | None:
    """If markers are clipped, return the share of their range that the last decile below the limit spans.

    The second result is its excess density: the ratio of the cell counts in its last and middle third, minus the ratio
    of the previous decile's span to its own. A continuous tail is flat only if those spans are similar.
    """
    measures = []
    for column in matrix.T[np.quantile(matrix, _CLIPPING_QUANTILE, axis=0) == matrix.max(axis=0)]:
        values = column[(column > column.min()) & (column < column.max())]
        if len(np.unique(values)) >= _MIN_CLIPPED_LEVEL_COUNT:
            low, previous, high, top = np.quantile(values, (0.02, 0.8, 0.9, 1))
            _, middle_count, last_count = np.histogram(values, np.linspace(high, top, 4))[0]
            ratios = ((top - high) / (top - low), (high - previous) / (top - high)) if top > high else (0, 1)
            measures.append((*ratios, middle_count, last_count))
    if len(measures) <= matrix.shape[1] / 4:
        return None
    shares, span_ratios, middle_counts, last_counts = np.transpose(measures)
    return float(np.median(shares)), float(last_counts.sum() / max(middle_counts.sum(), 1) - np.median(span_ratios))


def _has_growing_tail(matrix: Array) -> bool:
    """Whether the tail is heavier in the top 0.5% of the cells than in the next 2.5%, as linear values have it.

    The spacings of the largest values, multiplied by their ranks, have a constant mean in an exponential tail.
    """
    tie_count = int(np.median(np.count_nonzero(matrix == matrix.max(axis=0), axis=0)))
    clipped_count = tie_count if tie_count > 1 else 0
    top_count = max(3, round(len(matrix) * (1 - _TAIL_QUANTILES[-1])))
    spacings = np.diff(np.sort(-matrix, axis=0), axis=0) * np.arange(1, len(matrix))[:, None]
    spacings = spacings[clipped_count : clipped_count + 6 * top_count]
    if not spacings[top_count:].any():
        return False
    spacings = spacings[:, spacings.any(axis=0)]
    outer, inner = (np.median(part.mean(axis=0)) for part in np.split(spacings / spacings.sum(axis=0), [top_count]))
    is_processed = clipped_count > 0 or _is_centered(matrix)
    return bool(outer > (_MIN_PROCESSED_TAIL_GROWTH if is_processed else _MIN_TAIL_GROWTH) * inner)


def _confirm_long_tail(matrix: Array, is_clipped: bool) -> bool:
    """Whether a long tail shows that `matrix` is linear.

    Logarithms have one too over a high background, and in rare markers, where it is the gap below the positive cells.
    """
    if matrix.max() > _MAX_LOG_VALUE:
        return True
    matrix = matrix[:, np.ptp(matrix, axis=0) > 0]
    low, _, top = np.quantile(matrix, _TAIL_QUANTILES, axis=0)
    return bool(np.mean(low > _MIN_RELATIVE_BACKGROUND * top) <= 0.5) and (is_clipped or _has_growing_tail(matrix))


class _Tail(NamedTuple):
    is_long: bool
    is_decisive: bool


def _classify_tail(matrix: Array) -> _Tail | None:
    if (tail := _measure_tail(matrix)) is None:
        return None
    lower, upper = _AMBIGUOUS_TAILS
    if clipped_tail := _measure_clipped_tail(matrix):
        share, excess_density = clipped_tail
        # A tail thins out. Otherwise the decile spans the gap to a rare population, which is wide on either scale.
        has_gap = _AMBIGUOUS_CLIPPED_TAILS[1] <= share < _MAX_LOG_GAP and excess_density > _MAX_EXCESS_DENSITY
        if has_gap and matrix.max() <= _MAX_LOG_VALUE:
            return _Tail(is_long=True, is_decisive=False)
        if tail < upper:
            tail, (lower, upper) = share, _AMBIGUOUS_CLIPPED_TAILS
    elif _is_centered(matrix):
        # The tails of one standardised cohort's donors lie on both sides of any limit.
        lower = upper = lower if matrix.max() > _MAX_LOG_VALUE else (lower + upper) / 2
    is_decisive = tail <= lower or (tail >= upper and _confirm_long_tail(matrix, clipped_tail is not None))
    return _Tail(tail > (lower + upper) / 2, is_decisive)


def _are_channel_values(markers: Iterable[Array]) -> bool:
    """Whether integers with a short tail are the bins of a logarithmic axis, with medians far from zero."""
    medians, tops = np.transpose([np.quantile(values, (0.5, _TAIL_QUANTILES[-1])) for values in markers if len(values)])
    is_central = medians >= np.maximum(_MIN_MEDIAN_CHANNEL_VALUE, _MIN_RELATIVE_MEDIAN * tops)
    return bool(np.mean(is_central) > 0.5)


def _may_be_channel_values(matrix: Array) -> bool:
    """Whether `matrix` has the range, the medians and the short tail of a logarithmic axis, at any precision."""
    if matrix.min() < 0 or matrix.max() > _MAX_CHANNEL_VALUE:
        return False
    return _classify_tail(matrix) == _Tail(is_long=False, is_decisive=True) and _are_channel_values(matrix.T)


def _have_equal_totals(blocks: list[Any]) -> bool:
    totals = np.concatenate([np.ravel(block.sum(axis=1)) for block in blocks])
    totals = totals[totals > 0]
    return len(totals) >= _MIN_TAIL_CELL_COUNT // 2 and bool(np.allclose(totals, totals[0], rtol=1e-3))


def _find_lowest_levels(blocks: list[Any]) -> Array:
    """Return the two smallest distinct positive values, as [2, cell], of the cells that have two."""
    rows = (row for block in blocks for row in densify(block))
    levels = [values for row in rows if len(values := np.unique(row[row > 0])[:2]) == 2]
    return np.array(levels, np.float64).reshape(-1, 2).T


def _are_count_logarithms(blocks: list[Any]) -> bool:
    """Whether the two smallest values of most cells are log(1 + x) and log(1 + 2 x), as for counts of 1 and 2."""
    first, second = _find_lowest_levels(blocks)
    if len(first) < _MIN_GROUP_SIZE:
        return False
    factors = np.log(_LOG_BASES)[:, None]
    errors = np.abs(np.expm1(factors * second) / np.expm1(factors * first) - 2)
    # Small linear values nearly fit too, but have the ratio 2 themselves.
    is_logarithm = (errors < _MAX_COUNT_RATIO_ERROR) & (second / first < 2 - _MAX_MULTIPLE_ERROR)
    return bool(is_logarithm.mean(axis=1).max() > 0.5)


def _measure_multiple_share(blocks: list[Any]) -> float:
    """Return the share of cells whose second smallest value is a multiple of the smallest, as in rescaled counts.

    Small logarithms are nearly multiples too, but their exponentials are closer.
    """
    first, second = _find_lowest_levels(blocks)
    if len(first) < _MIN_GROUP_SIZE:
        return 0
    multiples = np.maximum(np.rint(second / first), 2)
    tolerances = np.minimum(np.abs(np.expm1(second) / np.expm1(first) - multiples), _MAX_MULTIPLE_ERROR)
    share = float(np.mean((np.abs(second / first - multiples) < tolerances) & (first % 1 != 0)))
    if np.median(first) > first.min():
        return share
    # A unit that most cells have in common may be a rounding step, so it is never decisive.
    is_frequent = np.mean(_get_nonzero_values(blocks) == first.min()) >= _MIN_SINGLE_COUNT_SHARE
    return min(share, _AMBIGUOUS_MULTIPLE_SHARES[1]) if is_frequent else 0


class _Estimate(NamedTuple):
    scale: ValueScale
    is_decisive: bool = True


def _estimate_scale(blocks: list[Any], side: Side, declared_scale: ValueScale | None) -> _Estimate:
    if len(values := _get_nonzero_values(blocks)) == 0:
        return _Estimate("counts")
    matrix = np.nan_to_num(np.vstack(list(map(densify, blocks)))) if side == "protein" else None
    tail = None if matrix is None else _classify_tail(matrix)
    minimum, maximum = values.min(), values.max()
    if minimum > 0 and np.array_equal(values, np.rint(values)):
        if matrix is None or not tail or tail.is_long or declared_scale or maximum > _MAX_CHANNEL_VALUE:
            return _Estimate("counts")
        if _are_channel_values(matrix.T):
            return _Estimate("log", tail.is_decisive)
        # Binned arcsinh values start at zero, as do the counts of markers without any background.
        return _Estimate("counts", not _are_channel_values(column[column > 0] for column in matrix.T))
    # Compensation and background subtraction leave negative values in linear data too.
    if np.percentile(values, 99) > _MAX_SCALED_PERCENTILE:
        return _Estimate("intensities", matrix is None or bool(declared_scale) or not _may_be_channel_values(matrix))
    if tail and tail.is_long:
        return _Estimate("intensities", tail.is_decisive)
    if side == "rna" and not declared_scale and minimum > 0 and maximum <= _MAX_LOG_VALUE:
        share = _measure_multiple_share(blocks)
        # Normalisation gives equal totals to linear values, but is sometimes repeated after the logarithm.
        if share > _AMBIGUOUS_MULTIPLE_SHARES[0] or _have_equal_totals(blocks):
            return _Estimate("intensities", share > _AMBIGUOUS_MULTIPLE_SHARES[1])
    if _is_centered(values) or (minimum > 0 and maximum == 1):
        return _Estimate("scaled", not tail or tail.is_decisive)
    if tail:
        return _Estimate("log", tail.is_decisive)
    return _Estimate(declared_scale or ("log" if maximum <= _MAX_LOG_VALUE else "intensities"))


def may_be_logarithms(events: Array, stated_scale: ValueScale | None) -> bool:
    """Whether the fluorescence values `events` are neither stated nor inferred to be linear."""
    scale, is_decisive = _Estimate(stated_scale) if stated_scale else _estimate_scale([events], "protein", None)
    return scale in ("log", "scaled") or not is_decisive


def _sample_rows(cells: csr_array, rows: Array) -> list[Any]:
    return [cells[rows[:: 1 + len(rows) * cells.shape[1] // _MAX_SAMPLE_ENTRIES]]]


def _create_mixed_scale_error(is_logarithm: Array, other_scale: str, side: Side) -> AmbiguousScaleError:
    return AmbiguousScaleError(
        f"the cells seem to have different value scales: {np.mean(is_logarithm):.1%} have logarithms, and the "
        f"others {other_scale}. Save all samples on one scale; if they have one, {_ADVICE.format(side=side)}"
    )


def check_cell_scales(cells: csr_array, side: Side) -> None:
    """Raise AmbiguousScaleError if some of `cells` are linear and others logarithms, as concatenated samples can be."""
    rows = np.flatnonzero(np.diff(cells.indptr))
    maxima = np.maximum.reduceat(cells.data, cells.indptr[rows])
    is_fractional = np.logical_or.reduceat(cells.data != np.rint(cells.data), cells.indptr[rows])
    if np.count_nonzero(is_fractional) < _MIN_GROUP_SIZE:
        return
    # A cell's logarithms can all be integers, after rounding or to base 2, but then hardly exceed those of others.
    has_counts = np.count_nonzero(maxima > maxima[is_fractional].max() + 1) >= _MIN_EXCEEDING_CELL_COUNT
    if has_counts and _estimate_scale(_sample_rows(cells, rows[is_fractional]), side, None).scale in ("log", "scaled"):
        raise _create_mixed_scale_error(is_fractional, "counts", side)
    is_small = maxima <= _MAX_LOG_VALUE
    has_linear_genes = side == "rna" and np.count_nonzero(maxima > _MAX_LOG_VALUE) >= _MIN_EXCEEDING_CELL_COUNT
    if has_linear_genes and _are_count_logarithms(_sample_rows(cells, rows[is_small])):
        raise _create_mixed_scale_error(is_small, "linear values", side)


def _check_file_scales(source: CellSource, files: Mapping[str, range]) -> None:
    """Raise AmbiguousScaleError if `files` have different scales. Counts and intensities are normalised alike."""
    # For each scale, the 99th percentile, the share of negative values and the path of each file.
    groups: dict[str, list[tuple[float, float, str]]] = {}
    for path, rows in files.items():
        blocks = _sample_blocks(source, rows, _MAX_FILE_SAMPLE_ENTRIES)
        if len(values := _get_nonzero_values(blocks)):
            scale = _estimate_scale(blocks, source.side, None).scale
            summary = float(np.percentile(np.abs(values), 99)), float(np.mean(values < 0)), path
            groups.setdefault(scale if scale in ("log", "scaled") else "linear", []).append(summary)
    typical_files = sorted((*statistics.median_low(group), scale) for scale, group in groups.items())
    for (low, low_share, low_path, low_scale), (high, high_share, high_path, high_scale) in combinations(
        typical_files, 2
    ):
        # The tail of one image varies with its cell types, so the markers' magnitudes or signs must differ too.
        if (
            source.side == "rna"
            or high > _MIN_SCALE_RATIO * low
            or abs(high_share - low_share) > _MIN_SCALED_NEGATIVE_SHARE
        ):
            raise AmbiguousScaleError(
                f"the files seem to have different value scales: {low_scale} in {low_path}, and {high_scale} in "
                f"{high_path}. Save all on one scale; if they have one, {_ADVICE.format(side=source.side)}"
            )


def _check_unknown_genes(source: CellSource, blocks: list[Any], scale: ValueScale) -> None:
    """Raise AmbiguousScaleError if columns that may be annotations decide whether the genes are log-transformed."""
    unknown = find_unknown_genes(source.feature_names)
    matrix = np.nan_to_num(np.vstack(list(map(densify, blocks))))
    if np.count_nonzero(fractions := matrix % 1) > np.count_nonzero(matrix) / 2:  # A serum level may be named CRP.
        is_suspect = ~np.asarray(fractions.any(axis=0))
        for index in np.flatnonzero(matrix.max(axis=0) > _MAX_LOG_VALUE):  # The cells of a donor share its level.
            levels = matrix[matrix[:, index] > _MAX_LOG_VALUE, index]
            is_suspect[index] |= len(levels) >= _MIN_CELLS_PER_ANNOTATION_VALUE * len(np.unique(levels))
        unknown = sorted({*unknown, *np.flatnonzero(is_suspect).tolist()})
    genes, others = np.delete(matrix, unknown, axis=1), matrix[:, unknown]
    if np.count_nonzero(genes) <= np.count_nonzero(others):
        return
    known_scale = _estimate_scale([genes], "rna", source.declared_scale).scale
    if (known_scale in ("log", "scaled")) == (scale in ("log", "scaled")):
        return
    is_outlier = (others < 0) | (others % 1 != 0) if known_scale == "counts" else others > genes.max()
    if names := [source.feature_names[unknown[index]] for index in np.flatnonzero(is_outlier.any(axis=0))]:
        raise AmbiguousScaleError(
            f"the known genes have the scale {known_scale}, but these columns do not: {list_names(names)}. Pass "
            f"--drop-feature for those that are no genes, or {_ADVICE.format(side='rna')}"
        )


def infer_value_scale(source: CellSource) -> ValueScale:
    """Return "counts" or "intensities" for linear values, and "log" or "scaled" for logarithms."""
    files = {path: rows for path, rows in source.get_file_rows().items() if rows}
    if len(files) > 1:
        _check_file_scales(source, files)
    blocks = _sample_blocks(source, range(source.cell_count), _MAX_SAMPLE_ENTRIES)
    scale, is_decisive = _estimate_scale(blocks, source.side, source.declared_scale)
    scales = {scale, *source.get_assumed_scales()}
    if not is_decisive or len({item in ("log", "scaled") for item in scales}) > 1:
        raise AmbiguousScaleError(
            "the values do not show whether they are linear (intensities) or logarithms (log, scaled); "
            + _ADVICE.format(side=source.side)
        )
    if source.side == "rna":
        _check_unknown_genes(source, blocks, scale)
    check_cell_scales(vstack(list(map(csr_array, blocks)), format="csr"), source.side)
    return scale
