"""A site's result as an AnnData, or as an h5ad, CSV or Parquet file.

A file is written in parts, so the imputed values are never all in memory.
"""

import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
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
_VALUE_BYTES = np.dtype(np.float32).itemsize
_MAX_BATCH_ROW_COUNT = 2**20
_MAX_BATCH_BYTES = 2**27
"""Of the imputed values in the rows of a table that are written at once."""


def _generate_elements(result: ResultFields) -> Iterator[tuple[str, Any]]:
    """Yield the elements of the AnnData but the imputed values. The embedding is computed on a second thread."""
    with ThreadPoolExecutor(1) as executor:
        embedding = executor.submit(lambda: result.embedding)
        cell_names = pd.Index(result.cell_names.to_numpy(zero_copy_only=False), dtype=object)
        yield "obs", pd.DataFrame(result.columns, cell_names, copy=False)
        yield "var", pd.DataFrame(index=pd.Index([], dtype=object))
        yield "uns", {"match": result.description}
        matrices = {"X_match": embedding.result()}
    if result.imputed_names:
        matrices["match_imputed"] = pd.DataFrame(index=cell_names)
    if result.coordinates is not None:
        matrices["spatial"] = np.array(result.coordinates)
    yield "obsm", matrices


def build_anndata(result: ResultFields) -> anndata.AnnData:
    data = anndata.AnnData(**dict(_generate_elements(result)))
    if result.imputed_names:
        values = np.empty((data.n_obs, len(result.imputed_names)), np.float32, order="F")
        for tile in result.generate_imputed_tiles():
            values[tile.rows, tile.columns] = tile.values
        data.obsm["match_imputed"] = pd.DataFrame(values, data.obs_names, result.imputed_names, copy=False)
    return data


def _write_imputed_columns(result: ResultFields, frame: h5py.Group) -> None:
    frame.attrs["column-order"] = np.array(result.imputed_names, h5py.string_dtype())
    for name in result.imputed_names:
        column = frame.create_dataset(name, (len(result.cell_names),), np.float32)
        column.attrs.update({"encoding-type": "array", "encoding-version": "0.2.0"})
    for tile in result.generate_imputed_tiles():
        for name, values in zip(result.imputed_names[tile.columns], tile.values.T, strict=True):
            frame[name][tile.rows] = values


def _write_h5ad(result: ResultFields, path: Path) -> None:
    """Write the elements directly: constructing an AnnData would hash millions of names that are known to be unique."""
    # Before HDF5 1.8, the attribute that lists a data frame's columns could hold only 4,000 names.
    with h5py.File(path, "w", libver=("v108", "v108")) as file:
        file.attrs.update({"encoding-type": "anndata", "encoding-version": "0.1.0"})
        for name, element in _generate_elements(result):
            anndata.io.write_elem(file, name, element)
        del element  # It refers to the cell names, which are Python strings.
        if result.imputed_names:
            _write_imputed_columns(result, file["obsm/match_imputed"])


def _generate_tables(result: ResultFields, temporary_directory: Path) -> Iterator[pa.Table]:
    """Yield the table in batches of rows. The imputed values are computed by column, so they pass through a file."""
    columns = dict(result.columns)
    if result.coordinates is not None:
        columns["x"], columns["y"] = result.coordinates.T
    arrays = {name: pa.array(values, from_pandas=True) for name, values in columns.items()}
    table, row_count = pa.table({"cell": result.cell_names, **arrays}), len(result.cell_names)
    names = [*table.column_names, *(f"imputed_{name}" for name in result.imputed_names)]
    batch_size = min(_MAX_BATCH_BYTES // (_VALUE_BYTES * len(names)), _MAX_BATCH_ROW_COUNT)
    with tempfile.TemporaryFile(dir=temporary_directory) as file:  # It has no name, so a kill leaves nothing.
        for tile in result.generate_imputed_tiles():
            for column, values in enumerate(tile.values.T, tile.columns.start):
                file.seek(_VALUE_BYTES * (column * row_count + tile.rows.start))
                file.write(values.tobytes())
        file.flush()
        for start in range(0, max(row_count, 1), batch_size):
            batch = table.slice(start, batch_size)
            offsets = (_VALUE_BYTES * (column * row_count + start) for column in range(len(result.imputed_names)))
            buffers = (os.pread(file.fileno(), _VALUE_BYTES * len(batch), offset) for offset in offsets)
            imputed = (pa.array(np.frombuffer(buffer, np.float32), from_pandas=True) for buffer in buffers)
            yield pa.table([*batch.columns, *imputed], names)


def _write_csv(result: ResultFields, path: Path) -> None:
    """Text that a spreadsheet would evaluate as a formula gets a leading apostrophe."""
    with path.open("wb") as file:
        for table in _generate_tables(result, path.parent):
            for index, field in enumerate(table.schema):
                if field.name == "cell" or pa.types.is_dictionary(field.type):
                    texts = pc.replace_substring_regex(table[index].cast(pa.string()), _FORMULA_PATTERN, r"'\1")
                    table = table.set_column(index, field.name, texts)
            pyarrow.csv.write_csv(table, file, pyarrow.csv.WriteOptions(include_header=file.tell() == 0))


def _write_parquet(result: ResultFields, path: Path) -> None:
    vectors = pa.FixedSizeListArray.from_arrays(result.embedding.ravel(), result.embedding.shape[1])
    metadata = {f"match_{name}": str(value) for name, value in result.description.items() if name != "pair_metacells"}
    writer, start = None, 0
    with ExitStack() as stack:
        for table in _generate_tables(result, path.parent):
            table = table.append_column("X_match", vectors.slice(start, len(table))).replace_schema_metadata(metadata)
            if writer is None:
                categoricals = [field.name for field in table.schema if pa.types.is_dictionary(field.type)]
                options = {"use_dictionary": categoricals, "write_statistics": False}
                writer = stack.enter_context(pyarrow.parquet.ParquetWriter(path, table.schema, **options))
            writer.write_table(table)
            start += len(table)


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
