"""Copies a result into the user's own AnnData."""

import warnings
from collections.abc import Collection, Iterable, Mapping
from typing import Any, Protocol

import anndata
import pandas as pd

from fedmatch.errors import InputError
from fedmatch.results.lookup import ResultSource, has_all_cells

RUN_SUFFIXES = "pair", "status", "score", "metacell"
"""The columns that the result of every run has."""
_OPTIONAL_SUFFIXES = "label", "label_score", "population", "lineage", "local", "reason"
_MAX_FRAME_WIDTH = 4000
"""anndata lists the columns in an HDF5 attribute of at most 64 KiB, and has truncated its file when that fails."""
_IDENTIFYING_KEYS = "run_id", "researcher"
"""The `uns` entry of a run has the first, and that of an atlas the second."""


class TableContainer(Protocol):
    """A SpatialData object. fedmatch does not depend on its package."""

    @property
    def tables(self) -> Mapping[str, anndata.AnnData]: ...


def select_table(data: anndata.AnnData | TableContainer, source: ResultSource) -> anndata.AnnData:
    """Return `data` itself, or its only table, or the only one whose cells are all in `source`."""
    if isinstance(data, anndata.AnnData):
        return data
    if not hasattr(data, "tables"):
        raise InputError(f"data must be an AnnData or a SpatialData object, got {type(data).__name__}")
    names = list(data.tables)
    matches = [name for name in names if len(names) == 1 or has_all_cells(source, data.tables[name].obs_names)]
    if len(matches) != 1:
        raise InputError(
            f"{len(matches)} of the tables {names} of data have only cells of the result; pass data.tables[NAME]"
        )
    return data.tables[matches[0]]


def choose_keys(source: ResultSource, key_added: str | None) -> dict[str, str]:
    """Return the prefix that the fields with each prefix of `source` get."""
    if key_added is not None and not (isinstance(key_added, str) and key_added.isidentifier()):
        raise InputError(f"key_added must consist of letters, digits and underscores, got {key_added!r}")
    if key_added is not None and len(source.descriptions) > 1:
        raise InputError("key_added names one result, but the file has those of a run and of an atlas")
    return {prefix: key_added or prefix for prefix in source.descriptions}


def check_target(data: anndata.AnnData, name: str = "data", key: str = "match") -> None:
    """Raise `InputError` if `copy_fields` cannot write any result to `data`."""
    if data.is_view and data.isbacked:
        raise InputError(f"{name} is a view of a backed AnnData, which cannot be annotated; pass {name}.to_memory()")
    if not (data.obs_names if data.obs_names.inferred_type == "string" else data.obs_names.astype(str)).is_unique:
        raise InputError(f"{name} has repeated cell names; call obs_names_make_unique() before taking a subset")
    if not isinstance(entry := data.uns.get(key, {}), Mapping):
        raise InputError(
            f"{name}.uns[{key!r}] is of type {type(entry).__name__}, and the result would replace it; "
            "rename or delete that entry"
        )


def _fill_labels(labels: pd.Categorical, missing_label: str) -> pd.Categorical:
    if labels.isna().any() and missing_label not in labels.categories:
        labels = labels.add_categories(missing_label)
    return (labels.fillna(missing_label) if labels.isna().any() else labels).remove_unused_categories()


def _find_earlier_columns(data: anndata.AnnData, key: str) -> list[str] | None:
    """Return the columns of the result that `data` has under `key`, or None if it has no such result.

    An export has no list of the columns in `uns`, and a concatenation has no entry at all. The columns of a run
    identify it even then, but those of an atlas have the usual names of a mapping to any reference.
    """
    entry, names = data.uns.get(key, {}), set(map(str, data.obs))
    is_identified = any(name in entry for name in _IDENTIFYING_KEYS)
    if is_identified and "columns" in entry:
        return [name for name in map(str, entry["columns"]) if name.startswith(f"{key}_")]
    run_columns, atlas_columns = [f"{key}_{suffix}" for suffix in RUN_SUFFIXES], [f"{key}_label", f"{key}_label_score"]
    if "run_id" in entry or names.issuperset(run_columns):
        labels = [name for name in names if name.startswith(f"{key}_label_") and f"{name}_score" in names]
        optional_columns = (f"{key}_{suffix}" for suffix in _OPTIONAL_SUFFIXES)
        return [*run_columns, *optional_columns, *labels, *(f"{name}_score" for name in labels)]
    return atlas_columns if is_identified else None


