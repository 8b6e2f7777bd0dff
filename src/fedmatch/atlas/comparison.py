"""Compares the sites' own labels in the researcher's map. Its axes depend on no label."""

from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd

from fedmatch.atlas.agreement import find_swapped_labels

_MIN_SHARE = 0.02
"""A label's least share of a dataset's shared meta-cells.

A rarer label is typically that of a single population, and is in no swap.
"""


class LabelComparison(NamedTuple):
    """The fields of `AtlasReport` with the same names."""

    label_table: pd.DataFrame
    agreement: pd.DataFrame
    outliers: pd.DataFrame


def _tabulate_labels(data: anndata.AnnData) -> pd.DataFrame:
    """Pair each labelled population with the nearest labelled one of each other dataset, and sum their shares."""
    is_labelled = data.obs["label"].notna().to_numpy()
    own, positions = data.obs.loc[is_labelled, ["dataset", "label", "share"]], data.obsm["X_atlas"][is_labelled]
    groups = own.groupby("dataset", observed=True).indices
    nearest = np.array([rows[(positions @ positions[rows].T).argmax(axis=1)] for rows in groups.values()], int).ravel()
    table = own.iloc[np.tile(np.arange(len(own)), len(groups))].assign(
        other_dataset=own["dataset"].array[nearest], other_label=own["label"].array[nearest]
    )
    columns = ["dataset", "label", "other_dataset", "other_label"]
    sums = table[table["dataset"] != table["other_dataset"]].groupby(columns, observed=True)["share"].sum()
    return sums.reset_index().astype(dict.fromkeys(columns, str) | {"share": float})


def _find_outliers(label_table: pd.DataFrame) -> pd.DataFrame:
    names, rows = sorted({*label_table["label"], *label_table["other_label"]}), []
    for dataset, table in label_table.groupby("dataset"):
        sums = table.groupby(["label", "other_label"])["share"].sum().unstack(fill_value=0)
        shares = sums.reindex(index=names, columns=names, fill_value=0).to_numpy() / table["other_dataset"].nunique()
        rows += [(dataset, *swap) for swap in find_swapped_labels(shares, names, shares.sum(axis=1) >= _MIN_SHARE)]
    return pd.DataFrame(rows, columns=["dataset", "label", "other_label"])


def compare_labels(data: anndata.AnnData) -> LabelComparison:
    """`data` is the result of `Client.load_atlas_map`."""
    table = _tabulate_labels(data)
    agreeing = table.assign(agreeing=table["share"] * (table["label"] == table["other_label"]))
    sums = agreeing.groupby(["dataset", "other_dataset"])[["agreeing", "share"]].sum()
    return LabelComparison(table, (sums["agreeing"] / sums["share"]).unstack(), _find_outliers(table))
