"""SVG charts of the committed rounds.

Only numbers and fixed titles reach matplotlib, which would interpret dollar signs in a name as mathtext.
"""

import io
import threading
from collections.abc import Callable, Mapping, Sequence

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, StrMethodFormatter

_SIZE_INCHES = 4.2, 2.5
"""A phone shows a chart at about this size, so its text keeps its own."""
_STYLE: dict = {
    "axes.axisbelow": True,
    "axes.edgecolor": "#9aa3af",
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.labelcolor": "#4b5563",
    "axes.prop_cycle": "cycler(color=['#1f5fa8', '#e08a1e', '#2c8c5a'])",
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


def _render_chart(x_label: str, y_label: str, draw: Callable[[Axes], object]) -> bytes:
    with _STYLE_LOCK, matplotlib.rc_context(_STYLE):
        figure, buffer = Figure(_SIZE_INCHES, layout="constrained"), io.BytesIO()
        axes = figure.add_subplot(xlabel=x_label, ylabel=y_label)
        draw(axes)
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
        figure.savefig(buffer, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    return buffer.getvalue()


def draw_rounds(y_label: str, series: Mapping[str, Sequence[float | None]]) -> bytes:
    """Plot one line for each entry of `series`; None marks a round without a value."""

    def draw(axes: Axes) -> None:
        for label, values in series.items():
            axes.plot(np.array(values, float), label=label, clip_on=False)
        axes.update_datalim([(0, 0), (1, 1)])
        axes.autoscale_view()
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.10g}"))
        axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=2, borderaxespad=0.2, columnspacing=1.2)

    return _render_chart("Round", y_label, draw)


def draw_canonical_correlations(correlations: Sequence[float]) -> bytes:
    def draw(axes: Axes) -> None:
        axes.bar(range(1, len(correlations) + 1), correlations, width=0.7)
        axes.set(xlim=(0.3, len(correlations) + 0.7), ylim=(0, 1.03))

    return _render_chart("Component", "Canonical correlation", draw)
