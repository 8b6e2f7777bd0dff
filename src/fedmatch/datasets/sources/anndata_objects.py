"""Writes an AnnData object for `AnnDataFile`, so that it is read by exactly the rules of its h5ad file."""

from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import anndata
import h5py
import numpy as np
import pandas as pd
from anndata.io import write_elem
from scipy.sparse import issparse

from fedmatch.datasets.sources.anndata_files import is_input_key
from fedmatch.datasets.sources.cell_file import number_duplicates
from fedmatch.datasets.sources.columns import are_markers
from fedmatch.datasets.sources.log_records import is_measurement_key
from fedmatch.errors import InputError, is_transient_error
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

    names = number_duplicates(
        ["index" if name in ("_index", "", ".") else str(name).replace("/", "_") for name in frame]
    )
    columns = {name: convert_column(frame.iloc[:, index]) for index, name in enumerate(names)}
    return pd.DataFrame(columns, pd.Index(frame.index.astype(str), dtype=object).rename(None))


def _convert_element(value: Any) -> Any:
    """Return `value` in a type that h5ad has. A data frame of mixed or nullable types gives an array of objects."""
    if isinstance(value, pd.DataFrame):
        return _convert_frame(value)
    if isinstance(value, np.ndarray) and value.dtype == object:
        with suppress(TypeError, ValueError):  # h5ad also has arrays of strings.
            return np.where(pd.isna(value), np.nan, value).astype(float)
    return value


def _is_numeric_table(value: Any) -> bool:
    if isinstance(value, pd.DataFrame):
        return all(dtype.kind in "iuf" for dtype in value.dtypes)
    return (isinstance(value, np.ndarray) or issparse(value)) and value.ndim == 2 and value.dtype.kind in "iuf"


def _write_element(parent: h5py.Group, key: str, value: Any) -> None:
    if isinstance(node := getattr(value, "group", value), h5py.HLObject):
        parent.copy(node, key)  # `write_elem` would load a backed matrix into memory.
        return
    try:
        write_elem(parent, key, _convert_element(value))
    except Exception as error:  # anndata exports no class for a type that it cannot write.
        if is_transient_error(error):
            raise
        raise InputError(f"cannot read its element {f'{parent.name}/{key}'.lstrip('/')!r}: {error}") from error


def _write_group(parent: h5py.Group, key: str, elements: Mapping[str, Any]) -> None:
    write_elem(parent, key, {})
    for name, value in elements.items():
        _write_element(parent[key], name, value)


def write_input(data: anndata.AnnData, path: Path, layer: str | None) -> None:
    """Write what the reader may use of `data`, which stays unchanged. A known `layer` is the only one written."""
    write_hdf5_file(path, partial(_write_elements, data, layer))


def _write_elements(data: anndata.AnnData, layer: str | None, file: h5py.File) -> None:
    matrices = {name: data.layers[name] for name in data.layers if name is not None}
    _write_element(file, "obs", data.obs)
    _write_element(file, "var", data.var)
    if layer in matrices and layer != "X":
        matrices = {layer: matrices[layer]}
    elif data.X is not None:
        _write_element(file, "X", data.X)
    # An error lists the layers, and uns["log1p"] may describe one of them.
    if "X" not in file or layer not in (None, "X", "raw", "raw/X") or "log1p" in data.uns:
        _write_group(file, "layers", matrices)
    if data.raw is not None and layer in (None, "raw", "raw/X"):
        _write_group(file, "raw", {"var": data.raw.var, "X": data.raw.X})
    tables = {
        key: value
        for key, value in data.obsm.items()
        if is_input_key(key)
        or ("log1p" in data.uns and is_measurement_key(key) and _is_numeric_table(value))
        or layer in (key, f"obsm/{key}")
        or are_markers(list(map(str, getattr(value, "columns", ()))))
    }
    _write_group(file, "obsm", tables)
    names = {
        key: [name.decode() if isinstance(name, bytes) else str(name) for name in value]
        for key, value in data.uns.items()
        if isinstance(key, str) and is_input_key(key) and "name" in key and pd.api.types.is_list_like(value)
    }
    _write_group(file, "uns", {**names, **({"log1p": {}} if "log1p" in data.uns else {})})
