"""SVG charts of the committed rounds.

Only numbers and fixed titles reach matplotlib, which would interpret dollar signs in a name as mathtext.
"""

import io
import threading
from collections.abc import Callable, Sequence

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, StrMethodFormatter

from fedmatch.protocol.spec import RoundReport

_STYLE: dict = {
    "axes.axisbelow": True,
    "axes.edgecolor": "#9aa3af",
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.labelcolor": "#4b5563",
    "axes.prop_cycle": "cycler(color=['#1f5fa8', '#e08a1e'])",
    "axes.spines.right": False,
    "axes.spines.top": False,
    "font.size": 9,
    "grid.color": "#e5e7eb",
    "legend.frameon": False,
    "lines.marker": "o",
    "lines.markersize": 3.5,
    "svg.hashsalt": "fedmatch",
    "xtick.color": "#4b5563",
    "ytick.color": "#4b5563",
}
_STYLE_LOCK = threading.Lock()
"""matplotlib's style is global, and the dashboard renders reports in several threads."""


def _render_chart(x_label: str, y_label: str, draw: Callable[[Axes], object], width_inches: float = 5.2) -> bytes:
    with _STYLE_LOCK, matplotlib.rc_context(_STYLE):
        figure, buffer = Figure((width_inches, 2.6), layout="constrained"), io.BytesIO()
        axes = figure.add_subplot(xlabel=x_label, ylabel=y_label)
        draw(axes)
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
        figure.savefig(buffer, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    return buffer.getvalue()


def draw_correlations_by_round(reports: Sequence[RoundReport]) -> bytes:
    def draw(axes: Axes) -> None:
        for key, label in (("mean_correlation", "Matched pairs"), ("canonical_correlations", "Canonical components")):
            series = {index: values for index, report in enumerate(reports) if (values := report.metrics.get(key))}
            axes.plot(list(series), [sum(values) / len(values) for values in series.values()], label=label)
        axes.set_ylim(0, 1.03)
        axes.legend(loc="lower right")

    return _render_chart("Round", "Mean correlation", draw)


def draw_pairs_by_round(reports: Sequence[RoundReport]) -> bytes:
    def draw(axes: Axes) -> None:
        axes.plot([report.pair_count for report in reports], label="Pairs")
        axes.plot([report.pivot_count for report in reports], label="Pivots")
        axes.set_ylim(0, 1.1 * max(1, *(report.pair_count for report in reports)))
        axes.yaxis.set_major_locator(MaxNLocator(5, integer=True))
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axes.legend()

    return _render_chart("Round", "Meta-cell pairs", draw)


def draw_canonical_correlations(correlations: Sequence[float]) -> bytes:
    def draw(axes: Axes) -> None:
        axes.bar(range(1, len(correlations) + 1), correlations, width=0.7)
        axes.set(xlim=(0.3, len(correlations) + 0.7), ylim=(0, 1.03))

    return _render_chart("Component", "Canonical correlation", draw, width_inches=10.6)
