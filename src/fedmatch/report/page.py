"""The HTML of both pages. A run report is one file that needs no script and no network."""

import base64
from datetime import UTC, datetime
from typing import TYPE_CHECKING

import jinja2

from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.report import charts
from fedmatch.report.summary import RunSummary

if TYPE_CHECKING:
    from fedmatch.report.cells import CellSummary
    from fedmatch.report.maps import CellMaps

CONTENT_SECURITY_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"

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
    decimal=lambda value: "\N{EN DASH}" if value is None else f"{value:.2f}",
    percent_of=lambda count, total: f"{count / max(total, 1):.1%}",
    utc_time=lambda seconds: f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M} UTC",
)


def render_report(run: RunSummary, cells: "CellSummary | None" = None, maps: "CellMaps | None" = None) -> str:
    """Return the page of `run`. `cells` and `maps` add the sections of one site."""
    reports = run.round_reports
    correlations = reports[-1].metrics.get("canonical_correlations", ()) if reports else ()
    return _ENVIRONMENT.get_template("report.html").render(
        run=run,
        cells=cells,
        maps=maps,
        content_security_policy=CONTENT_SECURITY_POLICY,
        correlations=correlations,
        correlation_chart=charts.draw_correlations_by_round(reports) if reports else None,
        pair_chart=charts.draw_pairs_by_round(reports) if reports else None,
        canonical_chart=charts.draw_canonical_correlations(correlations) if correlations else None,
    )


def render_dashboard(researcher: str, run_count: int) -> str:
    """Return the dashboard's page without data; its script fetches the state."""
    template = _ENVIRONMENT.get_template("dashboard.html")
    return template.render(researcher=researcher, run_count=run_count, sample_size=DEFAULT_SAMPLE_SIZE)
