"""The HTML of the pages. A report is one file that needs no script and no network."""

import base64
from datetime import UTC, datetime
from statistics import fmean
from typing import TYPE_CHECKING

import jinja2

from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.report import charts
from fedmatch.report.summary import RunSummary

if TYPE_CHECKING:
    from fedmatch.report.cells import CellSummary
    from fedmatch.report.maps import CellMaps

CONTENT_SECURITY_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"

_CORRELATION_LABELS = {
    "mean_correlation": "Paired meta-cells",
    "canonical_correlations": "Canonical components",
    "mean_link_agreement": "Links",
}
_ENVIRONMENT = jinja2.Environment(
    loader=jinja2.PackageLoader("fedmatch.report", "assets"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_ENVIRONMENT.filters.update(
    data_url=lambda data, media_type: f"data:{media_type};base64,{base64.b64encode(data).decode()}",
    integer="{:,.0f}".format,
    decimal=lambda value, digit_count=2: "\N{EN DASH}" if value is None else f"{value:.{digit_count}f}",
    percent_of=lambda count, total: f"{count / max(total, 1):.1%}",
    utc_time=lambda seconds: f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M} UTC",
)


def render_report(run: RunSummary, cells: "CellSummary | None" = None, maps: "CellMaps | None" = None) -> str:
    """Return the page of `run`. `cells` and `maps` add the sections of one site."""
    reports = run.round_reports
    correlations = reports[-1].metrics.get("canonical_correlations", ()) if reports else ()
    mean_correlations = {
        label: [fmean(values) if (values := report.metrics.get(key)) else None for report in reports]
        for key, label in _CORRELATION_LABELS.items()
    }
    pair_counts = {"Pairs": [report.pair_count for report in reports]}
    return render_page(
        "report.html",
        run=run,
        cells=cells,
        maps=maps,
        mean_correlations=mean_correlations,
        correlations=correlations,
        correlation_chart=charts.draw_rounds("Mean correlation", mean_correlations) if reports else None,
        pair_chart=charts.draw_rounds("Meta-cell pairs", pair_counts) if reports else None,
        canonical_chart=charts.draw_canonical_correlations(correlations) if correlations else None,
    )


def render_page(template_name: str, **values: object) -> str:
    """Return a page that needs no script and no network."""
    return _ENVIRONMENT.get_template(template_name).render(content_security_policy=CONTENT_SECURITY_POLICY, **values)


def render_dashboard(researcher: str, run_count: int) -> str:
    """Return the dashboard's page without data; its script fetches the state."""
    template = _ENVIRONMENT.get_template("dashboard.html")
    return template.render(researcher=researcher, run_count=run_count, sample_size=DEFAULT_SAMPLE_SIZE)
