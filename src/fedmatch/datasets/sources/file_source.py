"""The behaviour that the readers of all formats share."""

import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from anndata.utils import make_index_unique
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource, SourceOptions
from fedmatch.datasets.sources.features import FeatureSelection
from fedmatch.datasets.sources.matrices import Matrix
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side


def has_duplicates(names: pa.Array) -> bool:
    return bool(pc.count_distinct(names).as_py() < len(names))


class FileSource(CellSource):
    """A subclass implements `_open`, which calls `_set_matrix`, and overrides the readers of what its format has."""

    format_name: str
    column_names: tuple[str, ...] = ()

    def __init__(self, path: Path, side: Side | None, options: SourceOptions) -> None:
        super().__init__()
        self.path = path
        self.details: dict[str, str] = {}
        """How the file was interpreted, for display."""
        try:
            with self._report_errors():
                self._open(side, options)
        except BaseException:
            self.resources.close()
            raise

    @contextmanager
    def _report_errors(self) -> Iterator[None]:
        try:
            yield
        except (InputError, OSError, EOFError, KeyError, ValueError, zlib.error, pa.ArrowException) as error:
            if isinstance(error, InputError) and str(self.path) in str(error):
                raise
            raise InputError(f"cannot read {self.path}: {error}") from error

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        raise NotImplementedError

    def _set_matrix(self, matrix: Matrix, selection: FeatureSelection, *, is_selected: bool = False) -> None:
        """`is_selected` states that `matrix` holds only the columns of `selection`."""
        if matrix.row_count == 0:
            raise InputError("the matrix is empty: it has no cells")
        self._matrix, self.cell_count = matrix, matrix.row_count
        self.side, self.feature_names, self.dropped_features = selection.side, selection.names, selection.dropped
        self._columns = None if is_selected or not selection.dropped else np.array(selection.indices)

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        with self._report_errors():
            rows = self._matrix.read_rows(start, min(stop, self.cell_count))
        if self._columns is None:
            return rows
        return rows.take(self._columns, axis=1) if isinstance(rows, np.ndarray) else rows[:, self._columns]

    def read_cell_names(self) -> pa.Array:
        """Return unique names; repeated ones get the suffixes that `AnnData.obs_names_make_unique` gives."""
        with self._report_errors():
            names = self._read_cell_names()
        if has_duplicates(names):
            self.details["duplicate cell names"] = "made unique with the suffixes -1, -2, ..."
            return pa.array(make_index_unique(pd.Index(names.to_pandas())), pa.string())
        return names

    def read_column(self, name: str) -> pd.Categorical:
        if name not in self.column_names:
            available = ", ".join(map(repr, self.column_names)) or "none"
            raise InputError(f"{self.path} has no annotation column {name!r}; available columns: {available}")
        with self._report_errors():
            return self._read_column(name)

    def read_coordinates(self) -> Array | None:
        with self._report_errors():
            return self._read_coordinates()

    def _read_cell_names(self) -> pa.Array:
        return pa.array(np.arange(self.cell_count)).cast(pa.string())

    def _read_column(self, name: str) -> pd.Categorical:
        raise NotImplementedError

    def _read_coordinates(self) -> Array | None:
        return None
