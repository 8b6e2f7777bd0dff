"""The report of an atlas. It derives everything from the researcher's map, so it needs no further release."""

import json
import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.atlas.comparison import compare_labels
from fedmatch.lineages.overlap import SiteLineages
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.report.maps import color_by_label
from fedmatch.report.page import render_page
from fedmatch.storage.temporary import replace_private_file

_PLOT_SIZE, _PLOT_MARGIN = 500, 20
_MIN_RADIUS, _RADIUS_SCALE = 1.5, 30.0
_LISTED_LABEL_COUNT = 2
_LISTED_DATASET_COUNT = 7
"""A dataset's table of labels has a column for the others that agree least, so the page grows linearly."""


class _Plot(NamedTuple):
    caption: str
    dots: list[tuple[float, float, float, str, str]]
    """The position, radius, colour and title of each."""
    legend: list[tuple[str, str]]


class _LabelTable(NamedTuple):
    """One dataset's labels against those of the others."""

    datasets: list[str]
    cells: dict[str, dict[str, list[tuple[str, float]]]]
    """By label and other dataset, the most frequent labels there with their shares. The key "" pools all datasets."""

    @property
    def differing_labels(self) -> list[str]:
        return [label for label, row in self.cells.items() if row[""][0][0] != label]


def _draw_plot(caption: str, observations: pd.DataFrame, plane: Array, column: str) -> _Plot:
    names, colors, indices = color_by_label(observations[column])
    offsets = plane - (plane.min(axis=0) + plane.max(axis=0)) / 2
    positions = _PLOT_SIZE / 2 + offsets / max(np.ptp(plane, axis=0).max(), 1e-9) * (_PLOT_SIZE - 2 * _PLOT_MARGIN)
    radii = _MIN_RADIUS + _RADIUS_SCALE * np.sqrt(observations["share"].to_numpy())
    dots = [
        (x, y, radius, colors[index], f"{dataset}: {'no label' if pd.isna(label) else label}")
        for (x, y), radius, index, dataset, label in zip(
            positions, radii, indices, observations["dataset"], observations["label"], strict=True
        )
    ]
    return _Plot(caption, sorted(dots, key=lambda dot: -dot[2]), [(names[i], colors[i]) for i in np.unique(indices)])


def _create_label_tables(label_table: pd.DataFrame, agreement: pd.DataFrame) -> dict[str, _LabelTable]:
    tables = {
        str(name): _LabelTable(list(row.dropna().nsmallest(_LISTED_DATASET_COUNT).index), {})
        for name, row in agreement.iterrows()
    }
    columns = ["dataset", "label", "other_dataset"]
    listed = [(name, other) for name, table in tables.items() for other in table.datasets]
    is_listed = pd.MultiIndex.from_frame(label_table[["dataset", "other_dataset"]]).isin(listed)
    rows = pd.concat([label_table.assign(other_dataset=""), label_table[is_listed]])
    sums = rows.groupby([*columns, "other_label"])["share"].sum()
    shares = (sums / sums.groupby(level=columns).transform("sum")).sort_values(ascending=False, kind="stable")
    for name, label, other, other_label, share in (
        shares.groupby(level=columns).head(_LISTED_LABEL_COUNT).reset_index().itertuples(index=False)
    ):
        tables[name].cells.setdefault(label, {}).setdefault(other, []).append((other_label, share))
    return tables


@dataclass(frozen=True, repr=False)
class AtlasReport:
    """The tables of `fedmatch atlas report`. Every share is of a dataset's shared meta-cells."""

    status: AtlasStatus
    map: anndata.AnnData
    """The result of `Client.load_atlas_map`."""
    composition: pd.DataFrame
    """The share of each label (row) in each dataset (column). NaN if no population has it."""
    label_table: pd.DataFrame
    """The `share` of `dataset` with `label` whose nearest labelled population in `other_dataset` has `other_label`."""
    agreement: pd.DataFrame
    """The part of each row's labelled share that has the same label in the column's dataset."""
    outliers: pd.DataFrame
    """A row for each `dataset` that appears to swap `label` and `other_label`, compared with all others."""
    withheld: pd.DataFrame
    """By dataset: the `unlabelled_share` that it sent, and the `local_lineages` of which its floor shares no cell."""
    dropped_shares: pd.Series
    """By dataset, the share whose label the label map drops."""

    def render_html(self) -> str:
        """Return one page that needs no script and no network."""
        observations, description = self.map.obs, self.map.uns["atlas_map"]
        positions = np.asarray(self.map.obsm["X_atlas"]) - np.mean(self.map.obsm["X_atlas"], axis=0)
        components = positions @ np.linalg.eigh(positions.T @ positions)[1][:, ::-1]
        plots = [
            _draw_plot(f"By {column}, components {axis + 1} and {axis + 2}", observations, plane, column)
            for axis, plane in ((0, components[:, :2]), (2, components[:, 2:4]))
            for column in ("label", "dataset")
        ]
        return render_page(
            "atlas.html",
            report=self,
            status=self.status,
            warning=description.get("warning"),
            skipped=json.loads(description["skipped"]),
            remainders={
                "Without a label": self.withheld["unlabelled_share"],
                "Dropped by the label map": self.dropped_shares,
            },
            plot_size=_PLOT_SIZE,
            plots=plots,
            label_tables=_create_label_tables(self.label_table, self.agreement),
        )

    def write_html(self, path: str | os.PathLike[str]) -> None:
        with replace_private_file(Path(path)) as temporary_path:
            temporary_path.write_text(self.render_html(), encoding="utf-8")


def create_atlas_report(
    status: AtlasStatus, data: anndata.AnnData, lineages: Mapping[str, SiteLineages]
) -> AtlasReport:
    """`data` is the result of `Client.load_atlas_map`, and `lineages` are by dataset."""
    rows = data.obs.astype({"dataset": str, "label": object})
    unlabelled, dropped = (
        rows["share"].where(is_selected, 0).groupby(rows["dataset"]).sum()
        for is_selected in (rows["site_label"].isna(), rows["site_label"].notna() & rows["label"].isna())
    )
    composition = rows.groupby(["label", "dataset"])["share"].sum().unstack().reindex(columns=unlabelled.index)
    local_lineages = [lineages[name].local if name in lineages else () for name in unlabelled.index]
    withheld = pd.DataFrame({"unlabelled_share": unlabelled, "local_lineages": local_lineages})
    return AtlasReport(status, data, composition, *compare_labels(data), withheld, dropped)
