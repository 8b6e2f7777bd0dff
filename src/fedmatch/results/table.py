"""The fields of an export, and their way from the stored order to the input order: in memory, or through a file."""

import tempfile
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import anndata
import numpy as np
import pandas as pd

from fedmatch.arrays import Array, list_ranges, read_bits
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.releases.interfaces import Imputer
from fedmatch.results.cells import Cells, ResultCells
from fedmatch.results.rows import BLOCK_ROW_COUNT
from fedmatch.results.sorting import RowSorter

ReportProgress = Callable[[str, float], None]
NO_FEATURES = pd.DataFrame(index=pd.Index([], dtype=object))
EMBEDDING_TYPE = np.dtype((np.float32, DIMENSION_COUNT))
PAIR_COLUMN = "match_pair"
"""Fields with imputers have it."""


class Column(NamedTuple):
    data_type: np.dtype[Any]
    read_values: Callable[[Cells], Array]
    categories: pd.CategoricalDtype | None = None
    """With these, the values are codes."""

    @classmethod
    def create_categorical(cls, names: Sequence[str] | pd.Index, read_codes: Callable[[Cells], Array]) -> "Column":
        empty = pd.Categorical.from_codes(np.zeros(0, np.int8), names)
        return cls(empty.codes.dtype, read_codes, empty.dtype)

    def convert_values(self, values: Array) -> Array | pd.Categorical:
        return values if self.categories is None else pd.Categorical.from_codes(values, dtype=self.categories)


class ExportFields(Protocol):
    """The fields of a run or of an atlas."""

    prefix: str
    """`match` or `atlas`. It is the key in `uns`, and starts the names of the columns."""
    cells: ResultCells
    columns: dict[str, Column]
    embed_cells: Callable[[Cells], Array] | None
    imputers: list[Imputer]
    description: dict[str, Any]
    warning: str | None


class Block(NamedTuple):
    """Consecutive rows of an export."""

    rows: slice
    columns: dict[str, Array]
    embedding: Array | None


def list_imputed_names(fields: ExportFields) -> list[str]:
    return [name for imputer in fields.imputers for name in imputer.names]


def generate_imputed_columns(fields: ExportFields, block: Block) -> Iterator[Array]:
    """Yield the values of each of `list_imputed_names`. Only those of one imputer are in memory."""
    for imputer in fields.imputers:
        assert block.embedding is not None
        yield from imputer.impute(block.columns[PAIR_COLUMN], block.embedding).T


def _number_readers(fields: ExportFields) -> dict[str, int]:
    """Return for each column the index of the first one with the same values, so that those are computed once."""
    readers = [column.read_values for column in fields.columns.values()]
    return {name: readers.index(column.read_values) for name, column in fields.columns.items()}


@contextmanager
def sort_fields(
    fields: ExportFields, directory: Path, has_embedding: bool, report_progress: ReportProgress
) -> Iterator[Iterator[Block]]:
    """Compute the fields into a file in `directory`, and yield an iterator over the blocks in input order."""
    columns, numbers = list(fields.columns.values()), _number_readers(fields)
    record_type = np.dtype([(str(number), columns[number].data_type) for number in dict.fromkeys(numbers.values())])
    embed_cells, blocks = fields.embed_cells if has_embedding else None, fields.cells.rows.blocks

    def add_chunk(cells: Cells) -> None:
        records = np.empty(len(cells.rows), record_type)
        for name in record_type.names or ():
            records[name] = columns[int(name)].read_values(cells)
        sorter.add_rows(cells.rows, [records, embed_cells(cells)] if embed_cells else [records])

    def generate_blocks() -> Iterator[Block]:
        for block in blocks:
            records, *embedding = sorter.pop_block(block)
            values = {name: np.ascontiguousarray(records[str(number)]) for name, number in numbers.items()}
            yield Block(block, values, embedding[0] if embedding else None)
            report_progress("Writing", block.stop / max(blocks[-1].stop, 1))

    with tempfile.TemporaryFile(dir=directory) as file:  # It has no name, so a kill leaves nothing.
        sorter = RowSorter(file, blocks, [record_type, EMBEDDING_TYPE] if embed_cells else [record_type])
        deque(fields.cells.map_chunks(add_chunk, partial(report_progress, "Computing")), maxlen=0)
        yield generate_blocks()


