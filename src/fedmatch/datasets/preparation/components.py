"""Principal components, fitted on a sample of cells and applied to all of them."""

from dataclasses import dataclass, fields
from functools import cached_property, partial, reduce
from operator import iadd
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, map_blocks, split_range
from fedmatch.datasets.preparation.normalization import FeatureMoments, Normalization, compute_moments, normalize_block
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined, compile_kernel
from fedmatch.numerics.linear_algebra import decompose_symmetric, multiply_matrices, sum_rows

_COMPONENT_COUNT = 50
_SUBSPACE_SIZE = 64
_UNWEIGHTED_ITERATION_COUNT = 3
_WEIGHTED_ITERATION_COUNT = 4
_SIGNAL_COMPONENT_COUNT = 20
_VARIABLE_FEATURE_COUNT = 5000
_CAP_RANK = 10
"""Values are capped at the sample's nonzero value of this rank, so that a few bright cells do not stand out."""
_MIN_DONOR_CELL_COUNT = 10
"""With fewer sampled cells, a donor's mean is mostly the variation of its cells."""
_MIN_WITHIN_DONOR_SHARE = 0.25
_MAX_Z_SCORE = 10
_MAX_INTEGER = 2**15 - 1


class Standardization(NamedTuple):
    """The features that enter the PCA, and their moments after normalisation."""

    feature_indices: Array
    means: Array
    deviations: Array
    caps: Array

    def scale_block(self, block: Block, normalization: Normalization) -> Block:
        """Normalise `block`, clip outliers and divide by the deviations; centring would make it dense."""
        block = normalize_block(block, normalization, self.feature_indices)
        _scale_values(block, np.column_stack([self.compute_bounds(), 1 / self.deviations]).astype(np.float32).ravel())
        return block

    def compute_bounds(self) -> Array:
        """Return float64[feature, 2]: the bounds to which `scale_block` clips the normalised nonzero values."""
        bounds = self.means[:, None] + np.outer(self.deviations, [-_MAX_Z_SCORE, _MAX_Z_SCORE])
        return np.minimum(bounds, self.caps[:, None])


@dataclass(frozen=True)
class Projection:
    standardization: Standardization
    loadings: Array
    """float32[feature, component]"""
    intercepts: Array
    """float32[component]: the product of the mean cell and the loadings."""
    scale: float
    """The value of one integer step of a component."""

    @cached_property
    def scaled_parameters(self) -> tuple[Array, Array]:
        """The padded loadings and intercepts in units of `scale`."""
        return _pad_columns(self.loadings / self.scale), _pad_columns(self.intercepts / self.scale)

    def __getstate__(self) -> dict[str, object]:
        return {item.name: getattr(self, item.name) for item in fields(self)}  # Unpickled arrays would not be aligned.


@compile_borrowing
def _scale_values(block: Block, parameters: Array) -> None:
    """`parameters` is flat, with each feature's lower bound, upper bound and factor. `min` would also test for NaN."""
    for entry in range(len(block.values)):
        index, value = np.uint64(3 * np.uint32(block.features[entry])), block.values[entry]
        lower, upper, factor = parameters[index], parameters[index + np.uint64(1)], parameters[index + np.uint64(2)]
        value = lower if lower > value else value
        block.values[entry] = (upper if upper < value else value) * factor


@compile_kernel
def _collect_largest(block: Block, largest: Array) -> None:
    """Merge the values of `block` into `largest[feature]`, which is ascending."""
    for entry in range(len(block.values)):
        feature, value, rank = np.uint32(block.features[entry]), block.values[entry], 0
        if value > largest[feature, 0]:
            while rank + 1 < _CAP_RANK and value > largest[feature, rank + 1]:
                largest[feature, rank] = largest[feature, rank + 1]
                rank += 1
            largest[feature, rank] = value


@compile_kernel
def _add_rows(block: Block, groups: Array, sums: Array) -> None:
    for row in range(len(groups)):
        for entry in range(block.offsets[row], block.offsets[row + 1]):
            sums[groups[row], np.uint32(block.features[entry])] += block.values[entry]


@compile_inlined
def _load_entry(block: Block, entry: int) -> tuple[np.uint64, np.float32]:
    """Return the start of the entry's row in a flat matrix, and its value."""
    return np.uint64(_SUBSPACE_SIZE * np.uint32(block.features[np.uint64(entry)])), block.values[np.uint64(entry)]


@compile_borrowing
def _add_product(block: Block, matrix: Array, product: Array) -> None:
    """Add `block @ matrix` to `product`; both are flat. Four entries at a time save loads and stores of `product`."""
    for row in range(len(block.offsets) - 1):
        start, stop, target = block.offsets[row], block.offsets[row + 1], np.uint64(row * _SUBSPACE_SIZE)
        remainder_start = stop - (stop - start) % 4
        for entry in range(start, remainder_start, 4):
            (i, a), (j, b) = _load_entry(block, entry), _load_entry(block, entry + 1)
            (k, c), (m, d) = _load_entry(block, entry + 2), _load_entry(block, entry + 3)
            for column in range(np.uint64(_SUBSPACE_SIZE)):
                product[target + column] += (a * matrix[i + column] + b * matrix[j + column]) + (
                    c * matrix[k + column] + d * matrix[m + column]
                )
        for entry in range(remainder_start, stop):
            i, a = _load_entry(block, entry)
            for column in range(np.uint64(_SUBSPACE_SIZE)):
                product[target + column] += a * matrix[i + column]


