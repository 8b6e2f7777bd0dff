"""Rejected variants of the rounds; see journal/speed-rounds.md."""

import numpy as np

from fedmatch.method.alignment import align_scores
from fedmatch.numerics.linear_algebra import orthonormalize_columns
from fedmatch.numerics.structure import _find_populations
from fedmatch.numerics.vectors import average_groups, normalize_rows


def refine_with_one_exchange(block, loadings, side_index):
    """Whiten the previous loadings on the new pairs, exchange their scores, and fit to the partner's aligned ones."""
    whitening = block._whitening
    own_scores = block.encode_scores(whitening @ orthonormalize_columns(np.linalg.solve(whitening, loadings)))
    scores = [(yield own_scores)]
    scores.insert(side_index, own_scores)
    rotations, correlations = align_scores(scores)
    return block.fit_loadings(scores[1 - side_index] @ rotations[1 - side_index]), correlations


def align_directions(scores, penalties):
    """The lead gets neither the rows' lengths nor more than the diagonal of the penalty."""
    lengths = [np.sqrt(len(penalty) - np.trace(penalty)) for penalty in penalties]
    directions = [length * normalize_rows(values) for length, values in zip(lengths, scores, strict=True)]
    return align_scores(directions, [np.diag(penalty.diagonal()) for penalty in penalties])


def relax_targets(partner_scores, own_scores, correlations, round_index):
    """Move away from the previous model in the first rounds, and average with it in the last two."""
    return partner_scores + (-0.4 if round_index < 6 else 0.7) * correlations * own_scores


def recluster_kept_metacells(dataset, metacells, features):
    """Return new populations of the shared `metacells`, and their means of `features`."""
    populations = _find_populations(dataset.smoothed_components[metacells], dataset.metacell_masses[metacells])
    values = dataset.denoised_values[features][:, metacells].T
    return populations, average_groups(values, populations, populations.max() + 1)
