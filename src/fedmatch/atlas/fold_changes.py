"""Descriptive fold changes between the labels of an atlas's map. docs/atlas.md says why they have no p-value."""

import warnings

import anndata
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.floors import RESOLVED_PEAK_SHARE
from fedmatch.errors import InputError
from fedmatch.lineages.evidence import TYPICAL_GENE_LEVEL
from fedmatch.protocol.text import escape_text

_MAX_MISSING_SHARE = 0.1
_MIN_PSEUDOCOUNT = 0.01
"""On the normalised scale. A feature's resolution is added to it, because a lower mean may be withheld, not absent."""


def _average_rows(values: Array, weights: Array) -> tuple[Array, Array]:
    """Return the mean for each row of `weights`, and the share of NaN `values`. If that is large, the mean is NaN."""
    shares = weights / weights.sum(axis=1, keepdims=True)
    missing_shares = shares @ np.isnan(values)
    known_shares = np.where(missing_shares <= _MAX_MISSING_SHARE, 1 - missing_shares, np.nan)
    return shares @ np.nan_to_num(values) / known_shares, missing_shares


def _compare_labels(rows: anndata.AnnData, reference: str | None) -> pd.DataFrame:
    """Return the means of each label and of its reference, for the `rows` of one dataset."""
    codes, labels = pd.factorize(rows.obs["label"].astype(object))
    weights = (codes == np.arange(len(labels))[:, None]) * rows.obs["share"].to_numpy(np.float64)
    if reference is None:
        reference_weights = weights.sum(axis=0) - weights
    else:
        reference_weights = np.outer(labels != reference, weights[labels == reference].sum(axis=0))
    is_compared, values = reference_weights.any(axis=1), np.asarray(rows.X)
    means, missing_shares = _average_rows(values, weights[is_compared])
    reference_means, missing_reference_shares = _average_rows(values, reference_weights[is_compared])
    peaks = np.nan_to_num(values).max(axis=0)
    # A missing population can be the brightest one, so the pseudocount also covers its full expression.
    hidden_means = np.maximum(missing_shares, missing_reference_shares) * np.maximum(peaks, TYPICAL_GENE_LEVEL)
    pseudocounts = _MIN_PSEUDOCOUNT + RESOLVED_PEAK_SHARE * peaks + hidden_means
    changes = np.log2((means + pseudocounts) / (reference_means + pseudocounts))
    columns = {"mean": means.ravel(), "reference_mean": reference_means.ravel(), "log2_fold_change": changes.ravel()}
    index = pd.MultiIndex.from_product([labels[is_compared], rows.var_names], names=["label", "feature"])
    return pd.DataFrame(columns, index).dropna()


def _list_uncentered_datasets(data: anndata.AnnData) -> list[str]:
    """Z-scores have no ratio. A map of a release before 0.6.0 lacks `is_centered`, so only its values show them."""
    is_centered = (np.asarray(data.X) < 0).any(axis=1) | np.asarray(data.obs.get("is_centered", False))
    centered = list(data.obs["dataset"][is_centered].unique())
    if centered:
        message = f"fold changes omit {', '.join(centered)}: centred values, such as z-scores, have no ratio"
        warnings.warn(escape_text(message), stacklevel=3)
    return [name for name in data.obs["dataset"].unique() if name not in centered]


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
        both groups is compared on its own, unless it has centred values. ``log2_fold_change``, ``mean`` and
        ``reference_mean`` are averages over the ``dataset_count`` datasets, and ``min_log2_fold_change`` and
        ``max_log2_fold_change`` give their range.
    """
    if not {"dataset", "label", "share"}.issubset(data.obs) or not data.n_vars:
        raise InputError("fold changes need an atlas's map with genes or markers")
    labels = sorted(data.obs["label"].dropna().unique())
    if reference is not None and reference not in labels:
        raise InputError(f"the map has no label {reference!r}; it has: {', '.join(map(repr, labels))}")
    tables = [_compare_labels(data[data.obs["dataset"] == name], reference) for name in _list_uncentered_datasets(data)]
    if not (tables := [table for table in tables if len(table)]):
        raise InputError(
            "no dataset of the map has uncentred values of its genes or markers in two labels to compare; the floors "
            "may withhold them, and a site with z-scores has to prepare its counts or their logarithms"
        )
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
