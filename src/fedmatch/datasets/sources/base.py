"""The interface of every input format. This module has no heavy imports, because options are parsed before a file."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from typing import TYPE_CHECKING, Literal, Self

import msgspec

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa
    from scipy.sparse import csr_array

    from fedmatch.arrays import Array
    from fedmatch.protocol.spec import Side


ValueScale = Literal["counts", "intensities", "log", "scaled"]
Compartment = Literal["cell", "nucleus", "cytoplasm", "membrane"]
Role = Literal["feature", "annotation", "id", "x", "y", "ignore", "unknown"]


class PanelRow(msgspec.Struct, frozen=True):
    """The role of one column, as the user states it."""

    column: str
    role: Role
    marker: str = ""
    """The name of the feature."""
    genes: tuple[str, ...] | None = None
    """The genes to link the marker to; None leaves that to the built-in table."""


class Exclusion(msgspec.Struct, frozen=True):
    """Cells to leave out: those whose annotation `column` has one of `values`."""

    column: str
    values: tuple[str, ...]
    is_withdrawal: bool = False
    """Whether an earlier release added it for withdrawn donors. Only the migration reads such an exclusion."""


class Sample(msgspec.Struct, frozen=True):
    """One file of a source."""

    path: str
    """The path relative to the source's directory."""
    name: str
    annotations: dict[str, str] = {}
    """Values that all of its cells have, such as the donor."""


class SourceOptions(msgspec.Struct, frozen=True):
    layer: str | None = None
    """The matrix to read from an AnnData or MuData file."""
    compartment: Compartment | None = None
    """The compartment to read from a file that has several. By default the first available, in the order above."""
    decimal_mark: Literal[".", ","] | None = None
    id_column: str | None = None
    drop_features: tuple[str, ...] = ()
    """Names or glob patterns."""
    keep_features: tuple[str, ...] = ()
    """Names or glob patterns of columns to read as features although they seem to be controls or annotations."""
    panel: tuple[PanelRow, ...] = ()
    exclusions: tuple[Exclusion, ...] = ()
    min_counts: int | None = None
    """Leave out cells with a lower sum of values. None keeps all, but refuses a matrix of mostly empty droplets."""
    samples: tuple[Sample, ...] = ()
    """If not empty, the source's path is the directory of these files."""
    compensate: bool | None = None
    """Whether to apply the spillover matrix of an FCS file. None refuses values that may not need it."""
    accept_missing_chunks: bool = False
    """Whether the user declares a Zarr store complete, so that each absent chunk has the fill value."""
    cell_metadata: str | None = None
    """The absolute path of a table with further annotations for each cell name."""

    def get_marker_genes(self) -> dict[str, tuple[str, ...]]:
        return {row.marker: row.genes for row in self.panel if row.genes is not None}


class ColumnRoles(msgspec.Struct, frozen=True):
    """The roles in one header. Columns are identified by their names, with the numbers of `number_duplicates`."""

    features: dict[str, str]
    """The name of the feature in each of the columns that hold one."""
    roles: dict[str, Role]
    """The roles of the other columns. One that is not listed is an annotation in a table, and otherwise ignored."""
    field_columns: tuple[str, ...]
    """The columns that prefix cell ids which restart in each image."""


class Interpretation(ColumnRoles, frozen=True, omit_defaults=True):
    """Every decision of the rules and the marker table, so that a later change of either cannot affect a rereading.

    The inherited fields describe the header of the first file.
    """

    file_choices: tuple[dict[str, str], ...]
    """For each file, the `choices` of its reader."""
    header_indices: tuple[int, ...] = ()
    """For each file, 0 or the position of its header in `other_headers`, counting from 1."""
    other_headers: tuple[ColumnRoles, ...] = ()
    warnings: tuple[str, ...] = ()
    """What the user might expect to be read, and is not."""

    def select_files(self, indices: Sequence[int]) -> Interpretation:
        choices = tuple(self.file_choices[index] for index in indices)
        headers = self.header_indices and tuple(self.header_indices[index] for index in indices)
        return msgspec.structs.replace(self, file_choices=choices, header_indices=headers)


class CellSource(ABC):
    """A cell-by-feature matrix with per-cell annotations. Memory use does not grow with the matrix."""

    side: Side
    feature_names: tuple[str, ...]
    """Unique marker names or gene symbols."""
    cell_count: int
    column_names: tuple[str, ...]
    """Per-cell annotations that `read_column` accepts."""
    has_positional_names = False
    """Whether some cell names depend on their rows' positions. It is known once the names have been read."""

    def __init__(self) -> None:
        self.resources = ExitStack()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.resources.close()

    def get_file_rows(self) -> dict[str, range]:
        """Return the cells of each file."""
        return {"": range(self.cell_count)}

    def check_donor_column(self, name: str) -> None:  # noqa: B027
        """Raise InputError if the annotation `name` has two meanings that give the cells different donors."""

    def has_log_metadata(self) -> bool:
        """Whether every file records that a logarithm was applied to the matrix."""
        return False

    def get_assumed_scales(self) -> set[ValueScale]:
        """Return the scales that the files' readers have assumed, if the values that they return depend on them."""
        return set()

    @abstractmethod
    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        """Return the float32 values of cells `start` to `stop`. Thread-safe."""

    def iterate_ranges(self, ranges: Iterable[range]) -> Iterator[Array | csr_array]:
        """Yield `read_rows` of each of `ranges`, whose starts ascend."""
        return (self.read_rows(rows.start, rows.stop) for rows in ranges)

    @abstractmethod
    def read_cell_names(self) -> pa.Array:
        """Return one string per cell."""

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        """Yield the consecutive names. A large source yields them in blocks."""
        yield self.read_cell_names()

    @abstractmethod
    def read_column(self, name: str) -> pd.Categorical:
        """Return the per-cell annotation `name`."""

    def prefetch_columns(self, names: Sequence[str]) -> None:  # noqa: B027
        """Announce that all these annotations will be read, so that a file of rows is not parsed once for each."""

    def read_column_values(self, name: str) -> Iterable[pa.Array]:
        """Like `read_column`, as one dictionary array or, since that is slow to build for a measurement, plain blocks.

        The call itself raises the error of an unreadable column.
        """
        from fedmatch.datasets.sources.annotations import decode_column

        return [decode_column(self.read_column(name))]

    @abstractmethod
    def read_coordinates(self) -> Array | None:
        """Return the float32 x and y of each cell, or None if the file has no coordinates."""
