"""A site's result as an AnnData, or as an h5ad, CSV or Parquet file."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import anndata
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.errors import InputError
from fedmatch.results.fields import ResultFields

_FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r])"


def _generate_elements(result: ResultFields) -> Iterator[tuple[str, Any]]:
    """Yield the named elements of the AnnData. The matrices are computed while the caller handles the others."""
    with ThreadPoolExecutor(1) as executor:
        arrays = executor.submit(lambda: (result.embedding, result.imputed_genes))
        cell_names = pd.Index(result.cell_names.to_numpy(zero_copy_only=False), dtype=object)
        yield "obs", pd.DataFrame(result.columns, cell_names, copy=False)
        yield "var", pd.DataFrame(index=pd.Index([], dtype=object))
        yield "uns", {"match": result.description}
        embedding, imputed_genes = arrays.result()
    matrices = {"X_match": embedding}
    if imputed_genes:
        matrices["match_imputed"] = pd.DataFrame(imputed_genes, cell_names, copy=False)
    if result.coordinates is not None:
        matrices["spatial"] = np.array(result.coordinates)
    yield "obsm", matrices


def build_anndata(result: ResultFields) -> anndata.AnnData:
    return anndata.AnnData(**dict(_generate_elements(result)))


def _write_h5ad(result: ResultFields, path: Path) -> None:
    """Write the elements directly: constructing an AnnData would hash millions of names that are known to be unique."""
    with h5py.File(path, "w") as file:
        file.attrs.update({"encoding-type": "anndata", "encoding-version": "0.1.0"})
        for name, element in _generate_elements(result):
            anndata.io.write_elem(file, name, element)


def _build_table(result: ResultFields) -> pa.Table:
    columns = dict(result.columns)
    if result.coordinates is not None:
        columns["x"], columns["y"] = result.coordinates.T
    columns |= {f"imputed_{name}": values for name, values in result.imputed_genes.items()}
    arrays = {name: pa.array(values, from_pandas=True) for name, values in columns.items()}
    return pa.table({"cell": result.cell_names, **arrays})


def _write_csv(result: ResultFields, path: Path) -> None:
    """Text that a spreadsheet would evaluate as a formula gets a leading apostrophe."""
    table = _build_table(result)
    for index, name in enumerate(table.column_names):
        if name == "cell" or pa.types.is_dictionary(table[name].type):
            texts = pc.replace_substring_regex(table[name].cast(pa.string()), _FORMULA_PATTERN, r"'\1")
            table = table.set_column(index, name, texts)
    pyarrow.csv.write_csv(table, path)


def _write_parquet(result: ResultFields, path: Path) -> None:
    vectors = pa.FixedSizeListArray.from_arrays(result.embedding.ravel(), result.embedding.shape[1])
    metadata = {f"match_{name}": str(value) for name, value in result.description.items() if name != "pair_metacells"}
    table = _build_table(result).append_column("X_match", vectors).replace_schema_metadata(metadata)
    pyarrow.parquet.write_table(table, path, use_dictionary=["match_status", "match_label"], write_statistics=False)


_WRITERS: dict[str, Callable[[ResultFields, Path], None]] = {
    ".h5ad": _write_h5ad,
    ".csv": _write_csv,
    ".parquet": _write_parquet,
}


def check_output_path(output_path: Path) -> None:
    if output_path.suffix.lower() not in _WRITERS:
        raise InputError(f"the output {output_path} must end in one of {', '.join(_WRITERS)}")
    if output_path.is_dir() or not output_path.parent.is_dir():
        raise InputError(f"the output {output_path} must be a file in an existing directory")


def write_result(result: ResultFields, path: Path, suffix: str) -> None:
    """Write to `path` in the format of `suffix`."""
    _WRITERS[suffix.lower()](result, path)
