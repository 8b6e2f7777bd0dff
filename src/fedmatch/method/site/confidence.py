"""Whether each cell keeps its choice, and the confidence in it.

A cell's code is its logit in steps of `1 / _CODES_PER_LOGIT`, or, if it is unmatched, the reason.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK
from fedmatch.lineages.reasons import LINEAGE_CONFLICT
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.candidates import CANDIDATE_COUNT, ROW_MASK
from fedmatch.method.site.choice import SIMILARITY_SCALE
from fedmatch.method.site.lanes import DIRECTION_NORM, DIRECTION_WORD_COUNT, allocate_zeros, pack_word, unpack_word
from fedmatch.method.site.partners import LINEAGE_MASK, PAIR_NUMBER, POPULATION
from fedmatch.numerics.elementary import compute_sigmoid
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import freeze_array

_MIN_LOGIT, _CODES_PER_LOGIT = -5, 32
_FRACTION_BIT_COUNT = 20
_LOGIT_SCALE = _CODES_PER_LOGIT << _FRACTION_BIT_COUNT
_SIMILARITY_SLOPE = round(_LOGIT_SCALE * METHOD.score_similarity_slope / SIMILARITY_SCALE)
_NEIGHBOR_SLOPE = round(_LOGIT_SCALE * METHOD.score_neighbor_slope / (DIRECTION_NORM * DIRECTION_NORM))


def compute_code_scores() -> Array:
    """Return the `match_score` of each code."""
    return compute_sigmoid(np.arange(256) / _CODES_PER_LOGIT + _MIN_LOGIT).astype(np.float16)


class Evidence(NamedTuple):
    table: Array
    means: Array
    """The mean direction of the partners that each meta-cell's cells chose."""
    population_logits: Array
    """int32[own population, partner's population]"""
    min_similarities: Array
    """For each own population, the similarity from which a cell is matched."""


class Metacells(NamedTuple):
    bounds: Array
    """The start and the stop of each one's cells."""
    candidates: Array
    neighbors: Array
    populations: Array


def collect_evidence(final_state: Arrays, table: Array, means: Array, is_matched: Array) -> Evidence:
    support = final_state["support"]
    logits = METHOD.score_link_slope * final_state["link_similarities"] + METHOD.score_support_slope * support[:, None]
    logits += METHOD.score_intercept - _MIN_LOGIT + 0.5 / _CODES_PER_LOGIT
    min_similarities = np.where(is_matched, 1, 2 * SIMILARITY_SCALE)
    return Evidence(table, means, (_LOGIT_SCALE * logits).astype(np.int32), min_similarities)


@compile_inlined
def _average_neighbors(neighbors: Array, means: Array, query: Array) -> None:
    """Write the mean of the `neighbors`' rows to `query`, with the halves of each word exchanged."""
    weight = np.float32(1) / np.float32(len(neighbors))
    for word in range(DIRECTION_WORD_COUNT):
        query[word] = 0
    for neighbor in neighbors:
        mean = means[neighbor]
        for word in range(len(mean)):
            query[word] += mean[word]
    for word in range(DIRECTION_WORD_COUNT):
        low, high = unpack_word(query[word])
        query[word] = pack_word(weight * np.float32(high), weight * np.float32(low))


@compile_inlined
def _list_chosen_indices(choices: Array, indices: Array) -> int:
    """Begin `indices` with the candidates that occur in `choices`, and return their count."""
    bits, count = np.uint32(0), 0
    for cell in range(len(choices)):
        bits = np.uint32(bits | np.uint32(1) << np.uint32(choices[cell] % CANDIDATE_COUNT))
    for index in range(CANDIDATE_COUNT):
        indices[np.uint64(count)] = index
        count += int(np.int64(bits) >> index & 1)
    return count


@compile_borrowing
def _judge_choices(
    choices: Array,
    cell_masks: Array,
    metacells: Metacells,
    evidence: Evidence,
    scratch: Array,
    pair_numbers: Array,
    codes: Array,
) -> None:
    bounds, candidates, neighbors, populations = metacells
    query, logits, numbers, masks, indices = scratch[0], scratch[1], scratch[2], scratch[3], scratch[4]
    for metacell in range(len(bounds)):
        min_similarity = evidence.min_similarities[populations[metacell]]
        _average_neighbors(neighbors[metacell], evidence.means, query)
        population_logits = evidence.population_logits[populations[metacell]]
        for position in range(_list_chosen_indices(choices[bounds[metacell, 0] : bounds[metacell, 1]], indices)):
            index = np.uint32(indices[position])
            partner, total = evidence.table[candidates[metacell, index] & ROW_MASK], np.int32(0)
            for word in range(DIRECTION_WORD_COUNT):
                total = np.int32(total + query[word] * partner[word])
            logits[index] = population_logits[np.uint32(partner[POPULATION])] + _NEIGHBOR_SLOPE * (total >> 16)
            numbers[index], masks[index] = partner[PAIR_NUMBER], partner[LINEAGE_MASK]
        for cell in range(np.uint64(bounds[metacell, 0]), np.uint64(bounds[metacell, 1])):
            similarity, index = choices[cell] // CANDIDATE_COUNT, choices[cell] % CANDIDATE_COUNT
            if similarity < min_similarity:
                continue
            if len(cell_masks) and cell_masks[cell] & masks[index] == 0 and cell_masks[cell] != FULL_MASK:
                codes[cell] = LINEAGE_CONFLICT
            else:
                code = (logits[index] + _SIMILARITY_SLOPE * similarity) >> _FRACTION_BIT_COUNT
                pair_numbers[cell], codes[cell] = numbers[index], min(max(code, 0), 255)


def judge_choices(choices: Array, cell_masks: Array, metacells: Metacells, evidence: Evidence, codes: Array) -> Array:
    """Return each cell's pair number, and overwrite the `codes` of those with a counterpart.

    Empty `cell_masks` permit any lineage.
    """
    pair_numbers, scratch = allocate_zeros(len(choices), np.uint32), np.empty((5, CANDIDATE_COUNT), np.int32)
    neighbors = freeze_array(metacells.neighbors, np.int32).view(np.uint32)
    metacells = metacells._replace(neighbors=neighbors, populations=freeze_array(metacells.populations, np.uint8))
    _judge_choices(choices, freeze_array(cell_masks, np.uint16), metacells, evidence, scratch, pair_numbers, codes)
    return pair_numbers
