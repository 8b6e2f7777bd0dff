"""The numbers of a run report that the run record holds. They contain no cell-level data."""

import msgspec

from fedmatch.client import Client
from fedmatch.errors import UnavailableError
from fedmatch.lineages.overlap import Overlap, read_overlap
from fedmatch.lineages.unmatched import describe_unmatched_populations, has_unmatched_selection
from fedmatch.protocol.api import RunState, RunStatus
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES, RoundReport, Side, Spec

_MAX_METRIC_ERROR = 5e-5
"""The metrics of a `RoundReport` are rounded to four decimals."""


class QualityCheck(msgspec.Struct, frozen=True):
    """The statistics of the permutation test in `method.shard.link_test`."""

    agreement: float
    null_agreement: float
    required_agreement: float
    p_value: float
    max_p_value: float


class LinkAgreement(msgspec.Struct, frozen=True):
    protein: str
    genes: tuple[str, ...]
    agreement: float | None
    """None until the final round is committed."""


class MetacellCoverage(msgspec.Struct, frozen=True):
    side: Side
    metacell_count: int
    """All shared meta-cells, also those that a filter or the lineages leave out."""
    pair_count: int
    pivot_count: int
    excluded_count: int
    """The meta-cells without a common lineage."""
    is_exact: bool
    """Whether the record's rounded lineage shares determine `metacell_count` and `excluded_count` exactly."""


class PopulationSupport(msgspec.Struct, frozen=True):
    side: Side
    population: int
    """The value of `match_population` in that site's export."""
    share: float
    markers: tuple[str, ...]
    """The markers of the links that are highest in it."""
    partner: int
    """The most similar population of the other site."""
    support: float
    is_matched: bool
    is_selected: bool | None
    """Whether its site's filter, if any, selects a part of it. None if the run has not recorded that."""


class LineageShare(msgspec.Struct, frozen=True):
    side: Side
    lineage: str
    share: float
    """The lineage's share of that side's shared meta-cells."""
    unshared_fraction: float
    """The fraction of this lineage's meta-cells that have no lineage in common with the partner."""


class RunSummary(msgspec.Struct, frozen=True):
    run_id: str
    state: RunState | None
    """None for an unfinished run whose record comes from a site, because only servers know why it is unfinished."""
    rounds: int
    version: str | None
    run_seconds: float | None
    reason: str | None
    warning: str | None
    notice: str | None
    """A notice that a site has removed the run, or withdrawn a donor from its dataset."""
    waiting_for: tuple[str, ...]
    is_cancel_requested: bool
    is_removed: bool
    """Whether the researcher, or the stewards of both sites, have removed the run."""
    removed_sites: tuple[str, ...]
    """The sites whose stewards have removed their result."""
    withdrawal_sites: tuple[str, ...]
    """The sites that have withdrawn a donor from the run's dataset."""
    is_verdict_passed: bool | None
    """None until the final round is committed."""
    quality_check: QualityCheck | None
    researcher: str
    protein_site: str
    rna_site: str
    protein_dataset: str
    rna_dataset: str
    submitted_at: float
    spec: Spec
    round_reports: list[RoundReport]
    links: list[LinkAgreement]
    coverage: list[MetacellCoverage]
    """Empty unless the run succeeded."""
    populations: list[PopulationSupport]
    """The populations by side and ascending support. Empty until the last round is committed."""
    lineages: list[LineageShare]
    common_lineages: tuple[str, ...] | None
    unmatched_lineages: tuple[str, ...]
    """With `common_lineages`, as in `RunStatus`."""
    unmatched_populations: tuple[str, ...]
    has_unmatched_selection: bool
    """Whether some selected meta-cells have no counterpart: over a tenth, with those that lack a common lineage."""
    name: str | None


def fetch_summary(client: Client, run_id: str) -> RunSummary:
    try:
        status = client.get_status(run_id)  # First, so that the record is at least as recent as the status.
        return summarize_run(client.get_record(run_id), status)
    except UnavailableError as error:
        raise UnavailableError(
            f"No server can provide run {run_id} now, so its report cannot be created. Try again later, or run "
            f"`fedmatch run report {run_id} --site-directory DIR` at one of its sites.\nCause: {error}"
        ) from error


