"""The cell-level result in plain float64 numpy, for a run that leaves out no meta-cell."""

from typing import NamedTuple

import numpy as np
from scipy.special import expit, softmax

from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import compute_lineage_kernel, decode_populations

DIMENSION_COUNT, CANDIDATE_COUNT, POOL_SIZE, EXEMPLAR_COUNT, MAX_VISITED_COUNT = 24, 11, 48, 8, 256


def normalize_rows(rows):
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-12)


def decode_residuals(words, deviations):
    components = np.arange(min(len(deviations), 48))
    levels = words[:, components // 8] >> (4 * (components % 8 // 2) + 16 * (components % 2)) & 15
    residuals = np.zeros((len(words), len(deviations)))
    residuals[:, components] = (levels - 7.5) * words[:, -1:].view(np.float32) * deviations[components]
    return residuals


def compute_biases(dataset, state, vectors, centers, masks):
    """Return each meta-cell's bias for each pair. `centers` has the mean of its group's `vectors`."""
    partner = decode_populations(state, state["population_links"].shape[1])
    directions = normalize_rows(partner.vectors[:, :DIMENSION_COUNT]).T
    sharpness = METHOD.vote_sharpness / (1 - (normalize_rows(vectors) @ directions).max(axis=1).mean() + 0.03)
    similarities = normalize_rows(centers) @ directions
    links, kernel = state["link_similarities"][dataset.metacell_populations], compute_lineage_kernel(partner)
    logits = sharpness * (similarities + METHOD.vote_link_weight * links) + np.log(np.maximum(partner.shares, 1e-20))
    votes = (softmax(logits, axis=1) @ kernel + METHOD.vote_floor) / np.maximum(
        kernel.sum(axis=1), 1
    ) ** METHOD.lineage_size_exponent
    biases = (METHOD.vote_weight * np.log(votes) + METHOD.link_weight * links)[:, state["partner_populations"]]
    is_conflicting = (masks[:, None] & state["partner_lineages"] == 0) & (masks[:, None] % FULL_MASK > 0)
    for population in np.unique(state["partner_populations"]):
        pairs = state["partner_populations"] == population
        biases[:, pairs] -= METHOD.lineage_conflict_penalty * is_conflicting[:, pairs].mean(axis=1, keepdims=True)
    return biases


def list_pool(members, exemplars, neighbors, metacell_pairs):
    queue, pool = list(members), list(exemplars)
    for expanded in queue:
        pool = list(dict.fromkeys(pool + [metacell_pairs[row] for row in queue if row in metacell_pairs]))
        if len(pool) >= POOL_SIZE or len(queue) >= MAX_VISITED_COUNT:
            break
        queue += [row for row in dict.fromkeys(neighbors[expanded].tolist()) if row not in queue]
    return np.array(pool[:POOL_SIZE])


class Comparison(NamedTuple):
    """Arrays of cells by pairs."""

    similarities: np.ndarray
    """The similarities with the estimate of the cell's length."""
    exact_similarities: np.ndarray
    utilities: np.ndarray
    """A cell chooses the candidate with the largest. They are in units of the cosine."""
    is_candidate: np.ndarray
    """A candidate, or within the rounding of the last one."""
    is_certain: np.ndarray
    """A candidate, whatever the rounding."""
    is_pooled: np.ndarray


def get_cell_metacells(dataset):
    return np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))


