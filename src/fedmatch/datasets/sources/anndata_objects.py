"""Writes an AnnData object for `AnnDataFile`, so that it is read by exactly the rules of its h5ad file."""

from functools import partial
from pathlib import Path

import anndata
import h5py
import numpy as np
import pandas as pd
from anndata.io import write_elem

from fedmatch.datasets.sources.anndata_files import is_input_key
from fedmatch.datasets.sources.cell_file import number_duplicates
from fedmatch.datasets.sources.columns import are_markers
from fedmatch.storage.hdf5 import write_hdf5_file


def _convert_frame(frame: pd.DataFrame) -> pd.DataFrame:
    """Return `frame` with names that h5ad allows, and with anything but numbers as categorical text.

    `AnnData.write_h5ad` would convert columns of the caller's object, and fail on dates or on mixed types.
    """

    def convert_column(values: pd.Series) -> pd.api.extensions.ExtensionArray | np.ndarray:
        if isinstance(values.array, pd.arrays.IntegerArray):
            return values.array
        if isinstance(values.array, pd.arrays.FloatingArray):
            return values.to_numpy(float, na_value=np.nan)
        if isinstance(values.dtype, np.dtype) and values.dtype.kind in "biuf":
            return values.to_numpy()
        if not isinstance(values.dtype, pd.CategoricalDtype):
            values = values.astype(object).map(str, na_action="ignore")
        column = pd.Categorical(values)
        if column.categories.dtype.kind in "biuf":
            return column
        codes, texts = pd.factorize(pd.Index(map(str, column.categories), dtype=object))  # 1 and "1" have one text.
        return pd.Categorical.from_codes(np.append(codes, -1)[column.codes], pd.Index(texts, dtype=object))

    names = number_duplicates(["index" if name in ("_index", "") else str(name).replace("/", "_") for name in frame])
    columns = {name: convert_column(frame.iloc[:, index]) for index, name in enumerate(names)}
    return pd.DataFrame(columns, pd.Index(frame.index.astype(str), dtype=object).rename(None))


def _write_matrix(parent: h5py.Group, matrix: object) -> None:
    """`write_elem` would load a backed matrix into memory."""
    if isinstance(node := getattr(matrix, "group", matrix), h5py.HLObject):
        parent.copy(node, "X")
    else:
        write_elem(parent, "X", matrix)


def write_input(data: anndata.AnnData, path: Path, layer: str | None) -> None:
    """Write what the reader may use of `data`, which stays unchanged. A known `layer` is the only one written."""
    write_hdf5_file(path, partial(_write_elements, data, layer))


def _write_elements(data: anndata.AnnData, layer: str | None, file: h5py.File) -> None:
    matrices = {name: data.layers[name] for name in data.layers if name is not None}
    write_elem(file, "obs", _convert_frame(data.obs))
    write_elem(file, "var", _convert_frame(data.var))
    if layer in matrices and layer != "X":
        matrices = {layer: matrices[layer]}
    elif data.X is not None:
        _write_matrix(file, data.X)
    if "X" not in file or layer not in (None, "X", "raw", "raw/X"):  # An error lists the layers.
        write_elem(file, "layers", matrices)
    if data.raw is not None and layer in (None, "raw", "raw/X"):
        write_elem(file, "raw", {"var": _convert_frame(data.raw.var)})
        _write_matrix(file["raw"], data.raw.X)
    tables = {
        key: _convert_frame(value) if isinstance(value, pd.DataFrame) else value
        for key, value in data.obsm.items()
        if is_input_key(key)
        or layer in (key, f"obsm/{key}")
        or are_markers(list(map(str, getattr(value, "columns", ()))))
    }
    write_elem(file, "obsm", tables)
    names = {key: value for key, value in data.uns.items() if is_input_key(key) and "name" in key}
    lists = {key: value.tolist() for key, value in names.items() if isinstance(value, pd.Index | pd.Series)}
    write_elem(file, "uns", names | lists | ({"log1p": {}} if "log1p" in data.uns else {}))
