"""The interface of every input format. This module has no heavy imports, because options are parsed before a file."""

from __future__ import annotations

from abc import ABC, abstractmethod
from contextlib import ExitStack
from typing import TYPE_CHECKING, Self

import msgspec

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa
    from scipy.sparse import csr_array

    from fedmatch.arrays import Array


class SourceOptions(msgspec.Struct, frozen=True):
    layer: str | None = None
    """The h5ad layer to read instead of X."""


class CellSource(ABC):
    """A cell-by-feature matrix with per-cell annotations. Memory use does not grow with the matrix."""

    feature_names: tuple[str, ...]
    """Unique marker names or gene symbols."""
    cell_count: int
    column_names: tuple[str, ...]
    """Per-cell annotations that `read_column` accepts."""

    def __init__(self) -> None:
        self.resources = ExitStack()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.resources.close()

    @abstractmethod
    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        """Return the float32 values of cells `start` to `stop`. Thread-safe."""

    @abstractmethod
    def read_cell_names(self) -> pa.Array:
        """Return one string per cell."""

    @abstractmethod
    def read_column(self, name: str) -> pd.Categorical:
        """Return the per-cell annotation `name`."""

    @abstractmethod
    def read_coordinates(self) -> Array | None:
        """Return the float32 x and y of each cell, or None if the file has no coordinates."""