def iterate_cell_names(fields: ExportFields) -> Iterator[Array]:
    """Yield the names of each block as Python strings, which take about 100 bytes each."""
    rows = fields.cells.rows
    return (rows.read_names(block).to_numpy(zero_copy_only=False) for block in rows.blocks)


def read_coordinates(fields: ExportFields, rows: Array | None = None) -> Array:
    """Return the coordinates of the exported `rows`, by default of all."""
    coordinates = np.empty((fields.cells.row_count, 2), np.float32)
    for block in fields.cells.rows.blocks:
        coordinates[block] = fields.cells.rows.read_coordinates(block)
    return coordinates if rows is None else coordinates[rows]


def load_fields(
    fields: ExportFields,
    names: Sequence[str],
    rows: Array | None = None,
    report_progress: Callable[[float], None] = lambda fraction: None,
) -> Block:
    """Return the columns `names` for the distinct exported `rows`, by default for all."""
    row_count, numbers = fields.cells.row_count if rows is None else len(rows), _number_readers(fields)
    columns = {name: np.empty(row_count, fields.columns[name].data_type) for name in names}
    embed_cells = fields.embed_cells
    embedding = np.empty(row_count if embed_cells else 0, EMBEDDING_TYPE)
    if rows is not None:
        positions = np.full(fields.cells.row_count, -1, np.int32)
        positions[rows] = np.arange(row_count, dtype=np.int32)
        bits = np.packbits(positions >= 0, bitorder="little")

    def load_chunk(cells: Cells) -> None:
        if rows is not None and not (is_selected := read_bits(bits, cells.rows)).all():
            cells = cells.select_cells(is_selected)
        targets = cells.rows if rows is None else positions[cells.rows]
        values: dict[int, Array] = {}
        for name, column in columns.items():
            if numbers[name] not in values:
                values[numbers[name]] = fields.columns[name].read_values(cells)
            column[targets] = values[numbers[name]]
        if embed_cells:
            embedding[targets] = embed_cells(cells)

    deque(fields.cells.map_chunks(load_chunk, report_progress), maxlen=0)
    return Block(slice(0, row_count), columns, embedding if embed_cells else None)


def _impute_matrix(fields: ExportFields, table: Block) -> Array:
    assert table.embedding is not None
    matrix = np.empty((len(list_imputed_names(fields)), table.rows.stop), np.float32)
    for rows in list_ranges(table.rows.stop, BLOCK_ROW_COUNT):
        block = Block(rows, {PAIR_COLUMN: table.columns[PAIR_COLUMN][rows]}, table.embedding[rows])
        for target, values in zip(matrix, generate_imputed_columns(fields, block), strict=True):
            target[rows] = values
    return matrix.T


def build_anndata(
    fields: ExportFields, cell_names: pd.Index | None = None, rows: Array | None = None
) -> anndata.AnnData:
    """Return the exported `rows`, by default all. The object shares `cell_names`, which must be theirs."""
    if cell_names is None:
        cell_names = pd.Index(np.concatenate(list(iterate_cell_names(fields))), dtype=object)
    table = load_fields(fields, list(fields.columns), rows)
    matrices: dict[str, Any] = {} if table.embedding is None else {f"X_{fields.prefix}": table.embedding}
    if fields.cells.rows.has_coordinates:
        matrices["spatial"] = read_coordinates(fields, rows)
    if names := list_imputed_names(fields):
        matrices["match_imputed"] = pd.DataFrame(_impute_matrix(fields, table), cell_names, names, copy=False)
    columns = {name: fields.columns[name].convert_values(values) for name, values in table.columns.items()}
    obs = pd.DataFrame(columns, cell_names, copy=False)
    return anndata.AnnData(obs=obs, var=NO_FEATURES.copy(), obsm=matrices, uns={fields.prefix: fields.description})
