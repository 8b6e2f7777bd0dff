"""Writes a site's result as an h5ad, CSV or Parquet file, one block of rows at a time."""

import os
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import anndata
import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.arrays import list_ranges
from fedmatch.errors import InputError
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.results.table import (
    EMBEDDING_TYPE,
    NO_FEATURES,
    Block,
    ExportFields,
    ReportProgress,
    generate_imputed_columns,
    list_imputed_names,
    sort_fields,
)
from fedmatch.storage.hdf5 import write_hdf5_file
from fedmatch.storage.limits import check_disk_space

_FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r])"
_WARNING = "inconclusive quality check"
_NAMES_PER_WRITE = 2**14
_VALUE_BYTES = np.dtype(np.float32).itemsize
_MAX_BATCH_BYTES = 2**26
"""The largest size of the imputed values in the rows of a table that are written at once."""


def _set_encoding(node: h5py.HLObject, encoding_type: str, version: str = "0.2.0") -> Any:
    node.attrs.update({"encoding-type": encoding_type, "encoding-version": version})
    return node


def _create_data_frame(parent: h5py.Group, name: str, column_names: Sequence[str]) -> h5py.Group:
    frame = _set_encoding(parent.create_group(name), "dataframe")
    frame.attrs.update({"_index": "_index", "column-order": np.array(column_names, h5py.string_dtype())})
    return frame


def _create_elements(fields: ExportFields, file: h5py.File) -> dict[str, h5py.Dataset]:
    """Write all but the values of the cells, and return the dataset of each column."""
    row_count, datasets = fields.cells.row_count, {}

    def create_array(parent: h5py.Group, name: str, data_type: Any, *shape: int) -> Any:
        return _set_encoding(parent.create_dataset(name, (row_count, *shape), data_type), "array")

    frame = _create_data_frame(_set_encoding(file, "anndata", "0.1.0"), "obs", list(fields.columns))
    _set_encoding(frame.create_dataset("_index", (row_count,), h5py.string_dtype()), "string-array")
    for name, column in fields.columns.items():
        if column.categories is None:
            datasets[name] = create_array(frame, name, column.data_type)
        else:
            anndata.io.write_elem(frame, name, pd.Categorical([], dtype=column.categories))
            del frame[name]["codes"]
            datasets[name] = create_array(frame[name], "codes", column.data_type)
    for name, element in {"var": NO_FEATURES, "uns": {fields.prefix: fields.description}, "obsm": {}}.items():
        anndata.io.write_elem(file, name, element)
    if fields.embed_cells:
        create_array(file["obsm"], f"X_{fields.prefix}", np.float32, DIMENSION_COUNT)
    if fields.cells.rows.has_coordinates:
        create_array(file["obsm"], "spatial", np.float32, 2)
    if names := list_imputed_names(fields):
        imputed = _create_data_frame(file["obsm"], "match_imputed", names)
        imputed["_index"] = frame["_index"]  # A hard link, so the names are stored once.
        for name in names:
            create_array(imputed, name, np.float32)
    return datasets


def _write_elements(fields: ExportFields, blocks: Iterator[Block], file: h5py.File) -> None:
    """Write the elements directly: an AnnData would hold millions of names as Python strings, and hash them."""
    datasets, rows, index = _create_elements(fields, file), fields.cells.rows, file["obs/_index"]
    for block in blocks:
        cell_names = rows.read_names(block.rows).cast(pa.binary())
        for part in list_ranges(len(cell_names), _NAMES_PER_WRITE):
            targets = slice(block.rows.start + part.start, block.rows.start + part.stop)
            index[targets] = cell_names[part].to_numpy(zero_copy_only=False)
        for name, dataset in datasets.items():
            dataset[block.rows] = block.columns[name]
        if block.embedding is not None:
            file[f"obsm/X_{fields.prefix}"][block.rows] = block.embedding
        if rows.has_coordinates:
            file["obsm/spatial"][block.rows] = rows.read_coordinates(block.rows)
        for name, values in zip(list_imputed_names(fields), generate_imputed_columns(fields, block), strict=True):
            file["obsm/match_imputed"][name][block.rows] = values


def _write_h5ad(fields: ExportFields, blocks: Iterator[Block], path: Path) -> None:
    # Before HDF5 1.8, the attribute that lists a data frame's columns could hold only 4,000 names.
    write_hdf5_file(path, partial(_write_elements, fields, blocks), is_direct=True, libver=("v108", "v108"))


def _create_table(fields: ExportFields, block: Block) -> pa.Table:
    rows = fields.cells.rows
    columns = {name: fields.columns[name].convert_values(values) for name, values in block.columns.items()}
    if fields.warning:  # CSV has no metadata, and data frame libraries drop that of Parquet.
        codes = np.zeros(block.rows.stop - block.rows.start, np.int8)
        columns[f"{fields.prefix}_warning"] = pd.Categorical.from_codes(codes, [_WARNING])
    if rows.has_coordinates:
        columns["x"], columns["y"] = rows.read_coordinates(block.rows).T
    arrays = {name: pa.array(values, from_pandas=True) for name, values in columns.items()}
    return pa.table({"cell": rows.read_names(block.rows), **arrays})


