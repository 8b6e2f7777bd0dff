"""The cell-level finish: each cell's best pair and the confidence in it."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.site.candidates import CANDIDATE_COUNT, CandidateSearch
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.site.embedding import METACELL_WEIGHT
from fedmatch.method.wire import COMPONENT_COUNT, UNIT_SCALE
from fedmatch.numerics.embedding import Chunk, Embedding
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import compute_logarithm, normalize_rows

UNMATCHED, PROPAGATED, PIVOT = 0, 1, 2
_SHARPNESS = 12
_FIXED_POINT_SCALE = 2**20
_INTERCEPT, _SIMILARITY_SLOPE, _CONSENSUS_SLOPE, _SHIFT_SLOPE = -6.2, 3.45, 5.9, -1.4
"""A logistic regression of accuracy, fitted on the tuning datasets; see journal/method-confidence.md."""


class _Scratch(NamedTuple):
    """The memory of `_choose_pairs` for one meta-cell."""

    matrix: Array
    """The candidates' vectors as columns, flat."""
    dots: Array
    """By cell and candidate."""
    gram: Array
    gram_rows: Array
    """The meta-cell for which each row of `gram` was computed."""


def _allocate_scratch(cell_count: int) -> _Scratch:
    return _Scratch(
        allocate_aligned((COMPONENT_COUNT * CANDIDATE_COUNT,), np.float32),
        allocate_aligned((cell_count, CANDIDATE_COUNT), np.float32),
        allocate_aligned((CANDIDATE_COUNT, CANDIDATE_COUNT), np.float32),
        np.full(CANDIDATE_COUNT, -1, np.int64),
    )


@compile_borrowing
def _multiply_vector(vector: Array, matrix: Array, product: Array) -> None:
    """Write `vector @ matrix`. With constant sizes the inner loop unrolls and the outer one is vectorised."""
    for candidate in range(CANDIDATE_COUNT):
        total = np.float32(0)
        for component in range(COMPONENT_COUNT):
            total += vector[component] * matrix[component * CANDIDATE_COUNT + candidate]
        product[candidate] = total


@compile_inlined
def _find_best_candidate(dots: Array) -> int:
    """Return the index of the largest of `dots`, or -1 if none is positive."""
    best_key = np.int32(0)
    for candidate in range(len(dots)):
        key = np.int32(np.int32(dots[candidate] * np.float32(_FIXED_POINT_SCALE)) * CANDIDATE_COUNT + candidate)
        best_key = max(best_key, key)
    return int(best_key) % CANDIDATE_COUNT if best_key >= CANDIDATE_COUNT else -1


@compile_inlined
def _compute_consensus(dots: Array, best: int, projections: Array) -> float:
    origin, weight_sum, similarity_sum = dots[best] - np.float32(8 / _SHARPNESS), np.int32(0), np.int32(0)
    for candidate in range(len(dots)):
        weight = max((dots[candidate] - origin) * np.float32(_SHARPNESS / 8), np.float32(0.01))
        weight *= weight
        weight *= weight
        weight *= weight * np.float32(_FIXED_POINT_SCALE)
        weight_sum = np.int32(weight_sum + np.int32(weight))
        similarity_sum = np.int32(similarity_sum + np.int32(weight * projections[candidate]))
    return min(similarity_sum / (weight_sum * projections[best]), 1.0)


@compile_borrowing
def _choose_pairs(
    cells: Array, offsets: Array, candidates: Array, partners: Array, scratch: _Scratch, pairs: Array, evidence: Array
) -> None:
    """Write each cell's candidate of the largest dot product to `pairs`.

    `evidence[0]` receives that product. `evidence[1]` receives the consensus: the mean projection of the candidates
    on the chosen one, weighted by a softmax of their products. Reductions are in fixed point so that they vectorise.
    """
    matrix, dots, gram, gram_rows = scratch.matrix, scratch.dots, scratch.gram, scratch.gram_rows
    for row in range(len(candidates)):
        for candidate in range(CANDIDATE_COUNT):
            partner = partners[candidates[row, candidate]]
            for component in range(COMPONENT_COUNT):
                matrix[component * CANDIDATE_COUNT + candidate] = partner[component]
        first, stop = offsets[row], offsets[row + 1]
        for cell in range(first, stop):
            _multiply_vector(cells[cell], matrix, dots[cell - first])
        for cell in range(first, stop):
            pairs[cell] = _find_best_candidate(dots[cell - first])
        for cell in range(first, stop):
            best = pairs[cell]
            if best >= 0 and gram_rows[best] != row:
                _multiply_vector(partners[candidates[row, best]], matrix, gram[best])
                gram_rows[best] = row
        for cell in range(first, stop):
            best = pairs[cell]
            if best >= 0:
                pairs[cell], evidence[0, cell] = candidates[row, best], dots[cell - first, best]
                evidence[1, cell] = _compute_consensus(dots[cell - first], best, gram[best])


def _compute_confidence(evidence: Array, shift: float) -> Array:
    logits = _INTERCEPT + _SHIFT_SLOPE * shift + _SIMILARITY_SLOPE * evidence[0] + _CONSENSUS_SLOPE * evidence[1]
    odds = 1 + logits / 256
    for _ in range(8):  # (1 + x / 256) ** 256 replaces exp(x), which differs between CPUs.
        odds *= odds
    return odds / (1 + odds)


def match_cells(dataset: SiteDataset, embedding: Embedding, pair_metacells: Array, final_state: Arrays) -> Arrays:
    """Return each cell's "pair", "status" and "score".

    Scaling a partner's direction by its compactness gives the mean cosine with its single cells, so a cell prefers a
    homogeneous partner to a mixed one that lies in the same direction.
    """
    cell_count, support = len(dataset.cell_components), final_state["support"].astype(np.float32)
    pairs, status = np.full(cell_count, -1, np.int32), np.zeros(cell_count, np.uint8)
    scores = np.zeros(cell_count, np.float16)
    metacell_pairs = np.full(len(support), -1, np.int32)
    metacell_pairs[pair_metacells] = np.arange(len(pair_metacells))
    pivot_pairs = np.where(metacell_pairs < final_state["pivot_count"][0], metacell_pairs, -1)
    partners = normalize_rows(final_state["partner_vectors"].astype(np.float32))
    partners *= final_state["partner_compactness"][:, None] / np.float32(UNIT_SCALE)
    search = CandidateSearch(dataset.neighbors, metacell_pairs, partners)
    shift = float(compute_logarithm(support[support > 0]).std())

    def match_chunk(chunk: Chunk) -> None:
        candidates = search.find_candidates(chunk.metacells.start, chunk.metacell_vectors)
        chunk_pairs, sizes = pairs[chunk.cells], np.diff(chunk.offsets)
        evidence = np.zeros((2, len(chunk_pairs)), np.float32)
        scratch = _allocate_scratch(sizes.max())
        _choose_pairs(chunk.directions, chunk.offsets, candidates, partners, scratch, chunk_pairs, evidence)
        chunk_pairs[np.repeat(support[chunk.metacells] == 0, sizes)] = -1
        is_matched, is_pivot = chunk_pairs >= 0, chunk_pairs == np.repeat(pivot_pairs[chunk.metacells], sizes)
        status[chunk.cells] = np.where(is_matched, np.where(is_pivot, PIVOT, PROPAGATED), UNMATCHED)
        scores[chunk.cells] = np.where(is_matched, _compute_confidence(evidence, shift), 0)

    embedding.embed_cells(match_chunk, METACELL_WEIGHT)
    return {"pair": pairs, "status": status, "score": scores}
