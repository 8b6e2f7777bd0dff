"""Per-cell normalisation: a size factor and a logarithm.

Markers are first brought to a linear scale above their background, so their unit, offset and earlier transformation
have little effect. Genes that are already transformed stay as they are.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.preparation.blocks import Block, compress_matrix, expand_block, map_blocks
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.numerics.elementary import apply_signed_log1p, compute_exponential
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import average_columns, compute_deviations, compute_mean
from fedmatch.protocol.spec import Side

_TRANSFORMED_SCALES = ("log", "scaled")
_MAX_GENE_SHARE = 0.02
_PROTEIN_MEAN = 2.5
_COUNT_FACTOR = 2.0
_MIN_SIZE_FACTOR = 0.05
_BASELINE_QUANTILE, _CEILING_QUANTILE = 0.02, 0.999
_MAX_NOISE_SHARE = 0.35
"""With fewer negative values they are the noise of a background subtraction; with more, the values were centred."""
_LOG_DEVIATIONS = (0.7, 1.4)
"""The range of a median marker's deviation in natural logarithms. Outside it, the unit or the base differs."""
_MAX_LOG_RATIO_DEVIATION = 0.15
"""The largest deviation of the cells' means, relative to that of their minima.

It is not 0, because markers may have been dropped.
"""
_MAX_FIT_ENTRIES = 2**23
_MIN_VARIANCE = 1e-70
"""The inverse of a much smaller deviation is infinite as a float32."""


class Normalization(NamedTuple):
    """Maps a value `x` of feature `j` to `sign(x) * log1p(abs(x) * feature_factors[j] / size_factor)`."""

    is_identity: bool
    is_protein: bool
    size_weights: Array
    """float32[feature]: a cell's size factor is `sum(weight * gene)`, or `sqrt(sum(weight * sqrt(marker)))`."""
    feature_factors: Array
    """float32[feature]"""
    feature_baselines: Array
    """float32[marker]: subtracted first, with clipping at 0. Empty for genes."""
    log_parameters: Array
    """The origin, slope and weight of a cell's minimum in the exponential that linearises markers; or empty."""

    def get_arrays(self) -> Arrays:
        return {name: values for name in self._fields[2:] if len(values := getattr(self, name))}


def _create_normalization(side: Side, value_scale: ValueScale, *arrays: Array) -> Normalization:
    is_identity = side == "rna" and value_scale in _TRANSFORMED_SCALES
    return Normalization(is_identity, side == "protein", *(np.array(values, np.float32) for values in arrays))


def get_normalization(dataset: PreparedDataset) -> Normalization:
    arrays = (getattr(dataset, name) for name in Normalization._fields[2:])
    return _create_normalization(dataset.side, dataset.value_scale, *arrays)


class FeatureMoments(NamedTuple):
    means: Array
    variances: Array
    nonzero_counts: Array

    @property
    def is_constant(self) -> Array:
        return self.variances <= np.maximum(1e-10 * self.means * self.means, _MIN_VARIANCE)


@compile_kernel
def _accumulate_moments(features: Array, values: Array, sums: Array) -> None:
    for entry in range(len(values)):
        feature, value = features[entry], np.float64(values[entry])
        sums[feature, 0] += value
        sums[feature, 1] += value * value
        sums[feature, 2] += 1


def compute_moments(blocks: list[Block], feature_count: int) -> FeatureMoments:
    sums = np.zeros((feature_count, 3))
    for block in blocks:
        _accumulate_moments(block.features, block.values, sums)
    row_count = sum(block.row_count for block in blocks)
    means = sums[:, 0] / row_count
    return FeatureMoments(means, np.maximum(sums[:, 1] / row_count - means * means, 0), sums[:, 2])


def linearize_values(values: Array, log_parameters: Array) -> Array:
    if len(log_parameters) == 0:
        return values
    origin, slope, minimum_weight = log_parameters
    return compute_exponential((values - minimum_weight * values.min(axis=1, keepdims=True) - origin) * slope)


def _subtract_baselines(block: Block, normalization: Normalization) -> Block:
    values = linearize_values(expand_block(block, len(normalization.feature_factors)), normalization.log_parameters)
    values -= normalization.feature_baselines
    return compress_matrix(np.maximum(values, 0, out=values))


@compile_borrowing
def _scale_entries(block: Block, normalization: Normalization, columns: Array, output: Block) -> None:
    count = np.uint64(0)
    for row in range(len(block.offsets) - 1):
        features = block.features[block.offsets[row] : block.offsets[row + 1]]
        values = block.values[block.offsets[row] : block.offsets[row + 1]]
        size_factor = 1.0
        if not normalization.is_identity:
            size_factor = 0.0
            for entry in range(len(values)):
                value = values[entry] if values[entry] > 0 else np.float32(0)
                weight = normalization.size_weights[np.uint32(features[entry])]
                size_factor += weight * (np.sqrt(value) if normalization.is_protein else value)
        size_factor = max(size_factor, _MIN_SIZE_FACTOR)
        multiplier = np.float32(1 / (np.sqrt(size_factor) if normalization.is_protein else size_factor))
        for entry in range(len(values)):
            feature = np.uint32(features[entry])
            output.features[count] = columns[feature]
            output.values[count] = values[entry] * normalization.feature_factors[feature] * multiplier
            count += np.uint64(columns[feature] >= 0)
        output.offsets[row + 1] = count


