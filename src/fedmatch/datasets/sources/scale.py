"""The transformation that the values of a source have already undergone.

A scale follows from metadata, from a range that only one scale can have, or from an exact identity. The distribution of
the values only suggests a scale, or refuses one.
"""

from collections.abc import Callable, Iterable
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array, vstack

from fedmatch.arrays import Array
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side

_SAMPLE_BLOCK_COUNT = 64
_MAX_SAMPLE_BLOCK_ENTRIES = 2**16
_SAMPLE_BLOCK_SIZES = (6, 64)
_MAX_LOG_VALUE = 20
"""log2 of a million: above the logarithm of any count per million or 16-bit intensity."""
_MAX_SCALED_VALUE = 100
"""A value above the 99th percentile of any z-scores or dsb values."""
_MIN_CENTERED_NEGATIVE_SHARE = 1 / 3
_MIN_LARGE_COLUMN_COUNT = 10
_MIN_COMMON_SHARE = 0.1
_MAX_SCALED_DEVIATION = 3
"""Above the standard deviation of any common z-scored feature in a sample, or in a subset of the cells."""
_MAX_CHANNEL_VALUE = 4096
_MAX_LOG_TAIL = 0.23
"""The tails of public and simulated linear panels were at least 0.32, and most of their logarithms at most 0.21."""
_MIN_CONTRADICTING_CELL_COUNT = 5
_LEVEL_COUNT = 5
_MAX_SMALLEST_COUNT = 32
_MAX_COUNT_ERROR = 0.02
"""Allows for logarithms that were rounded to three decimals."""
_MIN_FITTING_SHARE = 0.9
_INVERSES: tuple[Callable[[Array], Array], ...] = (np.expm1, np.sinh, lambda x: 2**x - 1, lambda x: 10**x - 1)
_DESCRIPTIONS: dict[ValueScale, str] = {
    "intensities": "linear values, also z-scored or rescaled ones",
    "log": "logarithms, also if scaled without centring, or arcsinh, CLR or dsb values",
    "scaled": "z-scored logarithms",
}


class AmbiguousScaleError(InputError):
    """Nothing proves the scale of the values."""

    def __init__(self, cause: str, suggestion: ValueScale) -> None:
        others = "; ".join(f"{scale} for {text}" for scale, text in _DESCRIPTIONS.items() if scale != suggestion)
        super().__init__(
            f"{cause}. If the values are all {_DESCRIPTIONS[suggestion]}, as their distribution suggests, pass "
            f"--value-scale {suggestion}. The other scales are {others}"
        )
        self.suggestion = suggestion


