"""The report of an atlas. It derives everything from the researcher's map, so it needs no further release."""

import json
from typing import Any, NamedTuple

import anndata
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.report.maps import color_by_label
from fedmatch.report.page import render_page

_PLOT_SIZE, _PLOT_MARGIN = 500, 20
_MIN_RADIUS, _RADIUS_SCALE = 1.5, 30.0
_LISTED_LABEL_COUNT = 3


class _Plot(NamedTuple):
    caption: str
    dots: list[tuple[float, float, float, str, str]]
    """The position, radius, colour and title of each."""
    legend: list[tuple[str, str]]


class _LabelRow(NamedTuple):
    label: str
    others: list[tuple[str, float]]
    """The most frequent labels of its nearest populations in the other datasets, with their shares."""

    @property
    def is_differing(self) -> bool:
        return self.others[0][0] != self.label


def _draw_plot(caption: str, observations: pd.DataFrame, plane: Array, column: str) -> _Plot:
    names, colors, indices = color_by_label(observations[column])
    positions = _PLOT_MARGIN + (plane - plane.min(axis=0)) / max(np.ptp(plane, axis=0).max(), 1e-9) * (
        _PLOT_SIZE - 2 * _PLOT_MARGIN
    )
    radii = _MIN_RADIUS + _RADIUS_SCALE * np.sqrt(observations["share"].to_numpy())
    dots = [
        (x, y, radius, colors[index], f"{dataset}: {'no label' if pd.isna(label) else label}")
        for (x, y), radius, index, dataset, label in zip(
            positions, radii, indices, observations["dataset"], observations["label"], strict=True
        )
    ]
    return _Plot(caption, sorted(dots, key=lambda dot: -dot[2]), [(names[i], colors[i]) for i in np.unique(indices)])


def compare_labels(data: anndata.AnnData) -> pd.DataFrame:
    """Return each labelled population, with the label of its nearest labelled one in each other dataset.

    The columns are `dataset`, `label`, `share`, `other_dataset` and `other_label`.
    """
    is_labelled = data.obs["label"].notna().to_numpy()
    own = data.obs.loc[is_labelled, ["dataset", "label", "share"]].astype({"dataset": str, "label": str})
    positions, tables = (
        np.asarray(data.obsm["X_atlas"])[is_labelled],
        [own[:0].assign(other_dataset="", other_label="")],
    )
    for name, rows in own.groupby("dataset").indices.items():
        labels = own["label"].to_numpy()[rows][(positions @ positions[rows].T).argmax(axis=1)]
        tables.append(own.assign(other_dataset=name, other_label=labels)[own["dataset"] != name])
    return pd.concat(tables)


def _compute_shares(table: pd.DataFrame, rows: list[str], column: str) -> pd.Series:
    """Return the share of each value of `column` within each group of `rows`."""
    sums = table.groupby([*rows, column])["share"].sum()
    return sums / sums.groupby(level=rows).transform("sum")


def _summarize_agreement(comparison: pd.DataFrame) -> dict[str, Any]:
    agreeing = comparison.assign(agreeing=comparison["share"] * (comparison["label"] == comparison["other_label"]))
    sums = agreeing.groupby(["dataset", "other_dataset"])[["agreeing", "share"]].sum()
    shares, labels = _compute_shares(comparison, ["dataset", "label"], "other_label"), dict[str, list[_LabelRow]]()
    for (dataset, label), group in shares.groupby(level=["dataset", "label"]):
        others = group.droplevel(["dataset", "label"]).sort_values(ascending=False, kind="stable")
        labels.setdefault(dataset, []).append(_LabelRow(label, list(others.items())[:_LISTED_LABEL_COUNT]))
    return {"agreement": (sums["agreeing"] / sums["share"]).to_dict(), "labels": labels}


def render_atlas_report(status: AtlasStatus, data: anndata.AnnData) -> str:
    """`data` is the result of `Client.load_atlas_map`."""
    observations, description = data.obs, data.uns["atlas_map"]
    positions = np.asarray(data.obsm["X_atlas"]) - np.mean(data.obsm["X_atlas"], axis=0)
    plane = positions @ np.linalg.svd(positions, full_matrices=False)[2][:2].T
    composition = observations.groupby(["label", "dataset"], observed=True)["share"].sum()
    return render_page(
        "atlas.html",
        status=status,
        warning=description.get("warning"),
        skipped=json.loads(description["skipped"]),
        datasets=list(observations["dataset"].cat.categories),
        population_count=data.n_obs,
        plot_size=_PLOT_SIZE,
        plots=[_draw_plot(f"By {column}", observations, plane, column) for column in ("label", "dataset")],
        label_names=list(observations["label"].cat.categories),
        composition=composition.to_dict(),
        unlabelled=observations[observations["label"].isna()]
        .groupby("dataset", observed=True)["share"]
        .sum()
        .to_dict(),
        **_summarize_agreement(compare_labels(data)),
    )
