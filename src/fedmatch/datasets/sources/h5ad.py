"""AnnData files."""

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
from anndata.io import read_elem

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.columns import find_coordinate_columns
from fedmatch.datasets.sources.features import select_features
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.sources.matrices import Hdf5CsrMatrix, Hdf5DenseMatrix, Matrix, transpose_matrix
from fedmatch.errors import InputError
from fedmatch.links.table import is_ensembl_id
from fedmatch.protocol.spec import Side

_SYMBOL_COLUMNS = (
    "gene_symbols",
    "gene_symbol",
    "feature_name",
    "gene_names",
    "gene_name",
    "hgnc_symbol",
    "symbol",
    "external_gene_name",
    "gene_short_name",
    "gene",
    "marker",
    "target",
    "name",
)
_COORDINATE_KEYS = ("obsm/spatial", "obsm/X_spatial")


class H5adSource(FileSource):
    format_name = "h5ad"

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        self._file = self.resources.enter_context(h5py.File(self.path, "r"))
        self._obs = self._file.get("obs")
        if not isinstance(self._obs, h5py.Group):
            raise InputError("it is not an AnnData file of version 0.7 or later; write it again with a current anndata")
        matrix_key = self._find_matrix_key(options.layer)
        self.details["matrix"] = matrix_key
        variables = read_elem(self._file["raw/var" if matrix_key == "raw/X" else "var"])
        feature_types = [str(name) for name in variables.get("feature_types", ())]
        selection = select_features(self._get_feature_names(variables), side, options, feature_types=feature_types)
        self.column_names = tuple(self._obs.attrs["column-order"])
        self._set_matrix(self._open_matrix(self._file[matrix_key], len(variables)), selection)

    def _find_matrix_key(self, layer: str | None) -> str:
        keys = {None: "X", "raw": "raw/X"} | {name: f"layers/{name}" for name in self._file.get("layers", ())}
        keys = {name: key for name, key in keys.items() if key in self._file}
        if layer not in keys:
            layers = ", ".join(repr(name) for name in keys if name) or "none"
            missing = "matrix X" if layer is None else f"layer {layer!r}"
            raise InputError(f"it has no {missing}; available layers: {layers}")
        return keys[layer]

    def _get_feature_names(self, variables: pd.DataFrame) -> list[str]:
        """Return the index of `variables`, or a column of symbols if the index holds Ensembl ids or numbers."""
        names = [str(name) for name in variables.index]
        columns = {column.lower().replace(" ", "_"): column for column in variables.columns}
        column = next((columns[name] for name in _SYMBOL_COLUMNS if name in columns), None)
        if column is None or sum(name.isdigit() or is_ensembl_id(name) for name in names) < 0.9 * len(names):
            return names
        self.details["feature names"] = f"var[{column!r}]"
        symbols = variables[column].astype(object).where(variables[column].notna(), "")
        return [str(symbol) or name for symbol, name in zip(symbols, names, strict=True)]

    def _open_matrix(self, element: h5py.Dataset | h5py.Group, feature_count: int) -> Matrix:
        shape = tuple(map(int, element.shape if isinstance(element, h5py.Dataset) else element.attrs["shape"]))
        index = self._obs[self._obs.attrs["_index"]]
        expected_shape = len(index if isinstance(index, h5py.Dataset) else index["values"]), feature_count
        if shape != expected_shape:
            raise InputError(f"the matrix has shape {shape}, but obs and var describe {expected_shape}")
        if isinstance(element, h5py.Dataset):
            return Hdf5DenseMatrix(element)
        if element.attrs["encoding-type"] == "csc_matrix":
            return transpose_matrix(Hdf5CsrMatrix(element, shape[0]), self.resources)
        return Hdf5CsrMatrix(element, feature_count)

    def _read_obs(self, name: str) -> Array | pd.Series:
        if "encoding-type" in self._obs[name].attrs:
            return read_elem(self._obs[name])
        # anndata 0.7 describes only the whole data frame.
        return read_elem(self._obs).reset_index(names=self._obs.attrs["_index"])[name]

    def _read_cell_names(self) -> pa.Array:
        return pa.array(self._read_obs(self._obs.attrs["_index"])).cast(pa.string())

    def _read_column(self, name: str) -> pd.Categorical:
        return pd.Categorical(self._read_obs(name))

    def _read_coordinates(self) -> Array | None:
        for key in _COORDINATE_KEYS:
            if (element := self._file.get(key)) is not None:
                self.details["coordinates"] = key
                return np.asarray(element if isinstance(element, h5py.Dataset) else read_elem(element), np.float32)[
                    :, :2
                ]
        axes = [[self.column_names[index] for index in axis] for axis in find_coordinate_columns(self.column_names)]
        if not axes or any(isinstance(self._obs[name], h5py.Group) for axis in axes for name in axis):
            return None
        self.details["coordinates"] = ", ".join(f"obs[{name!r}]" for axis in axes for name in axis)
        columns = [np.mean([self._obs[name][:] for name in axis], axis=0) for axis in axes]
        return np.column_stack(columns).astype(np.float32)