class _Cells:
    """The non-empty rows of a sample, and the group of each: its file and donor."""

    def __init__(self, matrix: csr_array, side: Side, groups: Array | None = None) -> None:
        rows = np.flatnonzero(np.diff(matrix.indptr))
        self.matrix, self.side, self.values = matrix, side, matrix.data
        self.groups = np.zeros(len(rows), int) if groups is None else groups[rows]
        self.maxima = np.maximum.reduceat(self.values, matrix.indptr[rows])
        self.is_signed = np.logical_or.reduceat(self.values < 0, matrix.indptr[rows])
        self.is_counts = ~self.is_signed & np.logical_and.reduceat(
            self.values == np.rint(self.values), matrix.indptr[rows]
        )

    @property
    def is_centered(self) -> bool:
        """Randomised ion counts, before and after arcsinh, have many values between -1 and 0."""
        is_shifted = self.side == "rna" or self.values.min() < -1
        return bool(is_shifted and np.mean(self.values < 0) > _MIN_CENTERED_NEGATIVE_SHARE)

    def find_centered_cells(self) -> Array:
        """Return a mask of the non-empty rows that have the negative values of z-scores."""
        sizes = np.diff(self.matrix.indptr)
        starts = self.matrix.indptr[:-1][sizes > 0]
        shares = np.add.reduceat(self.values < 0, starts, dtype=int) / sizes[sizes > 0]
        return np.asarray((shares > _MIN_CENTERED_NEGATIVE_SHARE) & (np.minimum.reduceat(self.values, starts) < -1))

    @cached_property
    def common_deviations(self) -> Array:
        """The standard deviations of the columns that are positive in enough cells for an estimate."""
        row_count, column_count = self.matrix.shape
        counts, sums, squares = (
            np.bincount(self.matrix.indices, weights, column_count) / row_count
            for weights in (self.values > 0, self.values, np.square(self.values, dtype=float))
        )
        return np.asarray(np.sqrt(np.maximum(squares - sums**2, 0))[counts >= _MIN_COMMON_SHARE])

    @cached_property
    def log_limit(self) -> float:
        """The largest possible logarithm. Scaling to unit variance without centring leaves rare genes no limit."""
        deviations = self.common_deviations
        is_scaled = 0 < deviations.max(initial=0) <= _MAX_SCALED_DEVIATION and 0.8 < np.median(deviations) < 1.25
        return np.inf if is_scaled and self.side == "rna" else _MAX_LOG_VALUE

    def has_group_with(self, is_selected: Array) -> bool:
        """Whether most cells of some group are selected."""
        counts = np.bincount(self.groups, is_selected)
        is_majority = 2 * counts > np.bincount(self.groups)
        return bool((is_majority & (counts >= _MIN_CONTRADICTING_CELL_COUNT)).any())

    def exceed_logarithms(self) -> bool:
        """Whether the values are too large for logarithms, and in more columns than annotations could account for.

        The z-scores of rare genes have no upper limit, also if they are not centred, so the variances count too.
        """
        limit = _MAX_SCALED_VALUE if self.is_signed.any() else _MAX_LOG_VALUE
        is_large = np.median(self.maxima) > limit or np.quantile(self.values, 0.99) > _MAX_SCALED_VALUE
        column_count = np.count_nonzero(np.bincount(self.matrix.indices[self.values > _MAX_LOG_VALUE]))
        is_large = is_large and column_count >= min(_MIN_LARGE_COLUMN_COUNT, self.matrix.shape[1] / 3)
        return bool(is_large and self.common_deviations.max(initial=0) > _MAX_SCALED_DEVIATION)

    def has_short_tails(self) -> bool:
        """Whether the brightest cells of common markers hardly exceed the other positive ones, as after a logarithm."""
        low, high, top = np.quantile(self.matrix.toarray(), (0.02, 0.97, 0.995), axis=0)
        tails = (top - high)[high > low] / (high - low)[high > low]
        return len(tails) > 0 and bool(np.quantile(tails, 0.25) < _MAX_LOG_TAIL)

    def may_be_channel_values(self) -> bool:
        """Whether the markers resemble positions on a logarithmic axis, which FlowJo exports as channel values."""
        if self.side == "rna" or self.is_signed.any() or self.maxima.max() > _MAX_CHANNEL_VALUE:
            return False
        columns = (column[column > 0] for column in self.matrix.toarray().T if column.any())
        medians, tops = np.transpose([np.quantile(values, (0.5, 0.995)) for values in columns])
        return bool(np.mean(medians >= np.maximum(_MAX_LOG_VALUE, 0.3 * tops)) > 0.5) and self.has_short_tails()

    def create_error(self, cause: str) -> AmbiguousScaleError:
        maximum = self.maxima.max()
        is_log = self.has_short_tails() if self.side == "protein" else self.is_centered or 1 < maximum <= self.log_limit
        cause = f"the values range from {self.matrix.min():.3g} to {maximum:.3g}, and {cause}"
        return AmbiguousScaleError(cause, ("scaled" if self.is_centered else "log") if is_log else "intensities")


def _list_levels(matrix: csr_array) -> Array:
    """Return the smallest distinct values of each non-empty row, padded with NaN."""
    rows = [np.unique(row)[:_LEVEL_COUNT] for row in np.split(matrix.data, matrix.indptr[1:-1]) if len(row)]
    levels = np.full((len(rows), _LEVEL_COUNT), np.nan)
    for index, row in enumerate(rows):
        levels[index, : len(row)] = row
    return levels


def _measure_count_errors(levels: Array) -> Array:
    """Return how far each row of the ascending `levels` is from distinct integer multiples of one unit."""
    counts = (levels / levels[:, :1])[:, None] * np.arange(1, _MAX_SMALLEST_COUNT + 1)[:, None]
    is_distinct = ~(np.diff(np.rint(counts)) == 0).any(axis=2)
    return np.where(is_distinct, np.nanmax(np.abs(counts - np.rint(counts)), axis=2), 1).min(axis=1)