@compile_kernel
def _add_transposed_product(block: Block, matrix: Array, product: Array) -> None:
    """Add `block.T @ matrix` to `product`."""
    offsets, features, values = block
    for row in range(len(offsets) - 1):
        for entry in range(offsets[row], offsets[row + 1]):
            feature, value = np.uint32(features[entry]), values[entry]
            for column in range(_SUBSPACE_SIZE):
                product[feature, column] += value * matrix[row, column]


def _project_block(block: Block, loadings: Array, intercepts: Array) -> Array:
    scores = allocate_aligned((block.row_count, _SUBSPACE_SIZE), np.float32)
    scores[:] = -intercepts
    _add_product(block, loadings.ravel(), scores.ravel())
    return scores


@compile_borrowing
def _round_scores(scores: Array, components: Array) -> None:
    for row in range(len(components)):
        for column in range(components.shape[1]):
            components[row, column] = np.rint(
                min(max(scores[row, column], np.float32(-_MAX_INTEGER)), np.float32(_MAX_INTEGER))
            )


def _pad_columns(matrix: Array) -> Array:
    """Return `matrix` in float32 with the fixed width that lets the product kernels unroll their inner loops."""
    padded = allocate_aligned((*matrix.shape[:-1], _SUBSPACE_SIZE), np.float32)
    padded[..., : matrix.shape[-1]], padded[..., matrix.shape[-1] :] = matrix, 0
    return padded


def _select_features(moments: FeatureMoments, is_scaled: bool) -> Array:
    """Return the features with the most variance relative to features of a similar mean."""
    candidates = np.flatnonzero(~moments.is_constant & (moments.nonzero_counts >= _CAP_RANK))
    if is_scaled or len(candidates) <= _VARIABLE_FEATURE_COUNT:
        return candidates
    candidates = candidates[np.argsort(moments.means[candidates], kind="stable")]
    dispersions = moments.variances[candidates] / np.maximum(np.abs(moments.means[candidates]), 1e-12)
    for members in split_range(len(candidates), 100):
        dispersions[members] /= np.median(dispersions[members])
    return np.sort(candidates[np.argsort(-dispersions, kind="stable")[:_VARIABLE_FEATURE_COUNT]])


def _orthonormalize_columns(matrix: Array) -> Array:
    """Return an orthonormal basis of the column space of `matrix`, without its numerically null directions."""
    values, vectors = decompose_symmetric(multiply_matrices(matrix.T, matrix))
    is_kept = values > 1e-11 * values[0]
    return multiply_matrices(matrix, vectors[:, is_kept] / np.sqrt(values[is_kept]))


def _weight_features(feature_variances: Array, variances: Array, axes: Array) -> Array:
    """Return the fourth root of each feature's ratio of signal (in the leading `axes`) to noise."""
    signals = np.square(axes[:, :_SIGNAL_COMPONENT_COUNT]) * (variances[:_SIGNAL_COMPONENT_COUNT] - variances[-1])
    shares = np.clip(sum_rows(signals) / feature_variances, 1e-4, 0.9)
    return np.sqrt(np.sqrt(shares / (1 - shares)))


def _fit_caps(sample: list[Block], normalization: Normalization, workers: Workers) -> tuple[Array, FeatureMoments]:
    """Return each feature's cap, which is 0 if it has too few nonzero values, and the moments of its capped values."""
    features = np.arange(len(normalization.feature_factors))
    blocks = list(workers.map_items(lambda block: normalize_block(block, normalization, features), sample))
    largest = np.full((len(features), _CAP_RANK), -np.inf, np.float32)
    for block in blocks:
        _collect_largest(block, largest)
    caps = np.nan_to_num(largest[:, 0], neginf=0)
    workers.run_items(lambda block: np.minimum(block.values, caps[block.features], out=block.values), blocks)
    return caps, compute_moments(blocks, len(features))


def _factorize_donor_covariance(blocks: list[Block], donors: Array, means: Array) -> Array:
    """Return the matrix `F` for which `F.T @ F` is the covariance between the `donors` of the rows of `blocks`."""
    donors = np.where(np.bincount(donors)[donors] >= _MIN_DONOR_CELL_COUNT, donors, -1)
    _, donors, counts = np.unique(donors, return_inverse=True, return_counts=True)
    sums, offsets = np.zeros((len(counts), len(means))), np.cumsum([block.row_count for block in blocks])
    for block, block_donors in zip(blocks, np.split(donors, offsets[:-1]), strict=True):
        _add_rows(block, block_donors, sums)
    return (sums / counts[:, None] - means) * np.sqrt(counts / len(donors))[:, None]


