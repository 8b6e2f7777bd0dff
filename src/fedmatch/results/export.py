"""A site's result as an AnnData, or as an h5ad, CSV or Parquet file.

A file is written in parts, so the imputed values are never all in memory.
"""

import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Any, Protocol

import anndata
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError
from fedmatch.releases.interfaces import Tile
from fedmatch.storage.hdf5 import write_hdf5_file

_FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r])"
_NO_FEATURES = pd.DataFrame(index=pd.Index([], dtype=object))
_WARNING = "inconclusive quality check"
_NAMES_PER_WRITE = 2**16
_VALUE_BYTES = np.dtype(np.float32).itemsize
_MAX_BATCH_ROW_COUNT = 2**20
_MAX_BATCH_BYTES = 2**26
"""Of the imputed values in the rows of a table that are written at once."""


class ExportFields(Protocol):
    """The fields of a run or of an atlas, in input order."""

    prefix: str
    """`match` or `atlas`. It is the key in `uns`, and starts the names of the columns."""
    cell_names: pa.Array
    columns: dict[str, Any]
    coordinates: Array | None
    description: dict[str, Any]
    warning: str | None
    imputed_names: list[str]

    @property
    def embedding(self) -> Array | None: ...

    def generate_imputed_tiles(self) -> Iterator[Tile]: ...


def _collect_matrices(result: ExportFields) -> Arrays:
    coordinates = {} if result.coordinates is None else {"spatial": np.array(result.coordinates)}
    return coordinates if result.embedding is None else {f"X_{result.prefix}": result.embedding, **coordinates}


def build_anndata(result: ExportFields, loaded_names: pd.Index | None = None) -> anndata.AnnData:
    """The object shares `loaded_names` if they equal its cell names, which take about 100 bytes each."""
    cell_names = pd.Index(result.cell_names.to_numpy(zero_copy_only=False), dtype=object)
    if loaded_names is not None and cell_names.equals(loaded_names):
        cell_names = loaded_names
    matrices: dict[str, Any] = _collect_matrices(result)
    if result.imputed_names:
        values = np.empty((len(cell_names), len(result.imputed_names)), np.float32, order="F")
        for tile in result.generate_imputed_tiles():
            values[tile.rows, tile.columns] = tile.values
        matrices["match_imputed"] = pd.DataFrame(values, cell_names, result.imputed_names, copy=False)
    columns = pd.DataFrame(result.columns, cell_names, copy=False)
    return anndata.AnnData(obs=columns, var=_NO_FEATURES.copy(), obsm=matrices, uns={result.prefix: result.description})


def _set_encoding(node: h5py.HLObject, encoding_type: str, version: str = "0.2.0") -> Any:
    node.attrs.update({"encoding-type": encoding_type, "encoding-version": version})
    return node


def _create_data_frame(parent: h5py.Group, name: str, column_names: Sequence[str]) -> h5py.Group:
    frame = _set_encoding(parent.create_group(name), "dataframe")
    frame.attrs.update({"_index": "_index", "column-order": np.array(column_names, h5py.string_dtype())})
    return frame


def _write_columns(result: ExportFields, file: h5py.File) -> None:
    frame, cell_names = _create_data_frame(file, "obs", list(result.columns)), result.cell_names
    index = _set_encoding(frame.create_dataset("_index", (len(cell_names),), h5py.string_dtype()), "string-array")
    for start in range(0, len(cell_names), _NAMES_PER_WRITE):
        rows = slice(start, start + _NAMES_PER_WRITE)
        index[rows] = cell_names[rows].to_numpy(zero_copy_only=False)
    for name, values in result.columns.items():
        anndata.io.write_elem(frame, name, values)


def _write_imputed_values(result: ExportFields, file: h5py.File) -> None:
    frame = _create_data_frame(file["obsm"], "match_imputed", result.imputed_names)
    frame["_index"] = file["obs/_index"]  # A hard link, so the names are stored once.
    for name in result.imputed_names:
        _set_encoding(frame.create_dataset(name, (len(result.cell_names),), np.float32), "array")
    for columns, tiles in groupby(result.generate_imputed_tiles(), lambda tile: tile.columns):
        datasets = [frame[name] for name in result.imputed_names[columns]]
        for tile in tiles:
            for dataset, values in zip(datasets, tile.values.T, strict=True):
                dataset[tile.rows] = values


