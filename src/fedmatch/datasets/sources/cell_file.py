"""The interface between the reader of a format and the format-independent classification of columns."""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.sources.base import SourceOptions, ValueScale
from fedmatch.datasets.sources.hdf5_pool import Hdf5Pool
from fedmatch.datasets.sources.matrices import (
    ColumnSubset,
    Matrix,
    TemporaryArrays,
    densify,
    read_blocks,
    sample_blocks,
)
from fedmatch.datasets.sources.text import Text
from fedmatch.links.table import is_ensembl_id
from fedmatch.protocol.spec import Side

CURRENT_RULES = {"rules": "0.6"}
"""The choice that distinguishes an interpretation from those which only the migration can read."""
_SAMPLE_BLOCK_SIZE = 256
_MAX_LISTED_NAMES = 10
_ROWS_PER_MEAN = 2**16
_MAX_FLOAT32_INTEGER = 2**24


class Column(NamedTuple):
    name: str
    content: Literal["numbers", "text", "keys", "index", "missing", "binary"] = "numbers"
    """"keys" is text without repeated values, and "index" the row index of a data frame."""
    alias: str = ""
    """The name to classify instead, if the file's metadata gives a better one."""
    detector: str = ""
    feature_type: str = ""
    is_repeated: bool = False
    """Whether it could hold cell ids, but gives several of the first rows of one image the same name."""
    gene_id: str = ""
    """The Ensembl id, which tells apart two genes with one symbol."""

    @property
    def label(self) -> str:
        return self.alias or self.name

    @property
    def has_stain(self) -> bool:
        """Whether the file names what the detector measures."""
        return self.detector not in ("", self.label)


class ReadContext(NamedTuple):
    side: Side | None
    options: SourceOptions
    hdf5_pool: Hdf5Pool
    temporary_arrays: TemporaryArrays
    choices: dict[str, str]
    """The decisions of `CellFile._choose` for one file; those of a stored dataset are present from the start."""
    value_scale: ValueScale | None
    """The scale that the user has stated."""


def list_names(names: Iterable[object]) -> str:
    names = list(names)
    omitted = f" and {len(names) - _MAX_LISTED_NAMES:,} more" if len(names) > _MAX_LISTED_NAMES else ""
    return ", ".join(map(repr, names[:_MAX_LISTED_NAMES])) + omitted or "none"


def select_gene_id(names: Iterable[str]) -> str:
    """Return the Ensembl id among the `names` of one feature, or ""."""
    return next((name for name in names if name.startswith("ENS") and is_ensembl_id(name)), "")


def combine_coordinates(axes: Sequence[Sequence[Array]]) -> Array:
    """Return float32 x and y, each the mean of its columns: a centroid, or the two sides of a bounding box."""
    coordinates = np.empty((len(axes[0][0]), len(axes)), np.float32)
    for rows in list_ranges(len(coordinates), _ROWS_PER_MEAN):
        coordinates[rows].T[:] = [sum(values[rows].astype(float) for values in axis) / len(axis) for axis in axes]
    return coordinates


def number_duplicates(names: Sequence[str]) -> tuple[str, ...]:
    """Append " (2)", " (3)" and so on to repeated names. Links to such a name cover all its columns."""
    unique_names: dict[str, None] = {}
    counts: Counter[str] = Counter()
    for name in names:
        candidate = name
        while candidate in unique_names:
            counts[name] += 1
            candidate = f"{name} ({counts[name] + 1})"
        unique_names[candidate] = None
    return tuple(unique_names)


