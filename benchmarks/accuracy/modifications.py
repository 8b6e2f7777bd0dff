"""Changes to a real input: some must not affect the result, and others must make the run fail."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from anndata import AnnData
from scipy import sparse

from benchmarks.accuracy.datasets import REAL_DATASETS
from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import ValueScale

_DETECTED_GENE_COUNT = 1000


class Context(NamedTuple):
    generator: np.random.Generator
    arcsinh_cofactor: float | None
    linked_genes: list[str]


Modification = Callable[[AnnData, Context], AnnData]


def _rename_cells(table: AnnData, context: Context) -> AnnData:
    table.obs_names = [f"{number:x}" for number in context.generator.choice(2**60, table.n_obs, replace=False)]
    return table


def _permute_values(table: AnnData, context: Context) -> AnnData:
    """Every feature keeps its distribution, but the cells have no types."""
    values = context.generator.permuted(table.to_df().to_numpy(), axis=0)
    table.X = sparse.csr_matrix(values) if sparse.issparse(table.X) else values
    return table


def _permute_gene_names(table: AnnData, context: Context) -> AnnData:
    """The cells keep their types, but each linked name denotes another, well-detected gene."""
    detection_counts = np.asarray((table.X > 0).sum(axis=0)).ravel()
    columns = np.argsort(-detection_counts, kind="stable")[:_DETECTED_GENE_COUNT]
    columns = np.union1d(columns, np.flatnonzero(table.var_names.isin(context.linked_genes)))
    columns = context.generator.permutation(columns)
    names = table.var_names.to_numpy(object).copy()
    names[columns] = names[np.roll(columns, 1)]
    table.var_names = names
    return table


def _transform_values(function: Callable[[Array, Context], Array]) -> Modification:
    """Apply `function` to the linear values, of which negative ones are set to 0."""

    def modify(table: AnnData, context: Context) -> AnnData:
        table.X = function(np.maximum(table.to_df().to_numpy(np.float64), 0), context).astype(np.float32)
        return table

    return modify


def _apply_gains(values: Array, context: Context) -> Array:
    return values * context.generator.lognormal(2, 1, values.shape[1])


def _apply_arcsinh(values: Array, context: Context) -> Array:
    return np.arcsinh(values / context.arcsinh_cofactor)


def _standardize(values: Array) -> Array:
    return (values - values.mean(axis=0)) / values.std(axis=0)


VALUE_SCALES: dict[str, Callable[[Array, Context], Array]] = {
    "counts": lambda values, _: np.rint(values),
    "linear": _apply_gains,
    "z-scored": lambda values, _: _standardize(values),
    "min-max": lambda values, _: (values - values.min(axis=0)) / np.ptp(values, axis=0),
    "arcsinh": _apply_arcsinh,
    "z-arcsinh": lambda values, context: _standardize(_apply_arcsinh(values, context)),
    "clr": lambda values, _: np.log1p(values) - np.log1p(values).mean(axis=1, keepdims=True),
}
MODIFIED_SCALES: dict[str | None, ValueScale] = {
    "linear": "intensities",
    "z-scored": "intensities",
    "min-max": "intensities",
    "arcsinh": "log",
    "z-arcsinh": "scaled",
    "clr": "scaled",
}
"""What a steward states for each of `VALUE_SCALES`."""
REORDERINGS: dict[str, Modification] = {
    "shuffled-rows": lambda table, context: table[context.generator.permutation(table.n_obs)].copy(),
    "sorted-rows": lambda table, _: table[np.argsort(table.obs["label"].to_numpy(str), kind="stable")].copy(),
    "renamed-cells": _rename_cells,
}
MODIFICATIONS: dict[str, Modification] = {
    **{name: _transform_values(function) for name, function in VALUE_SCALES.items()},
    **REORDERINGS,
    "third": lambda table, context: table[context.generator.integers(3, size=table.n_obs) == 1].copy(),
    "permuted-values": _permute_values,
    "permuted-names": _permute_gene_names,
}


def modify_table(table: AnnData, modification: str, seed: int, dataset_name: str, linked_genes: list[str]) -> AnnData:
    """Return the modified `table`, which has the column `label` and may be changed in place."""
    context = Context(np.random.default_rng(seed), REAL_DATASETS[dataset_name].arcsinh_cofactor, linked_genes)
    return MODIFICATIONS[modification](table, context)
