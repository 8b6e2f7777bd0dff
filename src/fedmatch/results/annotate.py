"""Copies a result into the user's own AnnData."""

from pathlib import Path

import anndata
import pandas as pd

from fedmatch.errors import InputError


def read_export(path: Path) -> anndata.AnnData:
    if path.is_dir():
        raise InputError(f"{path} is a directory: pass an exported .h5ad file, or a site's directory and run_id")
    try:
        result = anndata.read_h5ad(path)
    except OSError as error:
        raise InputError(f"cannot read {path} as an h5ad file: {error}") from error
    if "match" not in result.uns or "X_match" not in result.obsm:
        raise InputError(f"{path} is not an output of `fedmatch match` or `fedmatch site export`")
    return result


def check_cell_names(data: anndata.AnnData, name: str = "data") -> None:
    if not data.obs_names.is_unique:
        raise InputError(f"{name} has repeated cell names; call obs_names_make_unique() before taking a subset")


def _fill_labels(labels: pd.Categorical, missing_label: str) -> pd.Categorical:
    if labels.isna().any() and missing_label not in labels.categories:
        labels = labels.add_categories(missing_label)
    return (labels.fillna(missing_label) if labels.isna().any() else labels).remove_unused_categories()


def copy_fields(result: anndata.AnnData, data: anndata.AnnData, missing_label: str | None = None) -> None:
    """Replace the fields of any earlier result in `data` by those of `result`, by cell name.

    With `missing_label`, the label columns have that value instead of NaN, and no category without a cell.
    """
    check_cell_names(data)
    indices = result.obs_names.get_indexer(data.obs_names)
    if len(unknown_names := data.obs_names[indices < 0]):
        raise InputError(
            f"{len(unknown_names)} of the {data.n_obs} cells are not in the result, such as {unknown_names[0]!r}; "
            f"the result's names are like {result.obs_names[0]!r}"
        )
    columns = {name: result.obs[name].array[indices] for name in result.obs if name.startswith("match_")}
    for name, values in columns.items():
        if missing_label is not None and name.startswith("match_label") and isinstance(values, pd.Categorical):
            columns[name] = _fill_labels(values, missing_label)
    earlier_columns = ["match_label", "match_label_score", *data.uns.get("match", {}).get("columns", ())]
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
