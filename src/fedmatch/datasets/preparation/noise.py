"""Donor-keyed noise, which keeps the difference of two datasets' means from describing one donor.

In each cluster of meta-cells, a donor moves a feature's mean by its weight times its deviation. The noise adds that
term again, times a normal draw that depends only on the site's secret, the donor id and the feature name. Every dataset
of the site uses the first acceptable draw of the same sequence, so subtracting datasets does not remove the noise, and
averaging them removes little. See journal/prepare-noise.md. Each donor has the same weight in all clusters, so the
difference of two clusters describes no donor either. See journal/donor-weights.md. The donors' gains get a second,
smaller term whose signs change with the set of donors, so that the noise in a difference of two datasets does not
depend on one donor's draws alone. See journal/cohort-noise.md.
"""

import hashlib
import hmac
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_weights import DonorWeights, compute_donor_weights
from fedmatch.datasets.preparation.blocks import Block, compute_offsets
from fedmatch.datasets.preparation.pools import Pools, Reductions, reduce_value, sum_products
from fedmatch.numerics.clustering import cluster_rows
from fedmatch.numerics.kernels import compile_kernel

CLUSTER_COUNT = 16
MAX_RESCALED_CELL_COUNT = 1000
"""Larger datasets do not need `restore_scale`, whose steps would only make successive datasets less alike."""
_MAX_LEVEL_RATIO = 2.0
"""A donor's gain stands in for its cells only up to this multiple of the mean level at which it was measured."""
_NOISE_MULTIPLE = 2.0
_COHORT_MULTIPLE = 2.0
"""The noise that changes with the set of donors, relative to the noise on the gain of the largest donor."""
_SAMPLING_ERROR_MULTIPLE = 0.75
"""Two datasets cap different cells, which hides sampling errors too. With 0.5, their recovery exceeds r = 0.6."""
_SAMPLING_VARIANCE_FACTOR = 9.0
"""Half of a residual of three standard errors counts as sampling error."""
_GAIN_ITERATION_COUNT = 4
MAX_DRAW_COUNT = 32
_MAX_RELATIVE_ERROR = 0.5
_SCALE_STEP, _MAX_SCALE_STEP_COUNT = 1.5, 5


class Draw(NamedTuple):
    """The random factors of one feature. Both are float64[donor]."""

    normals: Array
    """The same in every dataset of the site."""
    scaled_signs: Array
    """The same only in datasets with the same donors."""


class DonorNoise(NamedTuple):
    secret: bytes
    donor_names: tuple[str, ...]
    feature_names: tuple[str, ...]
    clusters: Array
    """int32[shared meta-cell]"""
    donors: Array
    """int32[input row]: an index into `donor_names`."""
    has_equal_weights: bool = True
    """False if a release up to 0.4.0 prepared the dataset. A donor's weight is then its share of the cells, and the
    signs are not used."""
    fits_gains_jointly: bool = True
    """False if a release up to 0.5.0 prepared the dataset. See `_fit_gains`."""

    def draw_normals(self, feature: int, draw_index: int = 0) -> Array:
        """Return a nearly standard normal value for each donor: the standardised sum of the 32 bytes of an HMAC."""
        prefix = f"noise {draw_index}" if draw_index else "noise"
        messages = (msgspec.json.encode([prefix, name, self.feature_names[feature]]) for name in self.donor_names)
        sums = np.array([sum(hmac.digest(self.secret, message, "sha256")) for message in messages])
        return (sums - 32 * 127.5) / np.sqrt(32 * (256**2 - 1) / 12)

    def draw_signs(self, feature: int, draw_index: int = 0) -> Array:
        """Return -1 or 1 for each donor. Any change of `donor_names` gives every donor an independent sign."""
        message = msgspec.json.encode(["cohort", draw_index, self.donor_names, self.feature_names[feature]])
        stream = hashlib.shake_256(hmac.digest(self.secret, message, "sha256")).digest(len(self.donor_names))
        return np.where(np.frombuffer(stream, np.uint8) & 1, 1.0, -1.0)

    def draw_factors(self, feature: int, draw_index: int, donor_weights: Array) -> Draw:
        """`donor_weights` is `DonorWeights.donors`."""
        scale = _COHORT_MULTIPLE * donor_weights.max() / math.sqrt(sum_products(donor_weights, donor_weights))
        return Draw(self.draw_normals(feature, draw_index), scale * self.draw_signs(feature, draw_index))


