"""What a run's reports say about the lineages of its two datasets. Every share is of a site's shared meta-cells."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedmatch.lineages.names import CALL_NAMES, LINEAGES, decode_lineages
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Side

OVERLAP_METRICS = tuple(
    f"{side}_{name}" for side in SIDES for name in ("lineages", "lineage_shares", "lineage_unshared", "lineage_doubts")
)


class SiteLineages(NamedTuple):
    lineages: tuple[str, ...]
    is_declared: bool
    is_callable: bool
    """Whether the tables recognise enough of the dataset's meta-cells to tell its lineages apart."""
    shares: dict[str, float]
    """By lineage or "unknown", without zeros."""
    unshared: dict[str, float]
    """The part of `shares` that has no lineage at the partner. A declared run leaves it out."""
    inseparable: tuple[str, ...] = ()
    """The `lineages` that the partner lacks, and for which this dataset has no features."""
    unconfirmed: tuple[str, ...] = ()
    """The declared lineages without a distinct population. Unknown meta-cells may be of these."""
    omitted: tuple[str, ...] = ()
    """Large detected lineages that the declaration lacks."""


class Overlap(NamedTuple):
    sites: dict[Side, SiteLineages]

    @property
    def is_declared(self) -> bool:
        """Whether the run is restricted to `common_lineages`. Otherwise it only checks the overlap."""
        return all(site.is_declared for site in self.sites.values())

    @property
    def common_lineages(self) -> tuple[str, ...]:
        return tuple(name for name in self.sites["protein"].lineages if name in self.sites["rna"].lineages)

    def describe_unshared(self, side: Side) -> list[str]:
        """Return a phrase for each lineage of `side` that the partner lacks, and one for unclear meta-cells."""
        partner, unshared = PARTNER_SIDES[side], self.sites[side].unshared
        missing = [name for name in LINEAGES if name in unshared and name not in self.sites[partner].lineages]
        phrases = [
            f"{name} ({unshared[name]:.1%} of the {side} meta-cells), which the {partner} dataset does not share"
            for name in missing
        ]
        phrases += [
            f"{name}, which the {partner} dataset does not share and no {side} population shows clearly"
            for name in self.sites[side].unconfirmed
            if name not in (*self.sites[partner].lineages, *missing)
        ]
        if unclear_share := sum(share for name, share in unshared.items() if name not in missing):
            phrases.append(f"{unclear_share:.1%} of the {side} meta-cells, which are not clearly of a common lineage")
        return phrases

    def describe_exclusions(self) -> list[str]:
        """Return a phrase for each part of a dataset that the run has left out, with the reason."""
        return [phrase for side in SIDES for phrase in self.describe_unshared(side)] if self.is_declared else []


def read_overlap(metrics: Mapping[str, Sequence[float]]) -> Overlap | None:
    """Decode the `metrics` of a run's first or final report. Return None if they have no lineages."""

    def read_shares(key: str) -> dict[str, float]:
        return {name: float(share) for name, share in zip(CALL_NAMES, metrics[key], strict=True) if share}

    def read_site(side: Side) -> SiteLineages:
        mask, is_declared, is_callable = metrics[f"{side}_lineages"]
        shares = read_shares(f"{side}_lineage_shares"), read_shares(f"{side}_lineage_unshared")
        doubts = (decode_lineages(int(value)) for value in metrics.get(f"{side}_lineage_doubts", ()))
        return SiteLineages(decode_lineages(int(mask)), bool(is_declared), bool(is_callable), *shares, *doubts)

    return Overlap({side: read_site(side) for side in SIDES}) if "protein_lineages" in metrics else None
