"""Each meta-cell's preference for the partner's populations, which its cells add to their own similarities."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import Populations, compute_lineage_kernel, compute_softmax
from fedmatch.numerics.elementary import compute_logarithm
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, divide_safely, transform_rows

_DISTANCE_SAMPLE_SIZE = 2000
_MIN_DISTANCE = 0.03
_MIN_SHARE = 1e-20


def measure_conflicts(pair_masks: Array, pair_populations: Array, population_count: int) -> Array:
    """Return, for each lineage mask but 0, the share of each partner population's pairs that have none of its bits."""
    masks, indices = np.unique(pair_masks, return_inverse=True)
    counts = np.bincount(indices * population_count + pair_populations, minlength=len(masks) * population_count)
    counts = counts.reshape(len(masks), population_count)
    is_disjoint = np.arange(FULL_MASK + 1)[:, None] & masks == 0
    is_disjoint[0] = False
    return transform_rows(is_disjoint, divide_safely(counts, counts.sum(axis=0)))


class Voter:
    """Classifies meta-cells by the partner's populations, with their abundance as the prior.

    `vectors` has the unit vector of every meta-cell, and `link_similarities` a row for each own population. `masks`
    has each meta-cell's permitted lineages, and `conflicts` is from `measure_conflicts`.
    """

    def __init__(
        self,
        vectors: Array,
        populations: Array,
        partner: Populations,
        link_similarities: Array,
        masks: Array,
        conflicts: Array,
    ) -> None:
        self._masks, self._penalties = masks, METHOD.lineage_conflict_penalty * conflicts
        self._vectors, self._populations = vectors, populations
        self._columns = np.ascontiguousarray(partner.vectors.T)
        sample = vectors[:: -(-len(vectors) // _DISTANCE_SAMPLE_SIZE)]
        distance = 1 - compute_mean(transform_rows(sample, self._columns).max(axis=1))
        self._sharpness = METHOD.vote_sharpness / (distance + _MIN_DISTANCE)
        log_priors = compute_logarithm(np.maximum(partner.shares, _MIN_SHARE))
        self._offsets = self._sharpness * METHOD.vote_link_weight * link_similarities + log_priors
        self._kernel = compute_lineage_kernel(partner)
        lineage_sizes = np.maximum(compute_row_dots(self._kernel, np.ones_like(self._kernel)), 1)
        size_penalties = METHOD.vote_weight * METHOD.lineage_size_exponent * compute_logarithm(lineage_sizes)
        self._biases = METHOD.link_weight * link_similarities - size_penalties

    def compute_biases(self, metacells: slice) -> Array:
        """Return a value of at most 0 for each of `metacells` and each population of the partner."""
        populations = self._populations[metacells]
        similarities = transform_rows(self._vectors[metacells], self._columns)
        lineages = transform_rows(
            compute_softmax(self._sharpness * similarities + self._offsets[populations]), self._kernel
        )
        biases = METHOD.vote_weight * compute_logarithm(lineages + METHOD.vote_floor) + self._biases[populations]
        biases -= self._penalties[self._masks[metacells]]
        return biases - biases.max(axis=1, keepdims=True)