def _compare_with_counts(matrix: csr_array) -> tuple[Array, Array]:
    """Return a mask of the non-empty rows with three distinct values, and one of those that are logarithms of counts.

    The counts may have any factor, so the identity holds after a normalisation, and for any subset of the columns.
    """
    levels = _list_levels(matrix)
    is_tested = ~np.isnan(levels[:, 2])
    # Small linear values nearly equal their logarithms, but fit better themselves.
    tolerances = np.minimum(_measure_count_errors(levels) / 2, _MAX_COUNT_ERROR)
    fits = (is_tested & (_measure_count_errors(invert(levels)) < tolerances) for invert in _INVERSES)
    return is_tested, max(fits, key=np.count_nonzero)


def _are_count_logarithms(cells: _Cells) -> bool:
    """Whether the counts were normalised by cell or, as in Seurat's CLR, by marker, and then transformed."""
    if cells.is_signed.any() or cells.maxima.max() > _MAX_LOG_VALUE:
        return False

    def is_proof(is_tested: Array, is_fitting: Array) -> bool:
        return bool(is_fitting.sum() >= max(3, _MIN_FITTING_SHARE * is_tested.sum()))

    is_tested, is_fitting = _compare_with_counts(cells.matrix)
    if is_proof(is_tested, is_fitting):
        return not cells.has_group_with(is_tested & ~is_fitting)
    return is_proof(*_compare_with_counts(csr_array(cells.matrix.T)))


def _check_shared_scale(cells: _Cells, scale: ValueScale) -> None:
    if scale in ("counts", "intensities"):
        is_other = ~cells.is_counts & (cells.maxima <= _MAX_LOG_VALUE)
        # The dim cells of linear data are the end of a distribution, so similarly many cells are slightly brighter.
        brighter_count = np.count_nonzero(~cells.is_counts & ~is_other & (cells.maxima <= 4 * _MAX_LOG_VALUE))
        is_mixed = is_other.sum() >= max(_MIN_CONTRADICTING_CELL_COUNT, min(2 * brighter_count, len(is_other) / 3))
    else:
        # To base 2, the counts 1, 3 and 7 have integer logarithms.
        is_linear = cells.maxima > np.where(cells.is_counts, 3, cells.log_limit)
        is_other = (~cells.is_signed & is_linear) | cells.find_centered_cells() if scale == "log" else ~cells.is_signed
        is_mixed = is_other.sum() >= _MIN_CONTRADICTING_CELL_COUNT
    if is_mixed or cells.has_group_with(is_other):
        raise cells.create_error(
            f"the cells may have different value scales: {np.mean(is_other):.1%} of them do not fit the scale {scale}. "
            "Save all samples on one scale"
        )


def _fit_log_metadata(cells: _Cells) -> bool:
    """uns["log1p"] outlives an assignment to X, as of denoised fractions, in any file or for any donor."""
    sizes, large_counts = np.bincount(cells.groups), np.bincount(cells.groups, cells.maxima > 1)
    has_fractions = ((large_counts == 0) & (sizes >= _MIN_CONTRADICTING_CELL_COUNT)).any()
    return bool(1 < cells.maxima.max() <= cells.log_limit and not has_fractions)


def _may_be_normalized_logarithms(cells: _Cells) -> bool:
    """Whether all cells have one total, although their values are no multiples of a unit, as normalised counts are."""
    totals = cells.matrix.sum(axis=1, dtype=float)[np.diff(cells.matrix.indptr) > 0]
    if not np.allclose(totals, totals[0], rtol=1e-3):
        return False
    return bool(np.mean(_measure_count_errors(_list_levels(cells.matrix)) < _MAX_COUNT_ERROR) < _MIN_FITTING_SHARE)


def _prove_scale(cells: _Cells, has_log_metadata: Callable[[], bool] = bool) -> ValueScale:
    """`has_log_metadata` may read other matrices, so it is called only if the values leave the scale open."""
    if len(cells.values) == 0:
        return "counts"
    scale: ValueScale
    if cells.is_counts.all() or cells.exceed_logarithms():
        if cells.may_be_channel_values():
            raise cells.create_error("they resemble FlowJo's channel values, which lie on a logarithmic axis")
        scale = "counts" if cells.is_counts.all() else "intensities"
        if scale == "intensities" and _may_be_normalized_logarithms(cells) and has_log_metadata():
            raise cells.create_error('uns["log1p"] shows that they may be logarithms that were normalised afterwards')
    elif cells.is_centered and (cells.side == "rna" or has_log_metadata()):
        scale = "scaled"
    elif _are_count_logarithms(cells) or (_fit_log_metadata(cells) and has_log_metadata()):
        scale = "log"
    else:
        raise cells.create_error("nothing shows whether they are all linear or all logarithms")
    _check_shared_scale(cells, scale)
    return scale