def _find_ambiguous_labels(data: anndata.AnnData, key: str) -> list[str]:
    """Return the label columns that only their names attribute to an earlier result, and that repeat no other."""
    if "columns" in data.uns.get(key, {}):
        return []
    default, columns = f"{key}_label", _find_earlier_columns(data, key) or []

    def is_copy(name: str, original: str) -> bool:
        return original in data.obs and bool(data.obs[name].astype(object).equals(data.obs[original].astype(object)))

    labels = (name for name in sorted(columns) if name.startswith(f"{default}_") and f"{name}_score" in columns)
    return [name for name in labels if not (is_copy(name, default) and is_copy(f"{name}_score", f"{default}_score"))]


def list_suffixes(result: anndata.AnnData, prefix: str = "match") -> list[str]:
    """Return the names of the result's columns, without `prefix` and its underscore."""
    return [name.removeprefix(f"{prefix}_") for name in result.obs if name.startswith(f"{prefix}_")]


def check_fields_are_free(data: anndata.AnnData, key: str, suffixes: Iterable[str], name: str = "data") -> None:
    """Raise `InputError` if a result with the columns `suffixes` would replace anything but an earlier result."""
    earlier_columns, entry = _find_earlier_columns(data, key), data.uns.get(key, {})
    columns = (f"{key}_{suffix}" for suffix in suffixes)
    taken = [f"obs[{column!r}]" for column in columns if column in data.obs and column not in (earlier_columns or ())]
    if earlier_columns is None:
        taken += [f"obsm[{matrix!r}]" for matrix in (f"X_{key}", f"{key}_imputed") if matrix in data.obsm]
    if entry and not any(item in entry for item in _IDENTIFYING_KEYS):
        taken.append(f"uns[{key!r}]")
    if taken:
        raise InputError(
            f"the result would replace {', '.join(taken)} of {name}, which uns[{key!r}] does not record as an earlier "
            "result; rename or delete that, or pass another key_added to annotate"
        )


def check_result_fits(data: anndata.AnnData, key: str, suffixes: Collection[str], name: str = "data") -> None:
    """Like `check_fields_are_free`, with all `suffixes` of a result, so that the columns to delete are known too."""
    check_fields_are_free(data, key, suffixes, name)
    if labels := [item for item in _find_ambiguous_labels(data, key) if item.removeprefix(f"{key}_") not in suffixes]:
        raise InputError(
            f"{name}.uns[{key!r}] does not record whether an earlier result added the columns {labels} and their "
            "scores, which the new result lacks; rename them if they are your own, and otherwise delete them"
        )


def copy_fields(
    result: anndata.AnnData,
    data: anndata.AnnData,
    missing_label: str | None = None,
    prefix: str = "match",
    key: str | None = None,
) -> None:
    """Replace the fields under `key` in `data` by those with `prefix` of `result`, which has the same cells in order.

    It requires `check_result_fits`. `data` can share memory with `result` afterwards.
    With `missing_label`, the label columns have that value instead of NaN, and no category without a cell.
    """
    key, columns = key or prefix, dict[str, Any]()
    for name in (name for name in result.obs if name.startswith(f"{prefix}_")):
        values = result.obs[name].array
        if missing_label is not None and name.startswith(f"{prefix}_label") and isinstance(values, pd.Categorical):
            values = _fill_labels(values, missing_label)
        columns[key + name.removeprefix(prefix)] = values
    matrices = {f"X_{key}": result.obsm.get(f"X_{prefix}"), f"{key}_imputed": result.obsm.get(f"{prefix}_imputed")}
    earlier_columns = _find_earlier_columns(data, key) or []
    data.obs = data.obs.drop(columns=earlier_columns, errors="ignore").assign(**columns)
    for name in (*earlier_columns, *columns):  # scanpy and squidpy cache a colour for each category.
        data.uns.pop(f"{name}_colors", None)
    entry = dict(result.uns[prefix]) | ({"columns": list(columns)} if key != "atlas" else {})
    for name, matrix in matrices.items():
        data.obsm.pop(name, None)
        if isinstance(matrix, pd.DataFrame) and matrix.shape[1] > _MAX_FRAME_WIDTH:
            entry["imputed_names"], matrix = list(matrix.columns), matrix.to_numpy()
        elif isinstance(matrix, pd.DataFrame):
            matrix.index = data.obs_names
        if matrix is not None:
            data.obsm[name] = matrix
    if "spatial" in result.obsm and "spatial" not in data.obsm:
        data.obsm["spatial"] = result.obsm["spatial"]
    data.uns[key] = entry
    if "imputed_names" in entry:
        warnings.warn(
            f"`write_h5ad` cannot save a data frame of over {_MAX_FRAME_WIDTH:,} columns, so obsm['{key}_imputed'] is "
            f"an array, and uns[{key!r}]['imputed_names'] names its columns",
            stacklevel=3,
        )