def summarize_run(record: RunRecord, status: RunStatus | None = None, removed_site: str | None = None) -> RunSummary:
    """Return the summary of `record`. `status` is used only if the record holds no definite outcome.

    `removed_site` has removed its result, although `record` may lack its notice: only a serving site signs one.
    """
    request, reports = record.request, [commit.report for commit in record.commits]
    final_report = reports[-1] if record.is_complete else None
    outcome = record.outcome if record.is_settled or record.has_result else None
    state_source = outcome or status
    removing_sites = {removed_site, *(notice.site for notice in record.notices if notice.kind == "removed")}
    withdrawal_sites = {notice.site for notice in record.notices if notice.kind == "withdrawn"}
    overlap = read_overlap(reports[0].metrics) if reports else None
    return RunSummary(
        run_id=record.run_id,
        name=request.name or None,
        state=state_source.state if state_source else None,
        rounds=len(reports),
        version=record.commits[-1].version if reports else None,
        run_seconds=round(state_source.run_seconds, 3) if state_source else None,
        reason=state_source.reason if state_source and state_source.state != "succeeded" else None,
        warning=record.warning,
        notice=record.notice_text,
        waiting_for=status.waiting_for if status and not outcome else (),
        is_cancel_requested=record.cancellation is not None,
        is_removed=record.tombstone is not None or removing_sites.issuperset(request.sites),
        removed_sites=tuple(site for site in request.sites if site in removing_sites),
        withdrawal_sites=tuple(site for site in request.sites if site in withdrawal_sites),
        is_verdict_passed=final_report.failure is None if final_report else None,
        quality_check=_find_quality_check(reports),
        researcher=request.researcher,
        protein_site=request.protein_site,
        rna_site=request.rna_site,
        protein_dataset=request.get_dataset_name("protein"),
        rna_dataset=request.get_dataset_name("rna"),
        submitted_at=record.submitted_at,
        spec=request.spec,
        round_reports=reports,
        links=_list_links(request.spec, final_report),
        coverage=_list_coverage(reports[-1], overlap) if outcome and outcome.state == "succeeded" else [],
        populations=[row for side in SIDES for row in _list_populations(request.spec, final_report, side)],
        lineages=_list_lineages(overlap) if overlap else [],
        common_lineages=overlap.common_lineages if overlap and overlap.is_declared else None,
        unmatched_populations=describe_unmatched_populations(request.spec, reports),
        has_unmatched_selection=has_unmatched_selection(request.spec, reports),
        unmatched_lineages=tuple(overlap.describe_exclusions(request.spec)) if overlap else (),
    )


def _list_lineages(overlap: Overlap) -> list[LineageShare]:
    return [
        LineageShare(side, name, share, site.unshared.get(name, 0.0) / share)
        for side, site in overlap.sites.items()
        for name, share in site.shares.items()
    ]


def _find_quality_check(reports: list[RoundReport]) -> QualityCheck | None:
    metrics = next((report.metrics for report in reports if "verdict" in report.metrics), None)
    return None if metrics is None else QualityCheck(*metrics["verdict"], *metrics["verdict_p_value"])


def _list_links(spec: Spec, final_report: RoundReport | None) -> list[LinkAgreement]:
    """Return the links by descending agreement, or in the spec's order if there is no agreement yet."""
    if final_report is None or "link_agreement" not in final_report.metrics:
        return [LinkAgreement(link.protein, link.genes, None) for link in spec.links]
    pairs = sorted(zip(spec.links, final_report.metrics["link_agreement"], strict=True), key=lambda pair: -pair[1])
    return [LinkAgreement(link.protein, link.genes, agreement) for link, agreement in pairs]


def _list_populations(spec: Spec, final_report: RoundReport | None, side: Side) -> list[PopulationSupport]:
    metrics = final_report.metrics if final_report else {}
    shares, partners, supports, matched, links = (
        metrics.get(f"{side}_population_{name}", ()) for name in ("shares", "partners", "support", "matched", "links")
    )
    markers, width = [spec.links[int(index)].protein for index in links], len(links) // max(len(shares), 1)
    flags = metrics.get(f"{side}_population_selected")
    selected = [
        bool(flags[index]) if flags else None if spec.get_filter(side) else True for index in range(len(shares))
    ]
    populations = (
        PopulationSupport(
            side=side,
            population=index,
            share=share,
            markers=tuple(markers[index * width : (index + 1) * width]),
            partner=int(partners[index]),
            support=supports[index],
            is_matched=bool(matched[index]) and selected[index] is not False,
            is_selected=selected[index],
        )
        for index, share in enumerate(shares)
    )
    return sorted(populations, key=lambda population: population.support)


def _get_excluded_shares(overlap: Overlap | None, side: Side) -> dict[str, float]:
    return overlap.sites[side].unshared if overlap and overlap.is_declared else {}


def _list_coverage(report: RoundReport, overlap: Overlap | None) -> list[MetacellCoverage]:
    """`report` counts only the meta-cells of common lineages, so the others are added from their shares."""
    rows = []
    for side, count in zip(SIDES, map(int, report.metrics.get("metacell_counts", ())), strict=False):
        excluded_shares = _get_excluded_shares(overlap, side)
        included_share = max(1 - sum(excluded_shares.values()), _MAX_METRIC_ERROR)
        total = round(count / included_share)
        is_exact = total * len(excluded_shares) * _MAX_METRIC_ERROR < 0.5 * included_share
        rows.append(MetacellCoverage(side, total, report.pair_count, report.pivot_count, total - count, is_exact))
    return rows
