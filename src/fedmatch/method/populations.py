"""The model of which populations correspond: a population's support is the evidence that the partner has it."""

import math
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.links import compute_weighted_directions
from fedmatch.method.parameters import METHOD
from fedmatch.method.wire import FRACTION_SCALE, LINK_SCALE, UNIT_SCALE, decode_values, encode_values, get_array
from fedmatch.numerics.elementary import compute_exponential, compute_logarithm, compute_power, compute_sigmoid
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, transform_rows

CHOICE_SHARPNESS = 25
_MIN_OFFER = 0.1
"""If no population has more, the partner's filter selects a type that this site lacks."""
_MIN_LINEAGE_SHARE, _MIN_SUBTYPE_SHARE = 0.003, 0.005
_LEVEL_QUANTILE, _MIN_LEVEL = 0.8, 0.1
_SUBTYPE_LINK_SHARE, _SUBTYPE_SHARPNESS, _SUBTYPE_ITERATION_COUNT = 0.4, 20, 4
_DIFFERENCE_QUANTILE, _DISTANCE_FACTOR, _MIN_DISTANCE = 0.6, 3.0, 0.02


class Populations(NamedTuple):
    """One site's populations, a row for each."""

    shares: Array
    """Each population's share of the site's shared meta-cells."""
    links: Array
    """Standardised on the last pairs."""
    signatures: Array
    vectors: Array
    """The unit vector in the joint embedding."""
    selection: Array
    """The share of its meta-cells that the run's filter keeps. The lead replaces it by `measure_offers`."""
    type_shares: Array
    """The share of its meta-cells that have the types of the run's filter; 1 without a filter on types."""
    coreceptors: Array
    """1 for CD8 T cells, -1 for CD4 T cells, and otherwise 0."""

    def select_rows(self, rows: Array | slice) -> "Populations":
        return Populations(*(values[rows] for values in self))


_ENCODINGS: dict[str, tuple[float, type[np.integer]]] = {
    "shares": (FRACTION_SCALE, np.int16),
    "links": (LINK_SCALE, np.int8),
    "signatures": (UNIT_SCALE, np.int8),
    "vectors": (UNIT_SCALE, np.int8),
    "selection": (UNIT_SCALE, np.int8),
    "type_shares": (UNIT_SCALE, np.int8),
    "coreceptors": (1, np.int8),
}


def encode_populations(populations: Populations) -> Arrays:
    return {f"population_{name}": encode_values(getattr(populations, name), *code) for name, code in _ENCODINGS.items()}


def decode_populations(arrays: Arrays, link_count: int) -> Populations:
    count = len(get_array(arrays, "population_shares", np.int16, None))
    widths = {"links": [link_count], "signatures": [link_count], "vectors": [DIMENSION_COUNT]}
    return Populations(
        *(
            decode_values(get_array(arrays, f"population_{name}", data_type, count, *widths.get(name, ())), scale)
            for name, (scale, data_type) in _ENCODINGS.items()
        )
    )


def compute_softmax(logits: Array) -> Array:
    """Return the softmax of each row."""
    weights = compute_exponential(logits - logits.max(axis=1, keepdims=True))
    return weights / compute_row_dots(weights, np.ones_like(weights))[:, None]


