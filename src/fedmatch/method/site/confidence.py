"""Each cell's status, and the confidence in its pair."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.reasons import MATCHED, NO_COUNTERPART
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.cells import Choices
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.numerics.elementary import compute_sigmoid
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import normalize_rows

UNMATCHED, PROPAGATED, PIVOT = 0, 1, 2
_FIXED_POINT_SCALE = 2**20


@compile_kernel
def _average_partners(offsets: Array, pairs: Array, directions: Array) -> Array:
    """Return, for each meta-cell, the mean direction of the partners that its cells chose."""
    means = np.zeros((len(offsets) - 1, directions.shape[1]), np.float32)
    for metacell in range(len(means)):
        total, weight = means[metacell], np.float32(1 / (offsets[metacell + 1] - offsets[metacell]))
        for pair in pairs[offsets[metacell] : offsets[metacell + 1]]:
            direction = directions[pair]
            for column in range(len(total)):
                total[column] += weight * direction[column]
    return means


@compile_kernel
def _add_agreement(
    offsets: Array, pairs: Array, directions: Array, neighbors: Array, means: Array, logits: Array
) -> None:
    """Add the dot product of each cell's partner with the mean of `means` over its meta-cell's neighbours."""
    total = np.empty(means.shape[1], np.float32)
    for metacell in range(len(means)):
        total[:] = 0
        for neighbor in neighbors[metacell]:
            mean = means[neighbor]
            for column in range(len(total)):
                total[column] += mean[column]
        for cell in range(offsets[metacell], offsets[metacell + 1]):
            direction, dot = directions[pairs[cell]], np.int32(0)
            for column in range(len(total)):  # In fixed point, so that the sum vectorises.
                dot = np.int32(dot + np.int32(total[column] * direction[column] * np.float32(_FIXED_POINT_SCALE)))
            logits[cell] += np.float32(dot) / np.float32(_FIXED_POINT_SCALE * neighbors.shape[1])


def judge_choices(
    dataset: SiteDataset, choices: Choices, populations: Array, pair_metacells: Array, final_state: Arrays
) -> Arrays:
    """Return each cell's "pair", "status" and "score" as if it were matched, and its "cell_reason".

    `populations` has the population of each meta-cell.
    """
    offsets = np.array(dataset.metacell_offsets, np.int64)
    offsets[-1] -= dataset.empty_cell_count
    metacells = np.repeat(np.arange(len(populations), dtype=np.int32), np.diff(dataset.metacell_offsets))
    support, cell_populations = final_state["support"], populations[metacells]
    population_logits = METHOD.score_link_slope * final_state["link_similarities"] + METHOD.score_intercept
    population_logits += METHOD.score_support_slope * support[:, None]
    logits = population_logits[cell_populations, final_state["partner_populations"][choices.pairs]]
    logits += METHOD.score_similarity_slope * choices.similarities
    directions = normalize_rows(final_state["partner_vectors"].astype(np.float32))
    means = METHOD.score_neighbor_slope * _average_partners(offsets, choices.pairs, directions)
    _add_agreement(offsets, choices.pairs, directions, np.array(dataset.neighbors, np.int32), means, logits)

    is_matched = (support > 0)[cell_populations] & (choices.similarities > 0)
    is_pivot = (pair_metacells[choices.pairs] == metacells) & (choices.pairs < final_state["pivot_count"][0])
    return {
        "pair": choices.pairs,
        "status": np.where(is_pivot, np.uint8(PIVOT), np.uint8(PROPAGATED)),
        "score": compute_sigmoid(logits).astype(np.float16),
        "cell_reason": np.where(is_matched, np.uint8(MATCHED), np.uint8(NO_COUNTERPART)),
    }
