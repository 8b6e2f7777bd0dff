"""The cell-level result in plain float64 numpy, for a run that leaves out no meta-cell."""

from typing import NamedTuple

import numpy as np
from scipy.special import expit, softmax

from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import compute_lineage_kernel, decode_populations

DIMENSION_COUNT, LOCAL_COUNT, EXEMPLAR_COUNT, MAX_VISITED_COUNT = 24, 24, 8, 256


def normalize_rows(rows):
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-12)


def decode_residuals(words, deviations):
    components = np.arange(min(len(deviations), 48))
    levels = words[:, components // 8] >> (4 * (components % 8 // 2) + 16 * (components % 2)) & 15
    residuals = np.zeros((len(words), len(deviations)))
    residuals[:, components] = (levels - 7.5) * words[:, -1:].view(np.float32) * deviations[components]
    return residuals


def compute_biases(dataset, state, directions, masks):
    """Return each meta-cell's bias for each pair."""
    partner = decode_populations(state, state["population_links"].shape[1])
    similarities = directions @ normalize_rows(partner.vectors[:, :DIMENSION_COUNT]).T
    sharpness = METHOD.vote_sharpness / (1 - similarities.max(axis=1).mean() + 0.03)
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


def list_local_pairs(metacell, neighbors, metacell_pairs):
    queue = [metacell]
    for expanded in queue:
        if sum(row in metacell_pairs for row in queue) >= LOCAL_COUNT or len(queue) >= MAX_VISITED_COUNT:
            break
        queue += [row for row in dict.fromkeys(neighbors[expanded].tolist()) if row not in queue]
    return [metacell_pairs[row] for row in queue if row in metacell_pairs][:LOCAL_COUNT]


class Comparison(NamedTuple):
    """Arrays of cells by pairs."""

    similarities: np.ndarray
    utilities: np.ndarray
    """A cell chooses the candidate with the largest."""
    is_candidate: np.ndarray


def get_cell_metacells(dataset):
    return np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))


def compare_cells(dataset, state, pair_metacells, exemplars, masks):
    loadings, metacells = (state["loadings"] * state["weights"])[:, :DIMENSION_COUNT], get_cell_metacells(dataset)
    vectors = (dataset.metacell_components - state["mean"]).astype(float) @ loadings
    residuals = decode_residuals(dataset.cell_residuals, dataset.component_deviations)
    cells = normalize_rows(residuals @ loadings + (1 + METHOD.metacell_weight) * vectors[metacells])
    partners = normalize_rows(state["partner_vectors"][:, :DIMENSION_COUNT])
    partners *= (state["partner_compactness"][:, None] / 127) ** METHOD.compactness_exponent
    biases = compute_biases(dataset, state, normalize_rows(vectors), masks)
    ranks = np.argsort(normalize_rows(vectors) @ partners[exemplars].T + biases[:, exemplars], axis=1)
    is_candidate, metacell_pairs = np.zeros(biases.shape, bool), {row: pair for pair, row in enumerate(pair_metacells)}
    for metacell, row in enumerate(is_candidate):
        row[list_local_pairs(metacell, dataset.neighbors, metacell_pairs)] = True
        row[exemplars[ranks[metacell, -EXEMPLAR_COUNT:]]] = True
    similarities = cells @ partners.T
    return Comparison(similarities, similarities + biases[metacells], is_candidate[metacells])


def compute_scores(dataset, state, pairs, similarities):
    """Return the `match_score` of each cell, given the pair that it chose and its similarity with that."""
    metacells, directions = (
        get_cell_metacells(dataset),
        normalize_rows(state["partner_vectors"][pairs, :DIMENSION_COUNT]),
    )
    means = np.add.reduceat(directions, dataset.metacell_offsets[:-1]) / np.diff(dataset.metacell_offsets)[:, None]
    agreements = (means[dataset.neighbors].mean(axis=1)[metacells] * directions).sum(axis=1)
    populations = dataset.metacell_populations[metacells]
    return expit(
        METHOD.score_intercept
        + METHOD.score_similarity_slope * np.maximum(similarities, 0)
        + METHOD.score_neighbor_slope * agreements
        + METHOD.score_link_slope * state["link_similarities"][populations, state["partner_populations"][pairs]]
        + METHOD.score_support_slope * state["support"][populations]
    )