def _find_principal_axes(
    blocks: list[Block], donors: Array, moments: FeatureMoments, workers: Workers
) -> tuple[Array, Array]:
    """Return the leading variances and loadings of `blocks` within `donors`, by subspace iteration.

    Axes of the total covariance would point along the donors' deviations, which the noise of the means hides.
    With many features most are mainly noise, so a first fit weights them for the second.
    """
    means, weights = moments.means, np.ones((len(moments.means), 1))
    donor_factor = _factorize_donor_covariance(blocks, donors, means)

    def multiply_block(loadings: Array, intercepts: Array, block: Block) -> Array:
        scores, product = _project_block(block, loadings, intercepts), _pad_columns(loadings[:, :0])
        _add_transposed_product(block, scores, product)
        correction = np.outer(means, sum_rows(scores.T))
        return np.subtract(product, correction, out=correction)

    def multiply_covariance(basis: Array) -> Array:
        basis = weights * basis
        multiply = partial(multiply_block, _pad_columns(basis), _pad_columns(multiply_matrices(means[None], basis)[0]))
        total = reduce(iadd, workers.map_items(multiply, blocks))[:, : basis.shape[1]] / len(donors)
        return weights * (total - multiply_matrices(donor_factor.T, multiply_matrices(donor_factor, basis)))

    def iterate_subspace(basis: Array, iteration_count: int) -> tuple[Array, Array]:
        for _ in range(iteration_count):
            basis = _orthonormalize_columns(multiply_covariance(basis))
        covariance = multiply_matrices(basis.T, multiply_covariance(basis))
        variances, rotation = decompose_symmetric((covariance + covariance.T) / 2)
        return variances, multiply_matrices(basis, rotation)

    if len(means) <= _SUBSPACE_SIZE:
        return iterate_subspace(np.eye(len(means)), 0)
    # With unequal variances within donors, spare axes would follow single rare genes, which have no donor effect.
    within_shares = 1 - sum_rows(np.square(donor_factor).T) / moments.variances
    weights[:, 0] = 1 / np.sqrt(np.maximum(within_shares, _MIN_WITHIN_DONOR_SHARE))
    # Unlike the distributions of numpy.random.Generator, the raw stream is stable across numpy versions.
    random_basis = (np.random.PCG64(0).random_raw((len(means), _SUBSPACE_SIZE)) >> 11) / 2**53 - 0.5
    variances, axes = iterate_subspace(random_basis, _UNWEIGHTED_ITERATION_COUNT)
    weights[:, 0] *= _weight_features(moments.variances, variances, axes)
    variances, axes = iterate_subspace(axes, _WEIGHTED_ITERATION_COUNT)
    return variances, weights * axes


def fit_projection(
    sample: list[Block], donors: Array, normalization: Normalization, is_scaled: bool, workers: Workers
) -> Projection:
    """Select the variable features of `sample`, and fit their principal components within the `donors` of its rows."""
    caps, moments = _fit_caps(sample, normalization, workers)
    selected = _select_features(moments, is_scaled)
    if len(selected) < 2:
        raise InputError(f"only {len(selected)} of {len(moments.means)} features vary between cells; 2 are required")
    standardization = Standardization(
        selected, moments.means[selected], np.sqrt(moments.variances[selected]), caps[selected]
    )
    blocks = list(workers.map_items(partial(standardization.scale_block, normalization=normalization), sample))
    moments = compute_moments(blocks, len(selected))
    variances, axes = _find_principal_axes(blocks, donors, moments, workers)
    loadings = axes[:, : min(_COMPONENT_COUNT, np.count_nonzero(variances > 1e-5 * variances[0]))]
    scale = float(np.float32(4 * _MAX_Z_SCORE * np.sqrt(variances[0]) / _MAX_INTEGER))
    return Projection(standardization, loadings, multiply_matrices(moments.means[None], loadings)[0], scale)


def project_block(block: Block, normalization: Normalization, projection: Projection) -> Array:
    """Return int16 components in units of `projection.scale`."""
    block = projection.standardization.scale_block(block, normalization)
    scores = _project_block(block, *projection.scaled_parameters)
    components = np.empty((len(scores), projection.loadings.shape[1]), np.int16)
    _round_scores(scores, components)
    return components


def project_cells(
    source: CellSource, cell_indices: Array, normalization: Normalization, projection: Projection, workers: Workers
) -> Array:
    """Return the results of `project_block`, with each input row's in row `cell_indices[row]`.

    Empty cells have the index -1, and that additional last row is zero.
    """
    components = np.empty((cell_indices.max() + 2, projection.loadings.shape[1]), np.int16)

    def project_rows(rows: slice, block: Block) -> None:
        components[cell_indices[rows]] = project_block(block, normalization, projection)

    list(map_blocks(source, project_rows, workers, "Projecting"))
    components[-1] = 0
    return components
