"""Every tuned value of the method, with its reason. journal/method-tuning.md has the measurements."""

from dataclasses import dataclass


@dataclass(frozen=True)
class MethodParameters:
    """A change of any value changes results, and so needs a new `ALGORITHM_VERSION`."""

    # Links
    protein_noise_factor: float = 1.6
    rna_noise_factor: float = 0.72
    """A link whose range over the populations is this many standard deviations of its cells has half the weight."""
    link_exponent: float = 0.6
    """The exponent is below 1, so that intermediate expression counts as present; the modalities saturate differently.
    """
    centering: float = 0.92
    """The share of a row's mean over the links that is removed. That mean is mostly cell size and background."""
    first_norm_floor: float = 0.16
    norm_floor: float = 0.03
    """Keeps a row that expresses nothing from becoming a unit vector of noise."""
    deviation_floor: float = 0.05
    deviation_exponent: float = 0.8
    """Links are divided by this power of their deviation over the pairs; 1 would amplify flat links."""
    agreement_offset: float = 0.09
    agreement_exponent: float = 1.35
    """A link weighs `(agreement + offset) ** exponent`. The offset lets a link recover from a poor start."""
    max_link_count: int = 128
    """The best links that enter a vector; it bounds the solver's dimension."""

    # Early assignments
    first_link_share: float = 0.82
    last_link_share: float = 0.33
    """The links' share of a dot product.

    Links stay in every round, because an embedding fitted to its own matchings drifts.
    """
    capacity_penalty: float = 0.04
    """The cost of using a row e times as often. At 0.2, a large population takes over a small neighbour."""
    jitter: float = 0.32
    """Keeps the next PLS from learning the chance agreement of single pairs."""
    local_threshold_weight: float = 0.7
    """The weight of a row's best similarity in its threshold, so that populations with weak links keep their pairs."""

    # PLS
    ridge: float = 0.08
    """The ridge relative to the mean variance; it bounds the gain of directions that few pivots determine."""
    weight_pole: float = 1.02
    weight_exponent: float = 0.63
    """A component of correlation r weighs `(r / (pole - r)) ** exponent`, a bounded signal-to-noise ratio."""

    # Cells
    metacell_weight: float = 0.3
    """The weight of its meta-cell's scores in a cell's coordinates; it averages out part of the cell's noise."""
    compactness_exponent: float = 1.9
    """A partner's similarity is scaled by this power of its compactness, so that cells avoid mixed meta-cells."""
    vote_sharpness: float = 1.2
    """Divided by the site's mean distance to the partner's populations: the noisier, the more abundance counts."""
    vote_link_weight: float = 0.24
    """The weight of the populations' link similarity in a vote; the embedding is arbitrary for populations without
    pivots.
    """
    lineage_similarity: float = 0.62
    lineage_width: float = 0.12
    """Populations above this cosine share their votes. Between subtypes, abundance misleads under a shift."""
    vote_weight: float = 0.26
    vote_floor: float = 0.12
    """A pair gains `weight * log(vote + floor)`. The floor lets a cell differ from the rest of its meta-cell."""
    lineage_size_exponent: float = 0.4
    """The exponent of the number of populations that share a vote, by which it is divided; it protects rare lineages.
    """
    link_weight: float = 0.2
    """The weight of the populations' link similarity in a cell's choice."""
    score_intercept: float = -3.72
    score_similarity_slope: float = 3.0
    score_neighbor_slope: float = 1.55
    score_link_slope: float = 1.5
    score_support_slope: float = 0.4
    """The logistic regression that gives `match_score`; see journal/method-support.md."""
    max_doubtful_score: float = 0.45
    """The highest `match_score` of a doubtful pair of populations. It keeps `match_label_score` under 0.7."""

    # Lineages; see journal/method-lineages.md
    max_unshared_share: float = 0.1
    """From this share of meta-cells without a lineage at the partner on, an undeclared run is inconclusive."""
    trace_ratio: float = 12
    """A lineage that is this many times rarer at the partner counts towards that share. Real pairs have up to 7.4."""
    max_trace_counterpart_share: float = 0.3
    """From this share on, any run is inconclusive if the partner's distinct meta-cells of those lineages are
    `trace_ratio` times rarer. See journal/lineage-traces.md."""
    trace_share_ratio: float = 0.43
    """A lineage that is called for this fraction of its share at the partner is dim, and not a trace."""
    max_missing_lymphocyte_share: float = 0.3
    """A share of an image's meta-cells.

    With a third of missing T cells, over a quarter of the RNA got wrong partners.
    """
    max_unchecked_share: float = 0.35
    """An undeclared run is inconclusive if more of a site's meta-cells are unknown. Real images have up to 0.25."""
    max_unconfirmed_share: float = 0.25
    """From this share of meta-cells whose lineage is unconfirmed at the partner on, a run is inconclusive."""
    confirming_share_ratio: float = 0.6
    """A lineage with weak evidence still counts as confirmed if it has this fraction of its share at the partner."""
    min_metacell_count: int = 20
    """The fewest meta-cells of the common lineages, at each site; as many as the smallest dataset has."""
    lineage_share: float = 0.25
    """The share of the permitted lineages in an early dot product."""
    lineage_conflict_penalty: float = 0.5
    """A cell's bias for a population of the partner falls by this times its share of conflicting lineages."""

    # Support and verdict
    max_p_value: float = 0.0075
    """The limit is also the chance that unrelated links pass.

    It is below 1 in 100 by more than the error of its estimate.
    """
    min_structure: float = 3.6
    """Refuses over 9 in 10 structureless datasets that pass by their links' ranges. Real datasets have 6 or more."""
    min_unchecked_structure: float = 5
    """The least structure for a run whose lineage check cannot run, so that only the links show a missing type."""
    typical_similarity: float = 0.7
    """The similarity of the signatures of good partners.

    Support is relative to a mean of this and the run's own level.
    """
    level_weight: float = 0.75
    """The weight of the run's level in that geometric mean.

    At 1, two sites without any common lineage would have full support.
    """
    signature_width: float = 0.25
    """Populations with signatures this close share their evidence, so that a lineage is judged as a whole."""
    abundance_weight: float = 0.2
    """Support falls by this if a lineage is e times rarer at the partner: a few stray cells are no counterpart."""
    max_subtype_deficit: float = 3.2
    subtype_deficit_weight: float = 0.6
    """Support falls by this for each deviation beyond the maximum by which one population is rarer at the partner."""
    min_support: float = 0.13
    """A population with less stays unmatched. Shared populations of the real datasets have more."""
    doubtful_support: float = 0.37
    """Good populations of tissue and absent ones of blood both have about this much."""
    confirming_difference: float = 1.0
    """The limit falls in proportion if the populations' shares typically differ by less, as a logarithm."""
    max_doubtful_share: float = 0.35
    """A run is inconclusive if more of a site's cells are matched with less support. Real datasets have under 0.2."""


METHOD = MethodParameters()