def _generate_batches(fields: ExportFields, block: Block, directory: Path) -> Iterator[tuple[slice, pa.Table]]:
    """Yield the table of `block` in parts. The imputed values are computed by column, so they pass through a file."""
    table, imputed_names = _create_table(fields, block), list_imputed_names(fields)
    names = [*table.column_names, *(f"imputed_{name}" for name in imputed_names)]
    with tempfile.TemporaryFile(dir=directory) as file:
        for values in generate_imputed_columns(fields, block):
            file.write(values.tobytes())
        file.flush()
        for rows in list_ranges(len(table), _MAX_BATCH_BYTES // (_VALUE_BYTES * len(names))) or [slice(0, 0)]:
            batch = table[rows]
            offsets = (_VALUE_BYTES * (column * len(table) + rows.start) for column in range(len(imputed_names)))
            buffers = (os.pread(file.fileno(), _VALUE_BYTES * len(batch), offset) for offset in offsets)
            imputed = (pa.array(np.frombuffer(buffer, np.float32), from_pandas=True) for buffer in buffers)
            yield rows, pa.table([*batch.columns, *imputed], names)


def escape_formulas(texts: pa.Array) -> pa.Array:
    """Text that a spreadsheet would evaluate as a formula gets a leading apostrophe."""
    if pa.types.is_dictionary(texts.type):
        return escape_formulas(texts.dictionary).take(texts.indices)
    return pc.replace_substring_regex(texts.cast(pa.string()), _FORMULA_PATTERN, r"'\1")


def _write_csv(fields: ExportFields, blocks: Iterator[Block], path: Path) -> None:
    with path.open("wb") as file:
        for _, table in (batch for block in blocks for batch in _generate_batches(fields, block, path.parent)):
            for index, field in enumerate(table.schema):
                if field.name == "cell" or pa.types.is_dictionary(field.type):
                    table = table.set_column(index, field.name, escape_formulas(table[index].combine_chunks()))
            pyarrow.csv.write_csv(table, file, pyarrow.csv.WriteOptions(include_header=file.tell() == 0))


def _write_parquet(fields: ExportFields, blocks: Iterator[Block], path: Path) -> None:
    metadata = {
        f"{fields.prefix}_{key}": value.to_json(orient="index") if isinstance(value, pd.DataFrame) else str(value)
        for key, value in fields.description.items()
        if key != "pair_metacells"
    }
    writer = None
    with ExitStack() as stack:
        for block in blocks:
            for rows, table in _generate_batches(fields, block, path.parent):
                if block.embedding is not None:
                    vectors = pa.FixedSizeListArray.from_arrays(block.embedding[rows].ravel(), DIMENSION_COUNT)
                    table = table.append_column(f"X_{fields.prefix}", vectors)
                table = table.replace_schema_metadata(metadata)
                if writer is None:
                    categoricals = [field.name for field in table.schema if pa.types.is_dictionary(field.type)]
                    options = {"use_dictionary": categoricals, "write_statistics": False}
                    writer = stack.enter_context(pyarrow.parquet.ParquetWriter(path, table.schema, **options))
                writer.write_table(table)


class _Format(NamedTuple):
    write_file: Callable[[ExportFields, Iterator[Block], Path], None]
    has_embedding: bool
    name_bytes: int
    """The bytes for each cell, besides the text of its name."""
    value_bytes: int
    """Typical of a column."""


_FORMATS = {
    ".h5ad": _Format(_write_h5ad, True, 35, 3),
    ".csv": _Format(_write_csv, False, 3, 9),
    ".parquet": _Format(_write_parquet, True, 4, 2),
}


def check_output_path(output_path: Path) -> None:
    if output_path.suffix.lower() not in _FORMATS:
        raise InputError(f"the output {output_path} must end in one of {', '.join(_FORMATS)}")
    if output_path.is_dir() or not output_path.parent.is_dir():
        raise InputError(f"the output {output_path} must be a file in an existing directory")


def _estimate_size(fields: ExportFields, output_format: _Format, has_embedding: bool) -> int:
    """The temporary file shrinks while the output grows, so the larger of the two counts."""
    rows, embedding_bytes = fields.cells.rows, EMBEDDING_TYPE.itemsize * (has_embedding and bool(fields.embed_cells))
    row_bytes = output_format.name_bytes + output_format.value_bytes * len(fields.columns)
    row_bytes += max(output_format.value_bytes, _VALUE_BYTES) * (len(list_imputed_names(fields)) + 2)
    output_bytes = rows.name_bytes + rows.count * (row_bytes + embedding_bytes * output_format.has_embedding)
    return max(output_bytes, rows.count * (embedding_bytes + _VALUE_BYTES * len(fields.columns)))


def write_result(
    fields: ExportFields, path: Path, suffix: str, report_progress: ReportProgress = lambda stage, fraction: None
) -> None:
    """Write to `path` in the format of `suffix`. An export of a single block reports no progress."""
    output_format, rows = _FORMATS[suffix.lower()], fields.cells.rows
    has_embedding = output_format.has_embedding or bool(fields.imputers)
    subject = f"the export of {rows.count:,} cells"
    check_disk_space({path.parent: _estimate_size(fields, output_format, has_embedding)}, subject)
    report_progress = report_progress if len(rows.blocks) > 1 else lambda stage, fraction: None
    with sort_fields(fields, path.parent, has_embedding, report_progress) as blocks:
        output_format.write_file(fields, blocks, path)
