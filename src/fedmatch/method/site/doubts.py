"""The pairs of populations whose matches get a capped score. No match changes. See journal/site-only-types.md."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import encode_lineages
from fedmatch.method.populations import CHOICE_SHARPNESS, Populations, choose_partners, compute_softmax, find_quantile
from fedmatch.numerics.vectors import compute_row_dots, normalize_rows, transform_rows

_EPITHELIAL_MASK = encode_lineages(("epithelial",))


class SitePopulations(NamedTuple):
    populations: Populations
    row_populations: Array
    row_masks: Array
    """The population and the offered lineages of some of the site's meta-cells."""

    def find_epithelium(self) -> Array:
        """Return whether each population may be epithelial."""
        return np.bincount(self.row_populations, self.row_masks & _EPITHELIAL_MASK, len(self.populations.shares)) > 0


def _measure_round_trips(own: Populations, partner: Populations, agreement: Array) -> tuple[Array, float]:
    """Return each own signature's similarity to the own ones that its partners resemble most.

    Also return the median similarity of a signature to those of its partners, which are of the other modality.
    """
    similarities = transform_rows(own.signatures, partner.signatures.T)
    choices = choose_partners(own, partner, agreement)
    counterparts = transform_rows(compute_softmax(CHOICE_SHARPNESS * similarities.T), own.signatures)
    round_trips = compute_row_dots(own.signatures, normalize_rows(transform_rows(choices, counterparts)))
    return round_trips, find_quantile(compute_row_dots(choices, similarities), np.sqrt(own.shares), 0.5)


def _find_displaced_populations(own: SitePopulations, partner: SitePopulations, agreement: Array) -> list[Array]:
    """Return for both sites whether each population's partners are the counterparts of a different population.

    Epithelium is exempt: tumours differ between patients, so another patient's clone is the best possible partner.
    """
    sites = own, partner
    trips = [_measure_round_trips(a.populations, b.populations, agreement) for a, b in (sites, sites[::-1])]
    limit = max(median for _, median in trips)  # A large type without a counterpart lowers its own site's median.
    return [(values < limit) & ~site.find_epithelium() for site, (values, _) in zip(sites, trips, strict=True)]


def find_doubtful_pairs(own: SitePopulations, partner: SitePopulations, agreement: Array) -> Array:
    """Return bool[own population, partner's population].

    A pair is doubtful if either population is displaced, or if one is CD4 and the other CD8 T cells. Under the
    partner's filter on types, so is every pair of a population whose partners are mostly of other types.
    """
    is_displaced, is_partner_displaced = _find_displaced_populations(own, partner, agreement)
    choices = choose_partners(own.populations, partner.populations, agreement)
    is_other_type = transform_rows(choices, partner.populations.type_shares[:, None]) < 0.5
    has_other_coreceptor = np.outer(own.populations.coreceptors, partner.populations.coreceptors) < 0
    return np.asarray(is_displaced[:, None] | is_partner_displaced | is_other_type | has_other_coreceptor)