def normalize_block(block: Block, normalization: Normalization, feature_indices: Array) -> Block:
    """Return the normalised values of the distinct `feature_indices`, renumbered by their position in that array."""
    block = _subtract_baselines(block, normalization) if normalization.is_protein else block
    columns = np.full(len(normalization.feature_factors), -1, np.int32)
    columns[feature_indices] = np.arange(len(feature_indices))
    output = Block(np.zeros_like(block.offsets), np.empty_like(block.features), np.empty_like(block.values))
    _scale_entries(block, normalization, columns, output)
    for array in (output.features, output.values):  # A view of a few features would keep the memory of all.
        array.resize(output.offsets[-1], refcheck=False)
    if not normalization.is_identity:
        apply_signed_log1p(output.values)
    return output


def read_normalized_blocks(
    source: CellSource,
    normalization: Normalization,
    feature_indices: Array,
    workers: Workers,
    stage: str = "Averaging features",
) -> Iterator[tuple[slice, Block]]:
    """Yield each range of rows of `source`, in order, with the normalised values of `feature_indices`."""

    def normalize_rows(rows: slice, block: Block) -> tuple[slice, Block]:
        return rows, normalize_block(block, normalization, feature_indices)

    return map_blocks(source, normalize_rows, workers, stage)


def _fit_exponential(values: Array) -> Array:
    """Return the `log_parameters` of the logarithms `values`.

    A centred log-ratio has divided each cell by its geometric mean, which mostly counts its zeros. Its lowest marker is
    a steadier background.
    """
    minima = values.min(axis=1)
    mean_deviation, minimum_deviation = compute_deviations(np.column_stack([average_columns(values.T), minima]))
    is_log_ratio = mean_deviation < _MAX_LOG_RATIO_DEVIATION * minimum_deviation
    values = values - is_log_ratio * minima[:, None]
    deviations = compute_deviations(values)
    deviation = np.median(deviations[deviations > 0]) if deviations.any() else 1.0
    return np.array([compute_mean(values), np.clip(deviation, *_LOG_DEVIATIONS) / deviation, is_log_ratio], np.float32)


def _fit_markers(sample: list[Block], feature_count: int, value_scale: ValueScale) -> Normalization:
    """Markers have arbitrary units, so each is measured relative to its mean.

    The size factor removes only a quarter of the log size, because the rest is largely biological.
    """
    step = -(-sum(block.row_count for block in sample) * feature_count // _MAX_FIT_ENTRIES)
    values = np.vstack([expand_block(block, feature_count)[::step] for block in sample])
    is_centered, log_parameters = np.count_nonzero(values < 0) > _MAX_NOISE_SHARE * values.size, np.zeros(0, np.float32)
    if value_scale in _TRANSFORMED_SCALES:
        log_parameters = _fit_exponential(values)
    values = linearize_values(values, log_parameters)
    baselines, ceilings = np.quantile(values, [_BASELINE_QUANTILE, _CEILING_QUANTILE], axis=0, method="higher")
    baselines = baselines if is_centered else np.maximum(baselines, 0)
    values = np.maximum(values - baselines, 0)
    means = average_columns(np.minimum(values, np.where(ceilings > baselines, ceilings - baselines, np.inf)))
    divisors = np.where(means > 0, means, np.inf)
    weights = 1 / np.sqrt(divisors)
    weights /= sum_rows((weights * average_columns(np.sqrt(values)))[None])[0] or 1
    return _create_normalization("protein", value_scale, weights, _PROTEIN_MEAN / divisors, baselines, log_parameters)


def fit_normalization(
    sample: list[Block], feature_count: int, side: Side, value_scale: ValueScale, rescales_genes: bool = True
) -> Normalization:
    """Fit the normalisation to a `sample` of non-empty cells; their mean size factor is about 1.

    With `rescales_genes`, linear genes get a mean nonzero value of at least 1, because log1p is nearly linear below it.
    """
    if side == "protein":
        return _fit_markers(sample, feature_count, value_scale)
    weights, factors = np.zeros(feature_count), np.ones(feature_count)
    if value_scale not in _TRANSFORMED_SCALES:
        # A constant feature would otherwise vary with the size factor.
        moments = compute_moments(sample, feature_count)
        is_included = ~moments.is_constant | (moments.nonzero_counts == 0)
        sample = [
            block._replace(values=np.maximum(block.values, 0)) if (block.values < 0).any() else block
            for block in sample
        ]
        means = compute_moments(sample, feature_count).means * is_included
        weights = is_included * np.minimum(
            1, _MAX_GENE_SHARE * sum_rows(means[None])[0] / np.where(means > 0, means, 1)
        )
        weights, factors = weights / (sum_rows((weights * means)[None])[0] or 1), is_included * _COUNT_FACTOR
        total = sum_rows(means[None])[0] * sum(block.row_count for block in sample)
        entry_count = sum(np.count_nonzero(block.values) for block in sample)
        if rescales_genes and value_scale == "intensities" and 0 < total < entry_count:
            factors = factors * (entry_count / total)
    return _create_normalization(side, value_scale, weights, factors, np.zeros(0), np.zeros(0))
