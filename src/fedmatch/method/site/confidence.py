"""Whether each cell keeps its choice, and the confidence in it.

A cell's code is its logit in steps of `1 / _CODES_PER_LOGIT`, or, if it is unmatched, the reason.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK
from fedmatch.lineages.reasons import LINEAGE_CONFLICT
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.candidates import CANDIDATE_COUNT
from fedmatch.method.site.choice import INDEX_LIMIT, MEAN_WIDTH, SIMILARITY_SCALE
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.site.groups import Groups
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    Record,
    Scratch,
    multiply_rows,
    pack_word,
)
from fedmatch.numerics.elementary import compute_sigmoid
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import freeze_array, prefetch_rows

_MIN_LOGIT, _CODES_PER_LOGIT, _MAX_CODE = -5, 32, 255
_FRACTION_BIT_COUNT = 20
_LOGIT_SCALE = _CODES_PER_LOGIT << _FRACTION_BIT_COUNT
_SIMILARITY_SLOPE = round(_LOGIT_SCALE * METHOD.score_similarity_slope / SIMILARITY_SCALE)
_NEIGHBOR_SLOPE = round(_LOGIT_SCALE * METHOD.score_neighbor_slope / (DIRECTION_NORM * DIRECTION_NORM))
_JUDGE_TYPE = np.dtype(
    [
        ("words", np.int32, (DIRECTION_WORD_COUNT, INDEX_LIMIT)),
        ("sums", np.int16, MEAN_WIDTH),
        ("prefetched", np.int64),
        *((name, np.int32, INDEX_LIMIT) for name in ("query", "dots", "link_logits", "logits", "numbers", "masks")),
        ("max_codes", np.int32, INDEX_LIMIT),
    ]
)
_SCRATCH = Scratch(_JUDGE_TYPE)


def compute_code_scores() -> Array:
    """Return the `match_score` of each code."""
    return compute_sigmoid(np.arange(_MAX_CODE + 1) / _CODES_PER_LOGIT + _MIN_LOGIT).astype(np.float16)


class Evidence(NamedTuple):
    table: Array
    means: Array
    """The mean direction of the partners that each meta-cell's cells chose."""
    population_logits: Array
    max_codes: Array
    """Both are int32[own population, partner's population]."""
    min_similarities: Array
    """For each own population, the similarity from which a cell is matched."""


def collect_evidence(final_state: Arrays, table: Array, means: Array, is_matched: Array) -> Evidence:
    support = final_state["support"]
    logits = METHOD.score_link_slope * final_state["link_similarities"] + METHOD.score_support_slope * support[:, None]
    logits += METHOD.score_intercept - _MIN_LOGIT + 0.5 / _CODES_PER_LOGIT
    min_similarities = np.where(is_matched, 1, 2 * SIMILARITY_SCALE)
    doubtful_code = np.count_nonzero(compute_code_scores() <= METHOD.max_doubtful_score) - 1
    max_codes = np.where(final_state["is_doubtful"], doubtful_code, _MAX_CODE).astype(np.int32)
    return Evidence(table, means, (_LOGIT_SCALE * logits).astype(np.int32), max_codes, min_similarities)


@compile_inlined
def _average_neighbors(judge: Record, neighbors: Array, means: Array) -> None:
    """Write the words of the mean of the `neighbors`' `means` to `query`."""
    for lane in range(MEAN_WIDTH):
        judge.sums[lane] = 0
    for start in range(0, len(neighbors) - 4, 5):
        a, b, c = means[neighbors[start]], means[neighbors[start + 1]], means[neighbors[start + 2]]
        d, e = means[neighbors[start + 3]], means[neighbors[start + 4]]
        for lane in range(MEAN_WIDTH):
            judge.sums[lane] += a[lane] + b[lane] + c[lane] + d[lane] + e[lane]
    for neighbor in neighbors[len(neighbors) - len(neighbors) % 5 :]:
        for lane in range(means.shape[1]):
            judge.sums[lane] += means[neighbor, lane]
    weight = np.float32(1) / np.float32(len(neighbors))
    for word in range(means.shape[1] // 2):
        low, high = judge.sums[word], judge.sums[MEAN_WIDTH // 2 + word]
        judge.query[word] = pack_word(weight * np.float32(high), weight * np.float32(low))


@compile_inlined
def _load_candidates(judge: Record, table: Array, rows: Array, population_logits: Array, max_codes: Array) -> None:
    for index in range(CANDIDATE_COUNT):
        partner = table[rows[index]]
        judge.link_logits[index] = population_logits[partner.population]
        judge.max_codes[index] = max_codes[partner.population]
        judge.numbers[index], judge.masks[index] = partner.pair_number, partner.lineage_mask
    for index in range(CANDIDATE_COUNT):
        partner = table[rows[index]]
        for word in range(DIRECTION_WORD_COUNT):
            judge.words[word, index] = partner.words[word]


@compile_borrowing
def _judge_choices(
    records: Array,
    table: Array,
    means: Array,
    population_logits: Array,
    max_codes: Array,
    min_similarities: Array,
    offsets: Array,
    bounds: Array,
    neighbors: Array,
    populations: Array,
    rows: Array,
    choices: Array,
    cell_masks: Array,
    pair_numbers: Array,
    codes: Array,
) -> None:
    judge = records[0]
    for group in range(len(rows)):
        population = populations[offsets[group]]
        judge.prefetched = prefetch_rows(means, neighbors[offsets[group] : offsets[group + 1]].reshape(-1))
        _load_candidates(judge, table, rows[group], population_logits[population], max_codes[population])
        min_choice = min_similarities[population] * INDEX_LIMIT
        for metacell in range(np.uint64(offsets[group]), np.uint64(offsets[group + 1])):
            _average_neighbors(judge, neighbors[metacell], means)
            multiply_rows(judge.query, judge.words, 0, judge.dots)
            for index in range(CANDIDATE_COUNT):
                judge.logits[index] = judge.link_logits[index] + _NEIGHBOR_SLOPE * (judge.dots[index] >> 16)
            for cell in range(np.uint64(bounds[metacell, 0]), np.uint64(bounds[metacell, 1])):
                choice = choices[cell]
                index = choice % INDEX_LIMIT
                if choice < min_choice:
                    continue
                if len(cell_masks) and cell_masks[cell] & judge.masks[index] == 0 and cell_masks[cell] != FULL_MASK:
                    codes[cell] = LINEAGE_CONFLICT
                else:
                    code = (judge.logits[index] + _SIMILARITY_SLOPE * (choice // INDEX_LIMIT)) >> _FRACTION_BIT_COUNT
                    pair_numbers[cell], codes[cell] = judge.numbers[index], min(max(code, 0), judge.max_codes[index])


def judge_choices(
    evidence: Evidence,
    groups: Groups,
    graph: SiteDataset,
    rows: Array,
    choices: Array,
    cell_masks: Array,
    codes: Array,
) -> Array:
    """Return each cell's pair number, and overwrite the `codes` of those with a counterpart.

    `rows` are those of the groups' candidates. Empty `cell_masks` permit any lineage.
    """
    pair_numbers, metacells = np.zeros(len(choices), np.uint32), groups.metacells
    _judge_choices(
        _SCRATCH.records,
        *evidence,
        groups.offsets,
        groups.bounds,
        freeze_array(graph.neighbors[metacells], np.int32).view(np.uint32),
        freeze_array(graph.metacell_populations[metacells], np.uint8),
        rows,
        choices,
        freeze_array(cell_masks, np.uint16),
        pair_numbers,
        codes,
    )
    return pair_numbers