def compare_links(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return the similarity of the weighted links of each own population to those of each of the partner's."""
    left, right = (compute_weighted_directions(populations.links, agreement) for populations in (own, partner))
    return transform_rows(left, right.T)


def compute_lineage_kernel(populations: Populations) -> Array:
    """Return, from 0 to 1, whether each two `populations` are of one lineage."""
    similarities = transform_rows(populations.vectors, populations.vectors.T)
    return compute_sigmoid((similarities - METHOD.lineage_similarity) / METHOD.lineage_width)


def choose_partners(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return, for each own population, the shares in which its cells would choose the partner's populations."""
    similarities = transform_rows(own.vectors, partner.vectors.T)
    return compute_softmax(
        CHOICE_SHARPNESS * (similarities + METHOD.link_weight * compare_links(own, partner, agreement))
    )


def find_quantile(values: Array, weights: Array, fraction: float) -> float:
    order = np.argsort(values, kind="stable")
    ends = np.cumsum(np.rint(weights[order] * FRACTION_SCALE).astype(np.int64))
    return float(values[order][np.searchsorted(ends, fraction * ends[-1])])


def _compare_shares(kernel: Array, votes: Array, shares: Array, min_share: float) -> Array:
    """Return the ratio of the partner's `votes` to the own `shares` around each population, each plus `min_share`."""
    vote_sums, share_sums = transform_rows(np.vstack([votes, shares]), kernel)
    return (vote_sums + min_share) / (share_sums + min_share)


def _share_evidence(own: Populations, values: Array) -> Array:
    """Average `values` over the populations with similar signatures."""
    logits = transform_rows(own.signatures, own.signatures.T) / METHOD.signature_width
    weights = compute_softmax(logits + compute_logarithm(own.shares + 1 / FRACTION_SCALE) / 2)
    return transform_rows(weights, values[:, None])[:, 0]


def measure_similarity(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return how well each own population's signature agrees with those of its partners; about 1 for a good one.

    Signatures are not fitted to the matching. The embedding and the weighted links are, and so they make two
    populations without a counterpart resemble each other.
    """
    similarities = transform_rows(own.signatures, partner.signatures.T)
    chosen = compute_row_dots(choose_partners(own, partner, agreement), similarities)
    level = max(
        find_quantile(chosen, np.sqrt(own.shares), _LEVEL_QUANTILE),
        find_quantile(similarities.max(axis=0), np.sqrt(partner.shares), _LEVEL_QUANTILE),
        _MIN_LEVEL,
    )
    scale = METHOD.typical_similarity * compute_power(
        np.array([level / METHOD.typical_similarity]), METHOD.level_weight
    )
    return _share_evidence(own, chosen) / scale


def _measure_lineage_deficit(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return by how much, as a logarithm, each own population's lineage is rarer at the partner."""
    votes = transform_rows(partner.shares[None], choose_partners(partner, own, agreement))
    ratios = _compare_shares(compute_lineage_kernel(own), votes, own.shares, _MIN_LINEAGE_SHARE)
    return _share_evidence(own, np.maximum(-compute_logarithm(ratios), 0))


def _fit_composition(own: Populations, partner: Populations, agreement: Array) -> tuple[Array, float]:
    """Return the log ratio of each own population's share at the partner to its share here, and their typical size.

    An EM algorithm fits the partner as a mixture of the own populations.
    """
    left, right = (
        np.hstack(
            [
                math.sqrt(1 - _SUBTYPE_LINK_SHARE) * populations.vectors,
                math.sqrt(_SUBTYPE_LINK_SHARE) * compute_weighted_directions(populations.links, agreement),
            ]
        )
        for populations in (own, partner)
    )
    logits = CHOICE_SHARPNESS * transform_rows(right, left.T)
    kernel = compute_exponential(_SUBTYPE_SHARPNESS * (transform_rows(left, left.T) - 1))
    log_shares, log_ratios = compute_logarithm(own.shares + 1 / FRACTION_SCALE), np.zeros(len(left), np.float32)
    for _ in range(_SUBTYPE_ITERATION_COUNT):
        votes = transform_rows(partner.shares[None], compute_softmax(logits + log_shares + log_ratios))
        log_ratios = compute_logarithm(_compare_shares(kernel, votes, own.shares, _MIN_SUBTYPE_SHARE))
    return log_ratios, find_quantile(np.abs(log_ratios), own.shares, _DIFFERENCE_QUANTILE)


def _measure_subtype_deficit(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return by how much each own population is rarer at the partner, in units of the run's typical difference.

    A missing subtype resembles its relatives, but no cell of the partner prefers it. That is evidence only if the two
    compositions agree elsewhere, and the looser the joint embedding is, the larger is the error of their fit.
    """
    log_ratios, typical = _fit_composition(own, partner, agreement)
    distance = 1 - compute_mean(transform_rows(own.vectors, partner.vectors.T).max(axis=1))
    error = _DISTANCE_FACTOR * max(distance, _MIN_DISTANCE)
    return -log_ratios / math.sqrt(typical * typical + error * error)


def estimate_support(
    own: Populations, partner: Populations, agreement: Array, is_declared: bool, is_mixed: bool
) -> Array:
    """Return the support of each own population, from 0 to 1.

    If `is_declared`, a rare lineage is no sign of absence. If a dataset `is_mixed`, neither is a rare subtype: mixing
    averages the subtypes that differ between donors, so that the two compositions seem to agree.
    """
    support = measure_similarity(own, partner, agreement)
    if not is_declared:
        support -= METHOD.abundance_weight * _measure_lineage_deficit(own, partner, agreement)
    if not is_mixed:
        excess = np.maximum(_measure_subtype_deficit(own, partner, agreement) - METHOD.max_subtype_deficit, 0)
        support -= METHOD.subtype_deficit_weight * excess
    return np.clip(support, 0, 1)


def find_doubtful_support(protein: Populations, rna: Populations, agreement: Array) -> float:
    """Return the support under which a match is doubtful.

    Weak links lower every support. If the two compositions agree closely, that confirms the matching without them.
    """
    difference = max(_fit_composition(*sides, agreement)[1] for sides in ((protein, rna), (rna, protein)))
    return METHOD.doubtful_support * min(difference / METHOD.confirming_difference, 1)


def find_selected_partners(own: Populations, partner: Populations, agreement: Array) -> Array:
    """Return whether the partner's filter keeps the counterpart of each own population.

    The limit is relative, because a filter that keeps a part of one population takes a small share of every choice.
    """
    offers = transform_rows(choose_partners(own, partner, agreement), partner.selection[:, None])[:, 0]
    return offers > max(offers.max() / 2, np.float32(_MIN_OFFER))