def _write_h5ad(result: ExportFields, path: Path) -> None:
    # Before HDF5 1.8, the attribute that lists a data frame's columns could hold only 4,000 names.
    write_hdf5_file(path, partial(_write_elements, result), libver=("v108", "v108"))


def _write_elements(result: ExportFields, file: h5py.File) -> None:
    """Write the elements directly: an AnnData would hold millions of names as Python strings, and hash them."""
    with ThreadPoolExecutor(1) as executor:
        matrices = executor.submit(_collect_matrices, result)
        _write_columns(result, _set_encoding(file, "anndata", "0.1.0"))
        anndata.io.write_elem(file, "var", _NO_FEATURES)
        anndata.io.write_elem(file, "uns", {result.prefix: result.description})
        anndata.io.write_elem(file, "obsm", matrices.result())
        if result.imputed_names:
            _write_imputed_values(result, file)


def _generate_tables(result: ExportFields, temporary_directory: Path) -> Iterator[pa.Table]:
    """Yield the table in batches of rows. The imputed values are computed by column, so they pass through a file."""
    columns = dict(result.columns)
    if result.warning:  # CSV has no metadata, and data frame libraries drop that of Parquet.
        codes = np.zeros(len(result.cell_names), np.int8)
        columns[f"{result.prefix}_warning"] = pd.Categorical.from_codes(codes, [_WARNING])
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


def _write_csv(result: ExportFields, path: Path) -> None:
    """Text that a spreadsheet would evaluate as a formula gets a leading apostrophe."""
    with path.open("wb") as file:
        for table in _generate_tables(result, path.parent):
            for index, field in enumerate(table.schema):
                if field.name == "cell" or pa.types.is_dictionary(field.type):
                    texts = pc.replace_substring_regex(table[index].cast(pa.string()), _FORMULA_PATTERN, r"'\1")
                    table = table.set_column(index, field.name, texts)
            pyarrow.csv.write_csv(table, file, pyarrow.csv.WriteOptions(include_header=file.tell() == 0))


def _write_parquet(result: ExportFields, path: Path) -> None:
    prefix, embedding = result.prefix, result.embedding
    vectors = None if embedding is None else pa.FixedSizeListArray.from_arrays(embedding.ravel(), embedding.shape[1])
    metadata = {
        f"{prefix}_{key}": value.to_json(orient="index") if isinstance(value, pd.DataFrame) else str(value)
        for key, value in result.description.items()
        if key != "pair_metacells"
    }
    writer, start = None, 0
    with ExitStack() as stack:
        for table in _generate_tables(result, path.parent):
            if vectors is not None:
                table = table.append_column(f"X_{prefix}", vectors.slice(start, len(table)))
            table = table.replace_schema_metadata(metadata)
            if writer is None:
                categoricals = [field.name for field in table.schema if pa.types.is_dictionary(field.type)]
                options = {"use_dictionary": categoricals, "write_statistics": False}
                writer = stack.enter_context(pyarrow.parquet.ParquetWriter(path, table.schema, **options))
            writer.write_table(table)
            start += len(table)


_WRITERS: dict[str, Callable[[ExportFields, Path], None]] = {
    ".h5ad": _write_h5ad,
    ".csv": _write_csv,
    ".parquet": _write_parquet,
}


def check_output_path(output_path: Path) -> None:
    if output_path.suffix.lower() not in _WRITERS:
        raise InputError(f"the output {output_path} must end in one of {', '.join(_WRITERS)}")
    if output_path.is_dir() or not output_path.parent.is_dir():
        raise InputError(f"the output {output_path} must be a file in an existing directory")


def write_result(result: ExportFields, path: Path, suffix: str) -> None:
    """Write to `path` in the format of `suffix`."""
    _WRITERS[suffix.lower()](result, path)