def has_log_range(values: Array) -> bool:
    """Whether `values` are neither counts nor too large for logarithms."""
    cells = _Cells(_convert_block(values), "protein")
    return not (len(cells.values) == 0 or cells.is_counts.all() or cells.exceed_logarithms())


def _convert_block(block: Array | csr_array) -> csr_array:
    """The preparation reports values that are not finite."""
    matrix = csr_array(block, copy=True)
    matrix.data[~np.isfinite(matrix.data)] = 0
    matrix.eliminate_zeros()
    return matrix


def _sample_cells(source: CellSource, donor_column: str | None) -> _Cells:
    """Read evenly spaced blocks, and one of each file and donor that those miss."""
    sizes = list(map(len, source.get_file_rows().values()))
    groups = np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)
    if donor_column is not None:
        donors = source.read_column(donor_column)
        groups = groups * np.int32(len(donors.categories) + 1) + donors.codes + 1
    block_size = int(np.clip(_MAX_SAMPLE_BLOCK_ENTRIES // len(source.feature_names), *_SAMPLE_BLOCK_SIZES))

    def list_ranges(starts: Iterable[int]) -> list[range]:
        return [range(start, min(start + block_size, source.cell_count)) for start in starts]

    ranges = list_ranges(range(0, source.cell_count, max(block_size, source.cell_count // _SAMPLE_BLOCK_COUNT)))
    sampled_counts = np.bincount(groups[np.concatenate(ranges)], minlength=groups.max() + 1)
    is_first = np.append(True, groups[1:] != groups[:-1])
    missed_rows = np.flatnonzero((sampled_counts < _MIN_CONTRADICTING_CELL_COUNT)[groups] & is_first)
    ranges += list_ranges(missed_rows[np.unique(groups[missed_rows], return_index=True)[1]].tolist())
    ranges.sort(key=lambda rows: rows.start)
    matrix = vstack(list(map(_convert_block, source.iterate_ranges(ranges))), format="csr")
    rows, indices = np.unique(np.concatenate(ranges), return_index=True)
    return _Cells(matrix[indices], source.side, groups[rows])


def infer_value_scale(source: CellSource, donor_column: str | None = None) -> ValueScale:
    """Return the scale that all files and donors of `source` have, or raise AmbiguousScaleError."""
    cells = _sample_cells(source, donor_column)
    scale = _prove_scale(cells, source.has_log_metadata)
    if any((assumed == "log") != (scale in ("log", "scaled")) for assumed in source.get_assumed_scales()):
        raise cells.create_error("only some files or channels show their scale, on which the compensation depends")
    return scale


def may_be_logarithms(events: Array, stated_scale: ValueScale | None) -> bool:
    """Whether the fluorescence values `events` are neither stated nor proved to be linear."""
    try:
        return (stated_scale or _prove_scale(_Cells(_convert_block(events), "protein"))) in ("log", "scaled")
    except AmbiguousScaleError:
        return True


def _check_uncorrected(cells: _Cells) -> None:
    """Raise InputError unless the zeros and signs of the genes show that no batch correction has mixed the donors."""
    is_dense = np.diff(cells.matrix.indptr)[np.diff(cells.matrix.indptr) > 0] == cells.matrix.shape[1]
    if cells.is_signed.any() or cells.has_group_with(is_dense & ~cells.is_counts):
        raise InputError(
            "the genes have negative values or no zeros, as after a batch correction or denoising, which moves one "
            "donor's values into the cells of others and so defeats min_metacell_donors. Select the counts or the "
            "log-normalised values with --layer, or pass --not-batch-corrected if they were only scaled or centred"
        )


def determine_value_scale(source: CellSource, options: PrepareOptions) -> ValueScale:
    """Return the stated or proved scale, after every check that the values of a source to prepare must pass."""
    if options.side == "rna" and options.min_metacell_donors > 1 and not options.is_uncorrected:
        _check_uncorrected(_sample_cells(source, options.donor_column))
    return options.value_scale or infer_value_scale(source, options.donor_column)