class Strata(NamedTuple):
    """A stratum is one donor's cells in one cluster; its index is `cluster * donor_count + donor`."""

    metacells: Array
    """int32[input row]; -1 for cells outside the shared means."""
    indices: Array
    """int64[input row]"""
    composition: Block
    """The cell count of each stratum, with a row for each of `composition_order`."""
    composition_order: Array
    """uint32: the shared meta-cells by their number of strata, so that the loops over those are predictable."""
    cell_counts: Array
    """int64[cluster, donor]"""
    weights: DonorWeights
    has_equal_weights: bool
    fits_gains_jointly: bool


def cluster_metacells(centroids: Array, sizes: Array, mixed_groups: Array, group_count: int) -> Array:
    """Return the int32 cluster of each shared meta-cell. Its element of `mixed_groups` is kept, unless that is -1.

    A mixed lineage is one cluster, so that its donors get the same noise in all of its meta-cells.
    """
    clusters, rows = mixed_groups.astype(np.int32), np.flatnonzero(mixed_groups < 0)
    if len(rows):
        count = min(CLUSTER_COUNT - group_count, len(rows))
        clusters[rows] = group_count + cluster_rows(centroids[rows].astype(np.float32), sizes[rows], count)
    return clusters


def create_strata(noise: DonorNoise, metacells: Array) -> Strata:
    metacells = np.where(metacells < len(noise.clusters), metacells, -1).astype(np.int32)
    is_shared, count = metacells >= 0, CLUSTER_COUNT * len(noise.donor_names)
    indices = noise.clusters[metacells].astype(np.int64) * len(noise.donor_names) + noise.donors
    keys, sizes = np.unique((metacells.astype(np.int64) * count + indices)[is_shared], return_counts=True)
    offsets = compute_offsets(np.bincount(keys // count))
    composition = Block(offsets, (keys % count).astype(np.int32), sizes.astype(np.float32))
    order = np.argsort(np.diff(offsets), kind="stable")
    cell_counts = np.bincount(indices[is_shared], minlength=count).reshape(CLUSTER_COUNT, -1)
    weights = compute_donor_weights(cell_counts, noise.has_equal_weights)
    composition, order = composition.take_rows(order), order.astype(np.uint32)
    rules = noise.has_equal_weights, noise.fits_gains_jointly
    return Strata(metacells, indices, composition, order, cell_counts, weights, *rules)


class _FeaturePools(NamedTuple):
    """The pools of several features, as a pass over the cells reads them."""

    caps: Array
    """float32[shared meta-cell, feature]; NaN where it is suppressed."""
    reduction_indices: Array
    """uint32[shared meta-cell, feature]: an index into `reductions`; 0 for a pool that is not reweighted."""
    reductions: Reductions
    backgrounds: Array


def _stack_pools(features: Sequence[Pools], backgrounds: Array) -> _FeaturePools:
    caps = np.stack([pools.caps.take(pools.indices) for pools in features], axis=1)
    indices, offset = np.zeros(caps.shape, np.uint32), 0
    for feature, pools in enumerate(features):
        rows = np.flatnonzero((pools.indices > 0) & (pools.indices < len(pools.reductions.groups)))
        indices[rows, feature], offset = offset + pools.indices[rows], offset + len(pools.reductions.groups)
    reductions = Reductions(*map(np.concatenate, zip(*(pools.reductions for pools in features), strict=True)))
    return _FeaturePools(caps, indices, reductions, backgrounds)


@compile_kernel
def _add_capped_block(
    block: Block, metacells: Array, strata: Array, groups: Array, pools: _FeaturePools, sums: Array
) -> None:
    for row in range(len(metacells)):
        if metacells[row] >= 0:
            caps, indices, stratum = pools.caps[metacells[row]], pools.reduction_indices[metacells[row]], strata[row]
            for entry in range(block.offsets[row], block.offsets[row + 1]):
                feature = np.uint32(block.features[entry])
                value = 0.0 if np.isnan(caps[feature]) else np.float64(min(block.values[entry], caps[feature]))
                value = reduce_value(value, groups[row], pools.reductions, indices[feature], pools.backgrounds[feature])
                sums[stratum, feature, 0] += value
                sums[stratum, feature, 1] += value * value


def sum_strata(
    strata: Strata, blocks: Iterator[tuple[slice, Block]], groups: Array, features: Sequence[Pools], backgrounds: Array
) -> Array:
    """Return float64[feature, 2, stratum]: the sums of the capped and reweighted values, and of their squares.

    `groups` is that of `Membership`. A suppressed value counts as 0.
    """
    sums, pools = np.zeros((strata.cell_counts.size, len(features), 2)), _stack_pools(features, backgrounds)
    for rows, block in blocks:
        _add_capped_block(block, strata.metacells[rows], strata.indices[rows], groups[rows], pools, sums)
    return sums.transpose(1, 2, 0).copy()


@compile_kernel
def _measure_strata(cell_counts: Array, cell_weights: Array, sums: Array) -> tuple[Array, Array, Array]:
    """Return each cluster's weighted mean, its variance within donors, and the deviation of each of its donors."""
    means, variances, deviations = np.zeros(CLUSTER_COUNT), np.zeros(CLUSTER_COUNT), np.zeros(cell_counts.shape)
    for cluster, counts in enumerate(cell_counts):
        first_stratum, cell_count = cluster * len(counts), max(counts.sum(), 1)
        for donor in range(len(counts)):
            total = sums[0, first_stratum + donor]
            deviations[cluster, donor] = total / max(counts[donor], 1)
            means[cluster] += cell_weights[cluster, donor] * total / cell_count
            variances[cluster] += (
                max(sums[1, first_stratum + donor] - total * deviations[cluster, donor], 0) / cell_count
            )
        for donor in range(len(counts)):
            deviations[cluster, donor] -= means[cluster]
    return means, variances, deviations


@compile_kernel
def _fit_gains(strata: Strata, levels: Array, deviations: Array, iteration_count: int) -> Array:
    """Return each donor's deviation as a multiple of the clusters' `levels`.

    A deviation is measured from a mean that includes the donor, so one iteration finds only half of the gain of a donor
    with half of its clusters. Each further one first removes the previous gains from those means.
    """
    cell_counts, cluster_sizes = strata.cell_counts, strata.cell_counts.sum(axis=1)
    gains, mean_gains = np.zeros(cell_counts.shape[1]), np.zeros(CLUSTER_COUNT)
    for _ in range(iteration_count):
        for donor in range(len(gains)):
            total_deviation, total_level = 0.0, 0.0
            for cluster in range(CLUSTER_COUNT):
                deviation = deviations[cluster, donor] + mean_gains[cluster] * levels[cluster]
                total_deviation += cell_counts[cluster, donor] * deviation
                total_level += cell_counts[cluster, donor] * levels[cluster]
            gains[donor] = total_deviation / total_level if total_level else 0.0
        for cluster in range(CLUSTER_COUNT):
            total = sum_products(strata.weights.cells[cluster] * cell_counts[cluster], gains)
            mean_gains[cluster] = total / max(cluster_sizes[cluster], 1)
    return gains


@compile_kernel
def _compute_offsets(strata: Strata, levels: Array, variances: Array, deviations: Array, draw: Draw) -> Array:
    """Return each cluster's offset. `levels` are the clusters' means above the background.

    A deviation is the donor's gain times the level, plus a residual. The calibration of links removes a gain, so only
    noise on the residuals costs accuracy. Those within their sampling error therefore get a lower multiple. Where a
    donor's cells give it another weight than in the whole dataset, its gain makes up the difference, with its noise.
    """
    cell_counts, (normals, scaled_signs) = strata.cell_counts, draw
    offsets, cluster_sizes = np.zeros(CLUSTER_COUNT), cell_counts.sum(axis=1)
    gains = _fit_gains(strata, levels, deviations, 1)
    joint_gains = _fit_gains(strata, levels, deviations, _GAIN_ITERATION_COUNT) if strata.fits_gains_jointly else gains
    for donor, gain in enumerate(gains):
        total_level = sum_products(cell_counts[:, donor], levels)
        max_level = _MAX_LEVEL_RATIO * total_level / max(cell_counts[:, donor].sum(), 1)
        for cluster in range(CLUSTER_COUNT):
            count, deviation = cell_counts[cluster, donor], deviations[cluster, donor]
            residual, tolerance = deviation - gain * levels[cluster], _SAMPLING_VARIANCE_FACTOR * variances[cluster]
            sampling_error = residual * tolerance / (tolerance + count * residual * residual) if tolerance else 0.0
            term = _NOISE_MULTIPLE * (deviation - sampling_error) + _SAMPLING_ERROR_MULTIPLE * sampling_error
            share = strata.weights.cells[cluster, donor] * count / max(cluster_sizes[cluster], 1)
            offsets[cluster] += normals[donor] * share * term / max(1 - share, 0.5)
            if strata.has_equal_weights:
                weight = strata.weights.donors[donor]
                odds = weight / max(1 - weight, 0.5)
                factor = normals[donor] * (odds - share / max(1 - share, 0.5)) + scaled_signs[donor] * odds
                term = gain * min(levels[cluster], max_level)
                offsets[cluster] += term * (weight - share + _NOISE_MULTIPLE * factor)
                remainder = (joint_gains[donor] - gain) * min(levels[cluster], max_level)
                offsets[cluster] += remainder * (weight - share) * (1 + _NOISE_MULTIPLE * normals[donor])
    return offsets


@compile_kernel
def compute_noise(strata: Strata, sums: Array, pools: Array, background: float, draw: Draw) -> Array:
    """Return what the noise adds to one feature's sum in each shared meta-cell. `sums[2, stratum]` is overwritten.

    Each cell gets its cluster's offset minus its donor's deviation. Without the second term, the deviations could be
    regressed out of the meta-cells' varying mixtures of donors.
    """
    (row_offsets, indices, sizes), order = strata.composition, strata.composition_order
    if background:
        for row in np.argsort(order)[pools == 0]:
            for entry in range(row_offsets[row], row_offsets[row + 1]):
                sums[0, indices[entry]] += sizes[entry] * background
                sums[1, indices[entry]] += sizes[entry] * background * background
    means, variances, deviations = _measure_strata(strata.cell_counts, strata.weights.cells, sums)
    offsets = _compute_offsets(strata, np.maximum(means - background, 0), variances, deviations, draw)
    terms, additions = (offsets.reshape(-1, 1) - deviations).ravel(), np.zeros(len(pools))
    for row, metacell in enumerate(order):
        addition = 0.0
        for entry in range(np.uint64(row_offsets[row]), np.uint64(row_offsets[row + 1])):
            addition += sizes[entry] * terms[np.uint32(indices[entry])]
        additions[metacell] = addition
    return additions


def restore_scale(noisy_means: Array, means: Array, background: float, metacell_counts: Array) -> Array:
    """Multiply the signals of `noisy_means` by the power of `_SCALE_STEP` that brings them nearest to those of `means`.

    In a few hundred cells, the noise can halve or double a feature. The factor is one coarse number, so it leaves
    every donor's term as noisy as it was. See journal/bugs/small-dataset-genes.md.
    """
    signals, noisy_signals = np.maximum(means - background, 0), np.maximum(noisy_means - background, 0)
    weights, factor = np.square(signals / max(signals.max(), np.float32(1e-9))) * metacell_counts, 1.0
    expected, actual = sum_products(weights, signals), sum_products(weights, noisy_signals)
    for _ in range(_MAX_SCALE_STEP_COUNT):
        if factor * actual * math.sqrt(_SCALE_STEP) < expected:
            factor *= _SCALE_STEP
        elif factor * actual > math.sqrt(_SCALE_STEP) * expected:
            factor /= _SCALE_STEP
    return noisy_means + (factor - 1) * noisy_signals


def select_draw(draws: Iterable[Array], means: Array, background: float, metacell_counts: Array) -> Array:
    """Return the first of the noisy `draws` of `means` whose error is within the limit, or else the closest one.

    The limit is `_MAX_RELATIVE_ERROR` times the signal, both as root mean squares. With few donors, a draw can erase a
    feature. Clipping it would let two datasets be solved for `means`. See journal/bugs/noise-erases-gene.md.
    """
    signal_power = sum_products(np.square(np.maximum(means - background, 0)), metacell_counts)
    rejected = []
    for draw in draws:
        error_power = sum_products(np.square(draw - means), metacell_counts)
        if error_power <= _MAX_RELATIVE_ERROR * _MAX_RELATIVE_ERROR * signal_power:
            return draw
        rejected.append((error_power, draw))
    return min(rejected, key=lambda item: item[0])[1]