class CellFile(ABC):
    """A file with one row for each cell. Methods that return a value for each cell require `load_matrix` first."""

    format_name: str
    is_table = False
    """Whether the format keeps features and annotations in the same kind of column."""
    columns: list[Column]
    annotation_names: tuple[str, ...] = ()
    """The annotations that the format keeps apart from `columns`."""
    coordinate_names: Sequence[Sequence[str]] = ()
    """For x and for y, the named columns that `read_coordinates` has used, if any."""

    def __init__(self, path: Path, context: ReadContext) -> None:
        self.path, self.context = path, context
        self.details: dict[str, str] = {}
        """How the file was interpreted, for display."""
        self.warnings: list[str] = []

    def has_log_metadata(self) -> bool:
        """Whether the file records that a logarithm was applied to the very matrix that is read."""
        return False

    def check_header(self) -> None:  # noqa: B027
        """Raise InputError if the names of `columns` cannot be those of features."""

    def _choose(self, key: str, infer_choice: Callable[[], str]) -> str:
        """Return the stored choice `key`, or else infer and record it. This is for what the format does not specify."""
        if key not in self.context.choices:
            self.context.choices[key] = infer_choice()
        return self.context.choices[key]

    @abstractmethod
    def sample_columns(self, indices: list[int]) -> Array:
        """Return some thousand rows of the columns `indices`, in file order, with NaN for anything but a number."""

    @abstractmethod
    def load_matrix(self, feature_indices: list[int], id_index: int | None, coordinate_indices: list[int]) -> Matrix:
        """Return the matrix of the columns `feature_indices`. The other columns will be read later."""

    @abstractmethod
    def read_numbers(self, index: int) -> Array:
        """Return the values of a numeric column."""

    @abstractmethod
    def read_text(self, index: int) -> Text:
        """Return the values of any column as strings."""

    def prefetch_text(self, indices: Sequence[int]) -> None:  # noqa: B027
        """Announce that `read_text` will be called for all these columns."""

    def read_row_labels(self, max_count: int) -> pa.Array | None:
        """Return the text that names the first `max_count` rows, before anything is classified."""
        names = self.read_cell_names()
        return None if names is None else names[:max_count]

    def read_cell_names(self) -> pa.Array | None:
        return None

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        """Yield the consecutive names, if the file has any."""
        if (names := self.read_cell_names()) is not None:
            yield names

    def get_row_numbers(self, row_count: int) -> Array:
        """Return the position of each of the `row_count` cells among the file's rows."""
        return np.arange(row_count)

    def read_annotation(self, name: str) -> pd.Categorical:
        raise KeyError(name)

    def read_numeric_annotation(self, name: str) -> Array | None:
        """Return the annotation `name` if it is stored as plain numbers."""
        return None

    def read_coordinates(self) -> Array | None:
        return None


class MatrixFile(CellFile):
    """A file whose columns are those of one numeric matrix."""

    @abstractmethod
    def _open_matrix(self, dtype: type[np.floating]) -> Matrix: ...

    @cached_property
    def _matrix(self) -> Matrix:
        return self._open_matrix(np.float32)

    def sample_columns(self, indices: list[int]) -> Array:
        blocks = sample_blocks(ColumnSubset(self._matrix, indices), _SAMPLE_BLOCK_SIZE)
        return np.concatenate([np.empty((0, len(indices))), *map(densify, blocks)])

    def load_matrix(self, feature_indices: list[int], id_index: int | None, coordinate_indices: list[int]) -> Matrix:
        is_complete = feature_indices == list(range(len(self.columns)))
        return self._matrix if is_complete else ColumnSubset(self._matrix, feature_indices)

    def _read_column(self, matrix: Matrix, index: int) -> Array:
        blocks = read_blocks(ColumnSubset(matrix, [index]), len(self.columns))
        return np.concatenate([densify(block)[:, 0] for block in blocks])

    def read_numbers(self, index: int) -> Array:
        return self._read_column(self._matrix, index)

    def read_text(self, index: int) -> Text:
        values = self.read_numbers(index)
        if (np.abs(values) >= _MAX_FLOAT32_INTEGER).any():
            exact_values = self._read_column(self._open_matrix(np.float64), index)
            present = exact_values[~np.isnan(exact_values)]
            if np.abs(present).max() < 2**63 and np.array_equal(present, np.rint(present)):
                return [self._format_integers(index, exact_values)]
        return [pa.array(values, from_pandas=True).cast(pa.string())]

    def _format_integers(self, index: int, values: Array) -> pa.Array:
        """`values` are those of the column `index`, and too large for float32."""
        return pa.array(values, from_pandas=True).cast(pa.int64()).cast(pa.string())
