"""The interface of every input format. This module has no heavy imports, because options are parsed before a file."""

from __future__ import annotations

from abc import ABC, abstractmethod
from contextlib import ExitStack
from typing import TYPE_CHECKING, Literal, Self

import msgspec

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa
    from scipy.sparse import csr_array

    from fedmatch.arrays import Array


ValueScale = Literal["counts", "intensities", "log", "scaled"]
Compartment = Literal["cell", "nucleus", "cytoplasm", "membrane"]


class SourceOptions(msgspec.Struct, frozen=True):
    layer: str | None = None
    """The h5ad layer to read instead of X; "raw" selects raw.X."""
    compartment: Compartment | None = None
    """The compartment to read from a table that has several. By default the first available, in the order above."""
    decimal_mark: Literal[".", ","] | None = None
    id_column: str | None = None
    drop_features: tuple[str, ...] = ()
    keep_features: tuple[str, ...] = ()
    """Columns to read as features although their names suggest a control channel or an annotation."""


class CellSource(ABC):
    """A cell-by-feature matrix with per-cell annotations. Memory use does not grow with the matrix."""

    feature_names: tuple[str, ...]
    """Unique marker names or gene symbols."""
    cell_count: int
    column_names: tuple[str, ...]
    """Per-cell annotations that `read_column` accepts."""
    declared_scale: ValueScale | None = None
    """The scale that the format itself specifies."""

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
