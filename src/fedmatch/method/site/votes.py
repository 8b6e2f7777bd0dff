"""Each group's preference for the partner's populations, which its cells add to their own similarities."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import Populations, compute_lineage_kernel
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    TERM_COUNT,
    Scratch,
    multiply_rows,
    pack_swapped_columns,
    pack_word,
)
from fedmatch.numerics.elementary import compute_logarithm, compute_scalar_exponential, compute_scalar_logarithm
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.structure import POPULATION_COUNT
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, divide_safely, normalize_rows, transform_rows

_MIN_DISTANCE = 0.03
_MIN_SHARE = 1e-20
_VOTE_WEIGHT, _VOTE_FLOOR = np.float32(METHOD.vote_weight), np.float32(METHOD.vote_floor)
_LINEAGE_SCALE = 127
"""The integer value of 1 in the lineage kernel."""
_SHARE_SCALE = 450
"""The integer sum of a group's shares in the populations. With their rounding, a vote fits into a uint16."""
_PAIR_COUNT = POPULATION_COUNT // 2
_WORD_COUNT = _PAIR_COUNT + -_PAIR_COUNT % TERM_COUNT
_VOTER_TYPE = np.dtype(
    [
        ("directions", np.int32, (DIRECTION_WORD_COUNT, POPULATION_COUNT)),
        ("lineages", np.int32, (_WORD_COUNT, POPULATION_COUNT)),
        ("sums", np.int32, POPULATION_COUNT),
        ("weights", np.float32, POPULATION_COUNT),
        ("shares", np.int32, _WORD_COUNT),
        ("sharpness", np.float32),
    ]
)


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


@compile_borrowing
def _compute_biases(
    records: Array,
    centers: Array,
    populations: Array,
    masks: Array,
    logits: Array,
    offsets: Array,
    penalties: Array,
    biases: Array,
) -> None:
    """No logit exceeds 50, so the softmax cannot overflow."""
    voter = records[0]
    for group in range(len(centers)):
        multiply_rows(centers[group].words, voter.directions, 0, voter.sums)
        population, mask = populations[group], masks[group]
        sharpness, total = voter.sharpness, np.float32(0)
        for lane in range(POPULATION_COUNT):
            voter.weights[lane] = compute_scalar_exponential(
                np.float32(voter.sums[lane]) * sharpness + logits[population, lane]
            )
        for word in range(_PAIR_COUNT):
            total += voter.weights[word] + voter.weights[_PAIR_COUNT + word]
        scale = np.float32(_SHARE_SCALE) / total
        for word in range(_PAIR_COUNT):
            voter.shares[word] = pack_word(scale * voter.weights[word], scale * voter.weights[_PAIR_COUNT + word])
        multiply_rows(voter.shares, voter.lineages, 0, voter.sums)
        for lane in range(POPULATION_COUNT):
            vote = np.float32(np.uint32(voter.sums[lane]) >> 16) * np.float32(1 / (_LINEAGE_SCALE * _SHARE_SCALE))
            offset = offsets[population, lane] - penalties[mask, lane]
            biases[group, lane] = _VOTE_WEIGHT * compute_scalar_logarithm(vote + _VOTE_FLOOR) + offset


def _pad_columns(values: Array, fill: float = 0) -> Array:
    padded = np.full((len(values), POPULATION_COUNT), fill, np.float32)
    padded[:, : values.shape[1]] = values
    return padded


class Voter:
    """Classifies groups by the partner's populations, with their abundance as the prior.

    `sample` has the vectors of some meta-cells, `link_similarities` has a row for each own population, and `conflicts`
    is from `measure_conflicts`.
    """

    def __init__(self, sample: Array, partner: Populations, link_similarities: Array, conflicts: Array) -> None:
        directions = normalize_rows(partner.vectors[:, :CHOICE_DIMENSION_COUNT])
        distance = 1 - compute_mean(transform_rows(normalize_rows(sample), directions.T).max(axis=1))
        sharpness = METHOD.vote_sharpness / (distance + _MIN_DISTANCE)
        log_priors = compute_logarithm(np.maximum(partner.shares, _MIN_SHARE))
        self._logits = _pad_columns(sharpness * METHOD.vote_link_weight * link_similarities + log_priors, -np.inf)
        kernel = compute_lineage_kernel(partner)
        lineage_sizes = np.maximum(compute_row_dots(kernel, np.ones_like(kernel)), 1)
        size_penalties = METHOD.vote_weight * METHOD.lineage_size_exponent * compute_logarithm(lineage_sizes)
        self._biases = _pad_columns(METHOD.link_weight * link_similarities - size_penalties)
        self._penalties = _pad_columns(METHOD.lineage_conflict_penalty * conflicts)
        lineages = np.rint(_LINEAGE_SCALE * _pad_columns(kernel)).astype(np.int32)
        self._scratch = Scratch(
            _VOTER_TYPE,
            directions=pack_swapped_columns(DIRECTION_NORM * directions).T,
            lineages=(lineages[:, _PAIR_COUNT:] + (lineages[:, :_PAIR_COUNT] << 16)).T,
            sharpness=sharpness / (DIRECTION_NORM * DIRECTION_NORM << 16),
        )

    def compute_biases(self, centers: Array, populations: Array, masks: Array) -> Array:
        """Return float32[group, partner's population]. Each argument has an element for each group."""
        biases = np.empty((len(centers), POPULATION_COUNT), np.float32)
        _compute_biases(
            self._scratch.records, centers, populations, masks, self._logits, self._biases, self._penalties, biases
        )
        return biases
