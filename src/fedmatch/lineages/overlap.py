"""What a run's reports say about the lineages of its two datasets. Every share is of a site's shared meta-cells."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedmatch.lineages.names import CALL_NAMES, GRANULOCYTE, LINEAGES, decode_lineages
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Side, Spec

_METRIC_NAMES = ("shares", "unshared", "unshared_selection", "doubts", "local", "exemption", "distinct", "granulocytes")
OVERLAP_METRICS = tuple(
    key for side in SIDES for key in (f"{side}_lineages", *(f"{side}_lineage_{name}" for name in _METRIC_NAMES))
)
"""A new value needs a new key, because the previous release unpacks each of those that it knows."""

_ROUNDING_ERROR = 2e-4
"""A report's metrics have four decimals."""


class SiteLineages(NamedTuple):
    lineages: tuple[str, ...]
    is_declared: bool
    is_callable: bool
    """Whether the tables recognise enough of the dataset's meta-cells to tell its lineages apart."""
    shares: dict[str, float]
    """The shares by lineage or "unknown", without zeros."""
    unshared: dict[str, float]
    """The part of `shares` that has no lineage at the partner. A declared run leaves it out."""
    inseparable: tuple[str, ...] = ()
    """The `lineages` that the partner lacks, and whose cells this dataset's features do not all identify."""
    unconfirmed: tuple[str, ...] = ()
    """The declared lineages without a distinct population. Unknown meta-cells may be of these."""
    omitted: tuple[str, ...] = ()
    """Large detected lineages that the declaration lacks."""
    local: tuple[str, ...] = ()
    """The declared lineages that the site's donor floor keeps local."""
    unshared_selection: dict[str, float] | None = None
    """`unshared` among the meta-cells that the site's filter selects. None before algorithm version 5."""
    is_exempt: bool = False
    """Whether the tables do not apply to the dataset: it is declared so, or it has no feature of any lineage."""
    distinct: dict[str, float] | None = None
    """The part of `shares` that is not `unshared`, and whose call doublets or spillover would rarely imitate."""
    granulocytes: float = 0.0
    selected_granulocytes: float = 0.0
    """The parts of `unshared` and `unshared_selection` that are granulocytes, which the partner does not declare."""


class Overlap(NamedTuple):
    sites: dict[Side, SiteLineages]

    @property
    def is_declared(self) -> bool:
        """Whether the run is restricted to `common_lineages`. Otherwise it only checks the overlap."""
        return all(site.is_declared for site in self.sites.values())

    @property
    def common_lineages(self) -> tuple[str, ...]:
        return tuple(name for name in self.sites["protein"].lineages if name in self.sites["rna"].lineages)

    def get_excluded_shares(self, side: Side) -> dict[str, float]:
        """Return what the run leaves out of the meta-cells that the filter of `side` selects, as far as it is known."""
        site = self.sites[side]
        if not self.is_declared:
            return {}
        return site.unshared if site.unshared_selection is None else site.unshared_selection

    def describe_exclusions(self, spec: Spec) -> list[str]:
        """Return a phrase for each part of a dataset that the run has left out, with the reason."""
        sides = SIDES if self.is_declared else ()
        return [phrase for side in sides for phrase in self._describe_excluded_shares(side, spec)]

    def _describe_excluded_shares(self, side: Side, spec: Spec) -> list[str]:
        """Return a phrase for each lineage of `side` that the partner lacks, and one for unclear meta-cells."""
        site, partner, shares = self.sites[side], PARTNER_SIDES[side], self.get_excluded_shares(side)
        is_filtered = spec.get_filter(side) is not None and site.unshared_selection is not None
        subject = f"{'selected ' * is_filtered}{side} meta-cells"

        def describe_absence(name: str) -> str:
            if name in self.sites[partner].local:
                return f"which the donor floor keeps local at the {partner} site"
            return f"which the {partner} dataset does not share"

        missing = [name for name in LINEAGES if name in site.unshared and name not in self.sites[partner].lineages]
        phrases = [
            f"{name} ({shares[name]:.1%} of the {subject}), {describe_absence(name)}"
            for name in missing
            if name in shares
        ]
        phrases += [
            f"{name}, {describe_absence(name)} and no {side} population shows clearly"
            for name in site.unconfirmed
            if name not in (*self.sites[partner].lineages, *missing)
        ]
        phrases += [f"{name}, which the donor floor keeps local at the {side} site" for name in site.local]
        unclear_share = sum(share for name, share in shares.items() if name not in missing)
        if (share := site.selected_granulocytes) and "myeloid" not in missing:
            cause = f"which the {partner} dataset does not declare"
            phrases.append(f"{GRANULOCYTE} ({share:.1%} of the {subject}), {cause}")
            unclear_share -= share
        if unclear_share > _ROUNDING_ERROR:
            phrases.append(f"{unclear_share:.1%} of the {subject}, which are not clearly of a common lineage")
        return phrases


def read_overlap(metrics: Mapping[str, Sequence[float]]) -> Overlap | None:
    """Decode the `metrics` of a run's first or final report. Return None if they have no lineages."""

    def read_shares(key: str) -> dict[str, float]:
        return {name: float(share) for name, share in zip(CALL_NAMES, metrics[key], strict=True) if share}

    def read_site(side: Side) -> SiteLineages:
        mask, is_declared, is_callable = metrics[f"{side}_lineages"]
        shares = read_shares(f"{side}_lineage_shares"), read_shares(f"{side}_lineage_unshared")
        doubts = metrics.get(f"{side}_lineage_doubts", (0, 0, 0))
        inseparable, unconfirmed, omitted = (decode_lineages(int(value)) for value in doubts)
        site = SiteLineages(
            decode_lineages(int(mask)), bool(is_declared), bool(is_callable), *shares, inseparable, unconfirmed, omitted
        )
        if f"{side}_lineage_local" not in metrics:
            return site
        granulocytes, selected_granulocytes = metrics.get(f"{side}_lineage_granulocytes", (0.0, 0.0))
        return site._replace(
            local=decode_lineages(int(metrics[f"{side}_lineage_local"][0])),
            unshared_selection=read_shares(f"{side}_lineage_unshared_selection"),
            is_exempt=bool(metrics[f"{side}_lineage_exemption"][0]),
            distinct=read_shares(f"{side}_lineage_distinct") if f"{side}_lineage_distinct" in metrics else None,
            granulocytes=granulocytes,
            selected_granulocytes=selected_granulocytes,
        )

    return Overlap({side: read_site(side) for side in SIDES}) if "protein_lineages" in metrics else None
