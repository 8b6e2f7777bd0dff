"""Per-cell normalisation: a size factor and a logarithm, unless the values are already transformed."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, get_block_ranges, read_block
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.scale import ValueScale
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.protocol.spec import Side

_TRANSFORMED_SCALES = ("log", "scaled")
_MAX_GENE_SHARE = 0.02
_PROTEIN_MEAN = 4.0
_COUNT_FACTOR = 2.0
_MIN_SIZE_FACTOR = 0.05


class Normalization(NamedTuple):
    """Maps a value `x` of feature `j` to `sign(x) * log1p(abs(x) * feature_factors[j] / size_factor)`."""

    is_identity: bool
    sums_roots: bool
    size_weights: Array
    """float32[feature]: a cell's size factor is the weighted sum of its positive values, or of their square roots."""
    feature_factors: Array
    """float32[feature]"""


def create_normalization(
    side: Side, value_scale: ValueScale, size_weights: Array, feature_factors: Array
) -> Normalization:
    arrays = np.array(size_weights, np.float32), np.array(feature_factors, np.float32)
    return Normalization(value_scale in _TRANSFORMED_SCALES, side == "protein", *arrays)


class FeatureMoments(NamedTuple):
    means: Array
    variances: Array
    nonzero_counts: Array

    @property
    def is_constant(self) -> Array:
        return self.variances <= 1e-10 * self.means * self.means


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


@compile_kernel
def apply_signed_log1p(values: Array) -> None:
    """Replace each float32 `x` by `sign(x) * log1p(abs(x))`, using only operations that IEEE 754 rounds exactly."""
    one, two = np.float32(1), np.float32(2)
    for index in range(len(values)):
        bits = np.float32(one + abs(values[index])).view(np.int32)
        exponent = (bits - 0x3F3504F3) >> 23  # Leaves a mantissa between sqrt(1/2) and sqrt(2).
        mantissa = np.int32(bits - (exponent << 23)).view(np.float32)
        ratio = (mantissa - one) / (mantissa + one)
        square = ratio * ratio
        series = one + square * (np.float32(1 / 3) + square * (np.float32(1 / 5) + square * np.float32(1 / 7)))
        logarithm = two * ratio * series + np.float32(exponent) * np.float32(0.6931471805599453)
        values[index] = logarithm if values[index] >= 0 else -logarithm


@compile_kernel
def _scale_entries(block: Block, normalization: Normalization, columns: Array, output: Block) -> None:
    count = 0
    for row in range(len(block.offsets) - 1):
        features = block.features[block.offsets[row] : block.offsets[row + 1]]
        values = block.values[block.offsets[row] : block.offsets[row + 1]]
        size_factor = 1.0
        if not normalization.is_identity:
            size_factor = 0.0
            for entry in range(len(values)):
                value = max(values[entry], np.float32(0))
                weight = normalization.size_weights[np.uint32(features[entry])]
                size_factor += weight * (np.sqrt(value) if normalization.sums_roots else value)
        multiplier = np.float32(1 / max(size_factor, _MIN_SIZE_FACTOR))
        for entry in range(len(values)):
            feature = np.uint32(features[entry])
            output.features[count] = columns[feature]
            output.values[count] = values[entry] * normalization.feature_factors[feature] * multiplier
            count += columns[feature] >= 0
        output.offsets[row + 1] = count


def normalize_block(block: Block, normalization: Normalization, feature_indices: Array) -> Block:
    """Return the normalised values of the distinct `feature_indices`, renumbered by their position in that array."""
    columns = np.full(len(normalization.feature_factors), -1, np.int32)
    columns[feature_indices] = np.arange(len(feature_indices))
    output = Block(np.zeros_like(block.offsets), np.empty_like(block.features), np.empty_like(block.values))
    _scale_entries(block, normalization, columns, output)
    features, values = output.features[: output.offsets[-1]], output.values[: output.offsets[-1]]
    if not normalization.is_identity:
        apply_signed_log1p(values)
    return Block(output.offsets, features, values)


def read_normalized_blocks(
    source: CellSource, normalization: Normalization, feature_indices: Array, workers: Workers
) -> Iterator[tuple[slice, Block]]:
    """Yield each range of rows of `source`, in order, with the normalised values of `feature_indices`."""

    def read_rows(rows: slice) -> tuple[slice, Block]:
        return rows, normalize_block(read_block(source, rows), normalization, feature_indices)

    return workers.map_items(read_rows, get_block_ranges(source), "Averaging features")


def fit_normalization(sample: list[Block], feature_count: int, side: Side, value_scale: ValueScale) -> Normalization:
    """Fit the normalisation to a `sample` of non-empty cells; their mean size factor is 1."""
    if value_scale in _TRANSFORMED_SCALES:
        return create_normalization(side, value_scale, np.zeros(feature_count), np.ones(feature_count))
    # A constant feature would otherwise vary with the size factor.
    moments = compute_moments(sample, feature_count)
    is_included = ~moments.is_constant | (moments.nonzero_counts == 0)
    sample = [block._replace(values=np.maximum(block.values, 0)) for block in sample]
    means = compute_moments(sample, feature_count).means * is_included
    divisors = np.where(means > 0, means, 1)
    if side == "protein":
        # Markers have arbitrary units, so each is measured relative to its mean. Summing square roots removes only
        # half of the log size, because the rest is largely biological.
        weights, factors = is_included / np.sqrt(divisors), _PROTEIN_MEAN / divisors
        means = compute_moments([block._replace(values=np.sqrt(block.values)) for block in sample], feature_count).means
    else:
        weights = is_included * np.minimum(1, _MAX_GENE_SHARE * means.sum() / divisors)
        factors = np.full(feature_count, _COUNT_FACTOR)
    return create_normalization(side, value_scale, weights / ((weights * means).sum() or 1), is_included * factors)
