"""Each meta-cell's preference for the partner's populations, which its cells add to their own similarities."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.method.site.lanes import LANE_COUNT, multiply_tile, pad_factors
from fedmatch.numerics.elementary import compute_logarithm, compute_scalar_exponential, compute_scalar_logarithm
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, divide_safely, normalize_rows, transform_rows

_MIN_DISTANCE = 0.03
_MIN_SHARE = 1e-20
_VOTE_WEIGHT, _VOTE_FLOOR = np.float32(METHOD.vote_weight), np.float32(METHOD.vote_floor)


def measure_conflicts(pair_masks: Array, pair_populations: Array, population_count: int) -> Array:
    """Return, for each lineage mask, the share of each partner population's pairs that have none of its bits.

    The empty and the full mask conflict with no pair.
    """
    indices = pair_masks.astype(np.intp) * population_count + pair_populations
    counts = np.bincount(indices, minlength=(FULL_MASK + 1) * population_count).reshape(-1, population_count)
    masks = np.flatnonzero(counts.any(axis=1))
    is_disjoint = np.arange(FULL_MASK + 1)[:, None] & masks == 0
    is_disjoint[[0, FULL_MASK]] = False
    return transform_rows(is_disjoint, divide_safely(counts[masks], counts.sum(axis=0)))


class VoteTerms(NamedTuple):
    """Of the meta-cells of one population and lineage mask. Each has a row for each population of the partner."""

    logit_factors: Array
    logit_offsets: Array
    lineage_factors: Array
    bias_offsets: Array


class Voter:
    """Classifies meta-cells by the partner's populations, with their abundance as the prior.

    `sample` has the vectors of some meta-cells, `link_similarities` has a row for each own population, and `conflicts`
    is from `measure_conflicts`.
    """

    def __init__(self, sample: Array, partner: Populations, link_similarities: Array, conflicts: Array) -> None:
        directions = normalize_rows(partner.vectors[:, :CHOICE_DIMENSION_COUNT])
        distance = 1 - compute_mean(transform_rows(normalize_rows(sample), directions.T).max(axis=1))
        sharpness = METHOD.vote_sharpness / (distance + _MIN_DISTANCE)
        self._logit_factors = pad_factors(sharpness * directions, np.float32)
        log_priors = compute_logarithm(np.maximum(partner.shares, _MIN_SHARE))
        self._logit_offsets = sharpness * METHOD.vote_link_weight * link_similarities + log_priors
        kernel = compute_lineage_kernel(partner)
        self._lineage_factors = pad_factors(kernel, np.float32)
        lineage_sizes = np.maximum(compute_row_dots(kernel, np.ones_like(kernel)), 1)
        size_penalties = METHOD.vote_weight * METHOD.lineage_size_exponent * compute_logarithm(lineage_sizes)
        self._biases = METHOD.link_weight * link_similarities - size_penalties
        self._penalties = METHOD.lineage_conflict_penalty * conflicts

    def get_terms(self, population: int, mask: int) -> VoteTerms:
        biases = self._biases[population] - self._penalties[mask]
        return VoteTerms(self._logit_factors, self._logit_offsets[population], self._lineage_factors, biases)


@compile_borrowing
def compute_biases(terms: VoteTerms, directions: Array, weights: Array, totals: Array, biases: Array) -> None:
    """Write the tile of `biases` for the partner's populations, from the tile of the meta-cells' `directions`.

    The tile `weights` and the row `totals` are scratch memory. No logit exceeds 50, so the softmax cannot overflow.
    """
    multiply_tile(terms.logit_factors, directions, weights)
    for lane in range(len(totals)):
        totals[lane] = 0
    for population, offset in enumerate(terms.logit_offsets):
        row = weights[population * LANE_COUNT :]
        for lane in range(LANE_COUNT):
            row[lane] = weight = compute_scalar_exponential(row[lane] + offset)
            totals[lane] += weight
    for lane in range(len(totals)):
        totals[lane] = np.float32(1) / totals[lane]
    multiply_tile(terms.lineage_factors, weights, biases)
    for population, offset in enumerate(terms.bias_offsets):
        row = biases[population * LANE_COUNT :]
        for lane in range(LANE_COUNT):
            row[lane] = _VOTE_WEIGHT * compute_scalar_logarithm(row[lane] * totals[lane] + _VOTE_FLOOR) + offset
