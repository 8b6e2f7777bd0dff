"""The quality verdict: a permutation test of whether held-out links agree, and else the closeness of the fit."""

import itertools
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.sampling import draw_sample, draw_uniform
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import (
    compute_norms,
    compute_similarities,
    divide_safely,
    normalize_rows,
    standardize_columns,
)

_MAX_LINK_COUNT = 40
_ROW_COUNT = 3000
_PERMUTATION_COUNT = 1999
_MAX_P_VALUES = ((16, 0.01), (13, 0.05), (9, 0.1), (7, 0.3), (0, 1.0))
"""By minimum link count. Few links have few permutations, and correct ones cannot reach a small p-value."""
_MAX_FIT_P_VALUE = 0.5
_MIN_FIT_ROW_COUNT = 500
"""Fewer rows coincide under any matching."""
_MIN_SPREAD_LINK_COUNT = 9
_MIN_CORRELATION_SPREAD = 0.09
"""Noise coincides with any partner. Its spread measured under 0.08, and that of real and simulated data over 0.17."""
_MIN_OVERLAP = 0.82
_MAX_DISTANCE_RATIO = 2.0
_VALUE_SCALE = 16
_MAX_RELATIVE_NORM = 2.0
"""Relative to the median row; a few outliers would otherwise dominate the third moments."""
_CONSTANT = 0.7
"""In standard deviations; its products with two links are the second moments."""


class Verdict(NamedTuple):
    agreement: float
    """The cosine between the two sites' moments."""
    null_agreement: float
    """The median of the same statistic with shuffled links."""
    required_agreement: float
    p_value: float
    max_p_value: float

    @property
    def is_significant(self) -> bool:
        return self.p_value <= self.max_p_value

    def describe_failure(self) -> str:
        return (
            f"held-out links agree no better than shuffled links (agreement {self.agreement:.3f}, required "
            f"{self.required_agreement:.3f}, p = {self.p_value:.3f}): the links are wrong or the datasets are unrelated"
        )

    def allows_fit_test(self, row_count: int) -> bool:
        """Return whether `Fit` may decide a run that is not significant, if the smaller sample has `row_count` rows."""
        return self.p_value <= _MAX_FIT_P_VALUE and row_count >= _MIN_FIT_ROW_COUNT


class Fit(NamedTuple):
    """How closely the two samples coincide in the joint embedding after the early rounds.

    A few good links among many useless ones do not reach significance, yet they can lead to the right matching. That
    one aligns the sizes and the inner structure of the populations, which wrong ones do not; the limits are empirical
    (journal/method-verdict.md).
    """

    overlap: float
    """The share of both samples that the partner supports."""
    distance_ratio: float
    """The distance to the nearest partner row, relative to the distance to the nearest row of the same site."""

    @property
    def is_close(self) -> bool:
        return self.overlap >= _MIN_OVERLAP and self.distance_ratio <= _MAX_DISTANCE_RATIO


def is_unstructured(links: Array) -> bool:
    """Return whether the correlations between a site's `links` vary too little for it to have populations."""
    if links.shape[1] < _MIN_SPREAD_LINK_COUNT:
        return False
    values = np.rint(standardize_columns(links[:_ROW_COUNT]) * _VALUE_SCALE)  # Integers make the product exact.
    correlations = values.T @ values / (len(values) * _VALUE_SCALE**2)
    return bool(correlations[np.triu_indices(len(correlations), 1)].std() < _MIN_CORRELATION_SPREAD)


def measure_fit(embeddings: list[Array], supports: list[Array]) -> Fit:
    """Compare the rows of both sides' `embeddings` that have an entry in `supports`."""
    vectors = [normalize_rows(embeddings[index][: len(supports[index])]) for index in range(2)]
    similarities = compute_similarities(*vectors)
    partner_distance = sum(1 - similarities.max(axis=axis).mean(dtype=float) for axis in range(2))
    own_distance = 0.0
    for rows in vectors:
        similarities = compute_similarities(rows, rows)
        np.fill_diagonal(similarities, -1)
        own_distance += 1 - similarities.max(axis=1).mean(dtype=float)
    overlap = sum(np.minimum(support, 1).mean(dtype=float) for support in supports) / 2
    return Fit(float(overlap), float(partner_distance / max(own_distance, 1e-6)))


def _compute_moments(links: Array, masses: Array, reliabilities: Array) -> Array:
    """Return the sum of each product of three columns. The columns are the links, followed by a constant."""
    values = links[draw_sample(masses, _ROW_COUNT, 0.5)].astype(np.float64)
    values = (values - values.mean(axis=0)) * (reliabilities * np.sqrt(reliabilities))
    norms = compute_norms(values)
    values *= np.minimum(1, divide_safely(_MAX_RELATIVE_NORM * np.median(norms), norms))[:, None]
    values = np.column_stack([values, np.full(len(values), _CONSTANT * values.std())])
    values = np.rint(divide_safely(values, values.std()) * _VALUE_SCALE)  # Integers make the products below exact.
    return np.stack([(values.T * column) @ values for column in values.T])


@compile_kernel
def _score_permutations(left: Array, right: Array, triples: Array, permutations: Array, scores: Array) -> None:
    for index in range(len(permutations)):
        order, total = permutations[index], 0.0
        for term in range(len(triples)):
            total += left[term] * right[order[triples[term, 0]], order[triples[term, 1]], order[triples[term, 2]]]
        scores[index] = total


def compute_verdict(links: list[Array], masses: list[Array], reliabilities: list[Array], seed: int) -> Verdict:
    """Test the standardised `links` of the protein and RNA samples against random re-pairings of markers and genes.

    Hold out one link, and couple all pairs of meta-cells with weight `(c + similarity on the other links) ** 2`. The
    covariance of the held-out link under that coupling is a sum of products of the two sites' second and third moments,
    so all links can be held out in turn, under thousands of permutations, without solving an assignment.
    """
    # Selecting by one side alone keeps the genes exchangeable under the null hypothesis.
    selected = np.sort(np.argsort(-reliabilities[0], kind="stable")[:_MAX_LINK_COUNT])
    count = len(selected)
    moments = [_compute_moments(links[i][:, selected], masses[i], reliabilities[i][selected]) for i in range(2)]
    triples = np.array(list(itertools.combinations_with_replacement(range(count + 1), 3)), np.uint8)
    first, second, third = triples.T
    has_two_links = np.where(third == count, (first < second) & (second < count), first < third)
    triples = triples[has_two_links]
    protein_terms, rna_terms = (values[tuple(triples.T)] for values in moments)

    permutations = np.tile(np.arange(count + 1, dtype=np.uint8), (_PERMUTATION_COUNT + 1, 1))
    permutations[1:, :count] = np.argsort(draw_uniform([seed], _PERMUTATION_COUNT, count), axis=1, kind="stable")
    scores = np.empty(len(permutations))
    _score_permutations(protein_terms, moments[1], triples, permutations, scores)
    protein_norm, rna_norm = (np.sqrt((terms * terms).sum()) for terms in (protein_terms, rna_terms))
    scores = divide_safely(scores, protein_norm * rna_norm)

    max_p_value = next(value for min_count, value in _MAX_P_VALUES if count >= min_count)
    ranked = np.sort(scores[1:])[::-1]
    required = ranked[min(int(max_p_value * len(scores)) - 1, len(ranked) - 1)]
    p_value = float((scores >= scores[0] - 1e-12).mean())
    return Verdict(float(scores[0]), float(np.median(ranked)), float(required), p_value, max_p_value)
