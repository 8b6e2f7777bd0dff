"""Descriptive fold changes between the labels of an atlas's map. docs/atlas.md says why they have no p-value."""

import anndata
import numpy as np
import pandas as pd

from fedmatch.errors import InputError

_PSEUDOCOUNT = 0.01
"""The pseudocount on the normalised scale. It bounds the ratio of a feature that one of the groups lacks."""


def _compare_labels(rows: anndata.AnnData, reference: str | None) -> pd.DataFrame:
    """Return the means of each label and of its reference, for the labelled `rows` of one dataset."""
    codes, labels = pd.factorize(rows.obs["label"].astype(object))
    weights = (codes == np.arange(len(labels))[:, None]) * rows.obs["share"].to_numpy(np.float64)
    if reference is None:
        reference_weights = weights.sum(axis=0) - weights
    else:
        reference_weights = np.outer(labels != reference, weights[labels == reference].sum(axis=0))
    is_compared, has_values = reference_weights.any(axis=1), ~np.isnan(rows.X[0])
    values = np.asarray(rows.X)[:, has_values]
    columns = {
        name: (item[is_compared] / item[is_compared].sum(axis=1, keepdims=True) @ values).ravel()
        for name, item in {"mean": weights, "reference_mean": reference_weights}.items()
    }
    index = pd.MultiIndex.from_product([labels[is_compared], rows.var_names[has_values]], names=["label", "feature"])
    table = pd.DataFrame(columns, index)
    positive_means = table.where(table >= 0) + _PSEUDOCOUNT  # Z-scores have no ratio.
    return table.assign(log2_fold_change=np.log2(positive_means["mean"] / positive_means["reference_mean"]))


def compute_fold_changes(data: anndata.AnnData, reference: str | None = None) -> pd.DataFrame:
    """Compare each label of an atlas's map with the label `reference`, or with all other labels.

    Parameters
    ----------
    data : AnnData
        A result of `Client.load_atlas_map` or of ``fedmatch atlas export``, or some of its rows or columns.
    reference : str, optional
        A value of ``data.obs["label"]``.

    Returns
    -------
    DataFrame
        By label and feature, with the largest fold change of each label first. Each dataset that has the feature and
        both groups is compared on its own. ``log2_fold_change``, ``mean`` and ``reference_mean`` are averages over the
        ``dataset_count`` datasets, and ``min_log2_fold_change`` and ``max_log2_fold_change`` give their range.
    """
    if not {"dataset", "label", "share"}.issubset(data.obs) or not data.n_vars:
        raise InputError("fold changes need an atlas's map with genes or markers")
    labels = sorted(data.obs["label"].dropna().unique())
    if reference is not None and reference not in labels:
        raise InputError(f"the map has no label {reference!r}; it has: {', '.join(map(repr, labels))}")
    datasets = data.obs["dataset"].where(data.obs["label"].notna())
    tables = [_compare_labels(data[datasets == name], reference) for name in datasets.dropna().unique()]
    if not (tables := [table for table in tables if len(table)]):
        raise InputError("no dataset of the map has values of its genes or markers in two labels to compare")
    groups = pd.concat(tables).groupby(level=["label", "feature"])
    table = groups.agg(
        log2_fold_change=("log2_fold_change", "mean"),
        min_log2_fold_change=("log2_fold_change", "min"),
        max_log2_fold_change=("log2_fold_change", "max"),
        mean=("mean", "mean"),
        reference_mean=("reference_mean", "mean"),
        dataset_count=("mean", "size"),
    )
    return table.sort_values(["label", "log2_fold_change"], ascending=[True, False], kind="stable")
