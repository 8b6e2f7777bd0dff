"""Each cell's choice of a pair."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.candidates import CANDIDATE_COUNT, CandidateSearch
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.site.votes import Voter
from fedmatch.method.wire import UNIT_SCALE, decode_values
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.embedding import DIMENSION_COUNT, Chunk, Embedding
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import normalize_rows

_FIXED_POINT_SCALE = 2**20
_KEY_OFFSET = 8
"""Makes every sum of a dot product and a bias positive."""
_Pair = tuple[Array, Array]


class Choices(NamedTuple):
    """By cell. An empty cell has the similarity 0."""

    pairs: Array
    similarities: Array
    """The cosine with the partner's meta-cell, reduced if that is not compact."""


@compile_borrowing
def _multiply_vector(vector: Array, matrix: Array, product: Array) -> None:
    """Write `vector @ matrix`. With constant sizes the inner loop unrolls and the outer one is vectorised."""
    for candidate in range(CANDIDATE_COUNT):
        total = np.float32(0)
        for component in range(DIMENSION_COUNT):
            total += vector[component] * matrix[component * CANDIDATE_COUNT + candidate]
        product[candidate] = total


@compile_inlined
def _find_best_candidate(dots: Array, biases: Array) -> int:
    best_key = np.int32(0)
    for candidate in range(len(dots)):
        score = dots[candidate] + biases[candidate] + np.float32(_KEY_OFFSET)
        key = np.int32(np.int32(score * np.float32(_FIXED_POINT_SCALE)) * CANDIDATE_COUNT + candidate)
        best_key = max(best_key, key)
    return int(best_key) % CANDIDATE_COUNT


@compile_borrowing
def _choose_pairs(
    cells: Array, offsets: Array, candidates: Array, biases: Array, partners: Array, scratch: _Pair, outputs: _Pair
) -> None:
    """Write each cell's candidate of the largest sum of dot product and bias, and that dot product, to `outputs`.

    `scratch` holds the candidates' vectors of one meta-cell as flat columns, and its cells' dot products.
    """
    (matrix, dots), (pairs, similarities) = scratch, outputs
    for row in range(len(candidates)):
        for candidate in range(CANDIDATE_COUNT):
            partner = partners[candidates[row, candidate]]
            for component in range(DIMENSION_COUNT):
                matrix[component * CANDIDATE_COUNT + candidate] = partner[component]
        first, stop = offsets[row], offsets[row + 1]
        for cell in range(first, stop):
            _multiply_vector(cells[cell], matrix, dots[cell - first])
        for cell in range(first, stop):
            best = _find_best_candidate(dots[cell - first], biases[row])
            pairs[cell], similarities[cell] = candidates[row, best], dots[cell - first, best]


def choose_pairs(
    dataset: SiteDataset, embedding: Embedding, voter: Voter, pair_metacells: Array, final_state: Arrays
) -> Choices:
    """Let each cell choose among the pairs around its meta-cell and the exemplars of the partner's populations."""
    cell_count = len(dataset.cell_components)
    choices = Choices(np.zeros(cell_count, np.int32), np.zeros(cell_count, np.float32))
    compactness = decode_values(final_state["partner_compactness"], UNIT_SCALE)
    partners = normalize_rows(final_state["partner_vectors"].astype(np.float32))
    partners *= compute_power(compactness, METHOD.compactness_exponent)[:, None]
    pair_populations = final_state["partner_populations"]
    search = CandidateSearch(dataset.neighbors, pair_metacells, partners, pair_populations)

    def choose_chunk(chunk: Chunk) -> None:
        biases = voter.compute_biases(chunk.metacells)
        candidates = search.find_candidates(chunk.metacells.start, chunk.metacell_vectors, biases)
        biases = np.take_along_axis(biases, pair_populations[candidates], axis=1)
        scratch = (
            allocate_aligned((DIMENSION_COUNT * CANDIDATE_COUNT,), np.float32),
            allocate_aligned((np.diff(chunk.offsets).max(), CANDIDATE_COUNT), np.float32),
        )
        outputs = choices.pairs[chunk.cells], choices.similarities[chunk.cells]
        _choose_pairs(chunk.directions, chunk.offsets, candidates, biases, partners, scratch, outputs)

    embedding.embed_cells(choose_chunk, METHOD.metacell_weight)
    return choices