def estimate_lengths(dataset, loadings, vectors, centers):
    """`vectors` and `centers` have a row for each cell."""
    deviations, words = dataset.component_deviations, dataset.cell_residuals
    embedded, steps = decode_residuals(words, deviations) @ loadings, words[:, -1].view(np.float32)
    even_squares = np.square(decode_residuals(words, np.ones(48))[:, ::2]).sum(axis=1)
    length = -(-dataset.cell_count // 16)
    sample = np.arange(dataset.cell_count) % length % 16 == 0
    gain = (np.square(embedded).sum(axis=1) / steps**2)[sample].sum() / (even_squares / steps**2)[sample].sum()
    squares = np.square(vectors).sum(axis=1) + gain * even_squares
    return np.sqrt(np.maximum(squares + 2 * (embedded * centers).sum(axis=1), 0.3 * squares))


def compare_cells(dataset, state, pair_metacells, exemplars, masks, group_offsets):
    loadings, metacells = (state["loadings"] * state["weights"])[:, :DIMENSION_COUNT], get_cell_metacells(dataset)
    vectors = (1 + METHOD.metacell_weight) * (dataset.metacell_components - state["mean"]).astype(float) @ loadings
    groups = np.split(np.arange(len(vectors)), group_offsets[1:-1])
    centers = np.repeat([vectors[members].mean(axis=0) for members in groups], np.diff(group_offsets), axis=0)
    variance = np.square(loadings * dataset.component_deviations[:, None])[:48].sum()
    typical_lengths = np.sqrt(np.square(vectors).sum(axis=1, keepdims=True) + variance)
    partners = normalize_rows(state["partner_vectors"][:, :DIMENSION_COUNT])
    partners *= (state["partner_compactness"][:, None] / 127) ** METHOD.compactness_exponent
    biases = compute_biases(dataset, state, vectors, centers, masks)
    ranks = np.argsort(normalize_rows(centers) @ partners[exemplars].T + biases[:, exemplars], axis=1)
    is_candidate, is_certain, is_pooled = np.zeros((3, *biases.shape), bool)
    metacell_pairs = {row: pair for pair, row in enumerate(pair_metacells)}
    for members in groups:
        pool = list_pool(members, exemplars[ranks[members[0], -EXEMPLAR_COUNT:]], dataset.neighbors, metacell_pairs)
        utilities = vectors[members] / typical_lengths[members] @ partners[pool].T + biases[np.ix_(members, pool)]
        gaps = (utilities.max(axis=1, keepdims=True) - utilities).min(axis=0)
        is_pooled[np.ix_(members, pool)] = True
        is_candidate[np.ix_(members, pool)] = gaps < np.sort(gaps)[:CANDIDATE_COUNT][-1] + 0.002
        is_certain[np.ix_(members, pool)] = gaps < np.sort(np.append(gaps, np.inf))[: CANDIDATE_COUNT + 1][-1] - 0.005
    cells = decode_residuals(dataset.cell_residuals, dataset.component_deviations) @ loadings + vectors[metacells]
    dots = cells @ partners.T
    return Comparison(
        np.minimum(dots / estimate_lengths(dataset, loadings, vectors[metacells], centers[metacells])[:, None], 1),
        normalize_rows(cells) @ partners.T,
        (dots + (biases * typical_lengths)[metacells]) / np.linalg.norm(cells, axis=1, keepdims=True),
        is_candidate[metacells],
        is_certain[metacells],
        is_pooled[metacells],
    )


def compute_scores(dataset, state, pairs, similarities):
    """Return the `match_score` of each cell, given the pair that it chose and its similarity with that."""
    metacells, directions = (
        get_cell_metacells(dataset),
        normalize_rows(state["partner_vectors"][pairs, :DIMENSION_COUNT]),
    )
    means = np.add.reduceat(directions, dataset.metacell_offsets[:-1]) / np.diff(dataset.metacell_offsets)[:, None]
    agreements = (means[dataset.neighbors].mean(axis=1)[metacells] * directions).sum(axis=1)
    populations = dataset.metacell_populations[metacells]
    scores = expit(
        METHOD.score_intercept
        + METHOD.score_similarity_slope * np.maximum(similarities, 0)
        + METHOD.score_neighbor_slope * agreements
        + METHOD.score_link_slope * state["link_similarities"][populations, state["partner_populations"][pairs]]
        + METHOD.score_support_slope * state["support"][populations]
    )
    is_doubtful = state["is_doubtful"][populations, state["partner_populations"][pairs]]
    return np.minimum(scores, np.where(is_doubtful, METHOD.max_doubtful_score, 1))
