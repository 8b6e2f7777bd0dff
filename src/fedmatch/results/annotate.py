"""Copies a result into the user's own AnnData."""

from pathlib import Path

import anndata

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


def copy_fields(result: anndata.AnnData, data: anndata.AnnData) -> None:
    """Replace the fields of any earlier result in `data` by those of `result`, by cell name."""
    if not data.obs_names.is_unique:
        raise InputError("data has repeated cell names; call obs_names_make_unique() before taking a subset")
    indices = result.obs_names.get_indexer(data.obs_names)
    if len(unknown_names := data.obs_names[indices < 0]):
        raise InputError(
            f"{len(unknown_names)} of the {data.n_obs} cells are not in the result, such as {unknown_names[0]!r}; "
            f"the result's names are like {result.obs_names[0]!r}"
        )
    columns = {name: result.obs[name].array[indices] for name in result.obs if name.startswith("match_")}
    earlier_columns = ["match_label", "match_label_score", *data.uns.get("match", {}).get("columns", ())]
    data.obs = data.obs.drop(columns=earlier_columns, errors="ignore").assign(**columns)
    data.obsm["X_match"] = result.obsm["X_match"][indices]
    data.obsm.pop("match_imputed", None)
    if "match_imputed" in result.obsm:
        data.obsm["match_imputed"] = result.obsm["match_imputed"].iloc[indices].set_axis(data.obs_names)
    if "spatial" in result.obsm and "spatial" not in data.obsm:
        data.obsm["spatial"] = result.obsm["spatial"][indices]
    data.uns["match"] = {**result.uns["match"], "columns": list(columns)}
