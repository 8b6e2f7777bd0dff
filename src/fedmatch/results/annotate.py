"""Copies a result into the user's own AnnData."""

from collections.abc import Mapping
from pathlib import Path
from typing import Protocol

import anndata
import pandas as pd
import pyarrow as pa
from anndata.io import read_elem

from fedmatch.arrays import Array
from fedmatch.datasets.sources.row_numbers import are_row_numbers
from fedmatch.datasets.store.manifest import format_name_prefix
from fedmatch.errors import InputError, convert_read_error
from fedmatch.storage.hdf5 import open_hdf5_file

_MAX_BATCH_NUMBER = 10_000
POSITIONAL_NAMES_KEY = "has_positional_names"
"""In the `uns` entry of a result whose cell names would denote other cells after a deletion of rows."""
_OPTIONAL_COLUMNS = (
    *("match_label", "match_label_score", "match_population"),
    *("match_lineage", "match_local", "match_reason"),
)


def read_export(path: Path) -> anndata.AnnData:
    if path.is_dir():
        raise InputError(f"{path} is a directory: pass an exported .h5ad file, or a site's directory and run_id")
    try:
        with open_hdf5_file(path) as file:
            result = read_elem(file) if "uns/match" in file or "uns/atlas" in file else None
    except OSError as error:
        raise convert_read_error(error, f"cannot read {path} as an h5ad file: {error}") from error
    if not isinstance(result, anndata.AnnData) or not list_prefixes(result):
        raise InputError(f"{path} is not an output of `fedmatch match` or `fedmatch site export`")
    return result


def list_prefixes(result: anndata.AnnData) -> list[str]:
    """Return `match` if `result` has the fields of a run, and `atlas` if it has those of an atlas."""
    has_fields = {"match": "X_match" in result.obsm, "atlas": "atlas_label" in result.obs}
    return [prefix for prefix in has_fields if has_fields[prefix] and isinstance(result.uns.get(prefix), Mapping)]


class TableContainer(Protocol):
    """A SpatialData object. fedmatch does not depend on its package."""

    @property
    def tables(self) -> Mapping[str, anndata.AnnData]: ...


def select_table(data: anndata.AnnData | TableContainer, result: anndata.AnnData) -> anndata.AnnData:
    """Return `data` itself, or its only table, or the only one whose cells are all in `result`."""
    if isinstance(data, anndata.AnnData):
        return data
    if not hasattr(data, "tables"):
        raise InputError(f"data must be an AnnData or a SpatialData object, got {type(data).__name__}")
    names = list(data.tables)
    matches = [name for name in names if len(names) == 1 or data.tables[name].obs_names.isin(result.obs_names).all()]
    if len(matches) != 1:
        raise InputError(
            f"{len(matches)} of the tables {names} of data have only cells of the result; pass data.tables[NAME]"
        )
    return data.tables[matches[0]]


def check_target(data: anndata.AnnData, name: str = "data", prefix: str = "match") -> None:
    """Raise `InputError` if `copy_fields` cannot write any result to `data`."""
    if data.is_view and data.isbacked:
        raise InputError(f"{name} is a view of a backed AnnData, which cannot be annotated; pass {name}.to_memory()")
    if not data.obs_names.astype(str).is_unique:
        raise InputError(f"{name} has repeated cell names; call obs_names_make_unique() before taking a subset")
    if not isinstance(entry := data.uns.get(prefix, {}), Mapping):
        raise InputError(
            f"{name}.uns[{prefix!r}] is of type {type(entry).__name__}, and the result would replace it; "
            "rename or delete that entry"
        )


def _fill_labels(labels: pd.Categorical, missing_label: str) -> pd.Categorical:
    if labels.isna().any() and missing_label not in labels.categories:
        labels = labels.add_categories(missing_label)
    return (labels.fillna(missing_label) if labels.isna().any() else labels).remove_unused_categories()


def _list_result_columns(data: anndata.AnnData) -> list[str]:
    """An export and a concatenation have no list in `uns`. A transferred column comes with its score."""
    listed_names = map(str, data.uns.get("match", {}).get("columns", ()))
    columns = [*_OPTIONAL_COLUMNS, *(name for name in listed_names if name.startswith("match_"))]
    for name in map(str, data.obs):
        if name.startswith("match_label_") and f"{name}_score" in data.obs:
            columns += [name, f"{name}_score"]
    return columns


