"""A site's half of a succeeded run, cell by cell, with the releases that it has received. It stays at the site."""

from collections.abc import Callable
from pathlib import Path

import anndata
import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.arrays import Array, decode_arrays
from fedmatch.errors import InputError
from fedmatch.files import replace_file
from fedmatch.site.catalog import list_registrations
from fedmatch.site.half import load_half
from fedmatch.site.layout import load_layout
from fedmatch.site.release_storage import StoredRelease, read_releases
from fedmatch.site.transfer import assign_labels, impute_genes

_STATUS_NAMES = ("unmatched", "propagated", "pivot")
_FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r])"


def _select_labels(releases: list[StoredRelease], column: str | None) -> StoredRelease | None:
    """Return the label release of `column`, or by default the newest."""
    columns = {release.request.names[0]: release for release in releases if release.request.kind == "labels"}
    if column is not None and column not in columns:
        raise InputError(f"this site has received no labels of column {column!r}; it has: {list(columns)}")
    return next(iter(columns.values()), None) if column is None else columns[column]


def _collect_genes(releases: list[StoredRelease]) -> dict[str, Array]:
    """Return each received gene's value for each pair. A slash would nest groups in an h5ad file."""
    genes: dict[str, Array] = {}
    for release in reversed(releases):
        if release.request.kind == "genes":
            names = (name.replace("/", "_") for name in release.request.names)
            genes.update(zip(names, decode_arrays(release.content.arrays)["values"].T, strict=True))
    return genes


def load_result(directory: Path, run_id: str, label_column: str | None = None) -> anndata.AnnData:
    """Return the half of the site in `directory`, in input order and with the input's cell names."""
    half = load_half(directory, run_id)
    record, dataset, cells = half.record, half.dataset, half.get_cells()
    releases = read_releases(load_layout(directory), run_id, record.commits[-1].version)
    stored_indices = np.empty(dataset.cell_count, np.intp)
    stored_indices[dataset.cell_order] = np.arange(dataset.cell_count)
    pairs = cells["pair"][stored_indices]
    scores = np.where(pairs < 0, np.float32("nan"), cells["score"][stored_indices])
    columns = {
        "match_pair": pairs,
        "match_status": pd.Categorical.from_codes(cells["status"][stored_indices], _STATUS_NAMES),
        "match_score": scores,
        "match_metacell": half.get_cell_metacells()[stored_indices],
    }
    description = {
        "run_id": run_id,
        "round": len(record.commits) - 1,
        "version": record.commits[-1].version,
        "spec": msgspec.json.encode(record.request.spec).decode(),
        "pair_metacells": half.get_pair_metacells(),
    }
    if release := _select_labels(releases, label_column):
        labels, label_scores = assign_labels(release.content, pairs, scores)
        columns["match_label"] = pd.Categorical.from_codes(labels, release.content.label_names)
        columns["match_label_score"] = label_scores
        description["label_column"] = release.request.names[0]
    cell_names = pd.Index(dataset.read_cell_names().to_numpy(zero_copy_only=False), dtype=object)
    result = anndata.AnnData(obs=pd.DataFrame(columns, index=cell_names), uns={"match": description})
    result.obsm["X_match"] = half.model.embed_cells(half.final_state).take(stored_indices, axis=0)
    if genes := _collect_genes(releases):
        pair_values = np.column_stack(list(genes.values()))
        imputed = impute_genes(pair_values, pairs, columns["match_metacell"], result.obsm["X_match"])
        result.obsm["match_imputed"] = pd.DataFrame(imputed, result.obs_names, list(genes))
    if (coordinates := dataset.read_coordinates()) is not None:
        result.obsm["spatial"] = np.array(coordinates)
    return result


def _build_table(result: anndata.AnnData) -> pa.Table:
    columns = {"cell": pa.array(result.obs_names, pa.string()), **result.obs}
    if "spatial" in result.obsm:
        columns["x"], columns["y"] = result.obsm["spatial"].T
    columns |= {f"imputed_{name}": values for name, values in result.obsm.get("match_imputed", {}).items()}
    return pa.table({name: pa.array(values, from_pandas=True) for name, values in columns.items()})


def _write_csv(result: anndata.AnnData, path: Path) -> None:
    """Text that a spreadsheet would evaluate as a formula gets a leading apostrophe."""
    table = _build_table(result)
    for index, name in enumerate(table.column_names):
        if name in ("cell", "match_label"):
            texts = pc.replace_substring_regex(table[name].cast(pa.string()), _FORMULA_PATTERN, r"'\1")
            table = table.set_column(index, name, texts)
    pyarrow.csv.write_csv(table, path)


def _write_parquet(result: anndata.AnnData, path: Path) -> None:
    embedding = result.obsm["X_match"]
    vectors = pa.FixedSizeListArray.from_arrays(embedding.ravel(), embedding.shape[1])
    metadata = {f"match_{name}": str(value) for name, value in result.uns["match"].items() if name != "pair_metacells"}
    table = _build_table(result).append_column("X_match", vectors).replace_schema_metadata(metadata)
    pyarrow.parquet.write_table(table, path, use_dictionary=["match_status", "match_label"])


_WRITERS: dict[str, Callable[[anndata.AnnData, Path], None]] = {
    ".h5ad": lambda result, path: result.write_h5ad(path),
    ".csv": _write_csv,
    ".parquet": _write_parquet,
}


def _check_output_path(directory: Path, output_path: Path) -> None:
    if output_path.suffix.lower() not in _WRITERS:
        raise InputError(f"the output {output_path} must end in one of {', '.join(_WRITERS)}")
    if output_path.is_dir() or not output_path.parent.is_dir():
        raise InputError(f"the output {output_path} must be a file in an existing directory")
    for registration in list_registrations(load_layout(directory)):
        if isinstance(registration.source, str) and Path(registration.source).resolve() == output_path.resolve():
            raise InputError(f"the output would overwrite the source of dataset {registration.info.name}")


def export_result(directory: Path, run_id: str, output_path: Path, label_column: str | None = None) -> None:
    """Write the result of `load_result` in the format that the suffix of `output_path` names."""
    _check_output_path(directory, output_path)
    result = load_result(directory, run_id, label_column)
    with replace_file(output_path) as temporary_path:
        _WRITERS[output_path.suffix.lower()](result, temporary_path)
