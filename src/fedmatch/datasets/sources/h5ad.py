"""AnnData files."""

from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
from anndata.io import read_elem
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource, SourceOptions
from fedmatch.errors import InputError


class H5adSource(CellSource):
    def __init__(self, path: Path, options: SourceOptions) -> None:
        super().__init__()
        self._file = self.resources.enter_context(h5py.File(path, "r"))
        self._matrix = self._file["X" if options.layer is None else f"layers/{options.layer}"]
        self._obs = self._file["obs"]
        self.feature_names = tuple(read_elem(self._file["var"]).index)
        self.column_names = tuple(self._obs.attrs["column-order"])
        if isinstance(self._matrix, h5py.Dataset):
            self.cell_count = len(self._matrix)
        elif self._matrix.attrs["encoding-type"] == "csr_matrix":
            self._offsets = self._matrix["indptr"][:]
            self.cell_count = len(self._offsets) - 1
        else:
            raise InputError(f"{path}: the matrix is neither dense nor CSR")

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        if isinstance(self._matrix, h5py.Dataset):
            return self._matrix[start:stop].astype(np.float32, copy=False)
        offsets = self._offsets[start : stop + 1]
        entries = slice(offsets[0], offsets[-1])
        values = self._matrix["data"][entries].astype(np.float32, copy=False)
        indices = self._matrix["indices"][entries].astype(np.int32, copy=False)
        shape = (len(offsets) - 1, len(self.feature_names))
        return csr_array((values, indices, (offsets - offsets[0]).astype(np.int32)), shape=shape)

    def read_cell_names(self) -> pa.Array:
        return pa.array(read_elem(self._obs[self._obs.attrs["_index"]]), pa.string())

    def read_column(self, name: str) -> pd.Categorical:
        if name not in self.column_names:
            raise InputError(f"there is no column {name!r}; the columns are {', '.join(self.column_names)}")
        return pd.Categorical(read_elem(self._obs[name]))

    def read_coordinates(self) -> Array | None:
        return self._file["obsm/spatial"][:, :2].astype(np.float32) if "obsm/spatial" in self._file else None