def _check_batch_prefixes(result_names: pd.Index, cell_names: pd.Index) -> None:
    """The file of an added batch lacks the prefix of its names, so those can all be names of an earlier batch."""
    for prefix in map(format_name_prefix, range(1, _MAX_BATCH_NUMBER) if len(cell_names) else ()):
        if prefix + cell_names[0] in result_names and (result_names.get_indexer(prefix + cell_names) >= 0).all():
            raise InputError(
                f"the result has every cell name of data twice: as it is, and after {prefix!r} for an added batch. If "
                "data is that batch, put the prefix before its obs_names; otherwise concatenate the batches first"
            )


def _find_rows(result: anndata.AnnData, data: anndata.AnnData, prefix: str) -> Array | slice:
    """Return the rows of `result` for the cells of `data`: a slice for equal names, so that indexing copies nothing."""
    result_names, cell_names = result.obs_names, data.obs_names.astype(str)
    if cell_names.equals(result_names):
        return slice(None)
    if result.uns[prefix].get(POSITIONAL_NAMES_KEY) or are_row_numbers(pa.array(result_names, pa.string())):
        raise InputError(
            f"the {len(cell_names):,} cell names of data are not exactly the result's {len(result_names):,}, in the "
            "same order. Those are row numbers or numbered repetitions, which denote other cells once rows are "
            "deleted or sorted. Annotate the data as it was prepared, without any excluded or withdrawn cells and with "
            "its original obs_names, and take a subset afterwards; or give the source cell ids and repeat the run"
        )
    indices: Array = result_names.get_indexer(cell_names)
    if len(unknown_names := cell_names[indices < 0]):
        raise InputError(
            f"{len(unknown_names)} of the {len(cell_names)} cells are not in the result, such as {unknown_names[0]!r}; "
            f"the result's names are like {result_names[0]!r}"
        )
    _check_batch_prefixes(result_names, cell_names)
    return indices


def copy_fields(result: anndata.AnnData, data: anndata.AnnData, missing_label: str | None = None) -> None:
    """Replace the fields of any earlier result in `data` by those of `result`, by cell name.

    `data` can share memory with `result` afterwards.
    With `missing_label`, the label columns have that value instead of NaN, and no category without a cell.
    """
    check_target(data)
    indices = _find_rows(result, data, "match")
    columns = {name: result.obs[name].array[indices] for name in result.obs if name.startswith("match_")}
    for name, values in columns.items():
        if missing_label is not None and name.startswith("match_label") and isinstance(values, pd.Categorical):
            columns[name] = _fill_labels(values, missing_label)
    earlier_columns = _list_result_columns(data)
    data.obs = data.obs.drop(columns=earlier_columns, errors="ignore").assign(**columns)
    for name in earlier_columns:  # scanpy and squidpy cache a colour for each category.
        data.uns.pop(f"{name}_colors", None)
    data.obsm["X_match"] = result.obsm["X_match"][indices]
    data.obsm.pop("match_imputed", None)
    if "match_imputed" in result.obsm:
        data.obsm["match_imputed"] = result.obsm["match_imputed"].iloc[indices].set_axis(data.obs_names)
    if "spatial" in result.obsm and "spatial" not in data.obsm:
        data.obsm["spatial"] = result.obsm["spatial"][indices]
    data.uns["match"] = {**result.uns["match"], "columns": list(columns)}


def copy_atlas_fields(result: anndata.AnnData, data: anndata.AnnData, missing_label: str | None = None) -> None:
    """Like `copy_fields`, for the fields of an atlas. Those of a run stay."""
    check_target(data, prefix="atlas")
    indices = _find_rows(result, data, "atlas")
    columns = {name: result.obs[name].array[indices] for name in ("atlas_label", "atlas_label_score")}
    if missing_label is not None:
        columns["atlas_label"] = _fill_labels(columns["atlas_label"], missing_label)
    data.obs = data.obs.assign(**columns)
    data.uns.pop("atlas_label_colors", None)
    data.obsm.pop("X_atlas", None)
    if "X_atlas" in result.obsm:
        data.obsm["X_atlas"] = result.obsm["X_atlas"][indices]
    if "spatial" in result.obsm and "spatial" not in data.obsm:
        data.obsm["spatial"] = result.obsm["spatial"][indices]
    data.uns["atlas"] = dict(result.uns["atlas"])
