"""A table of further annotations, whose rows are attached to a source's cells by name.

A position denotes another cell once a row has been deleted, or if it counts from another start. So positions, on either
side, join only if both sides have the same ones.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import encode_text
from fedmatch.datasets.sources.cell_file import combine_coordinates, list_names, number_duplicates
from fedmatch.datasets.sources.cell_tables import CellTable
from fedmatch.datasets.sources.row_numbers import ROW_NUMBER_HEADER, are_row_numbers
from fedmatch.datasets.sources.vocabulary import find_coordinate_columns, find_id_columns, is_cell_id_name, split_words
from fedmatch.errors import InputError

_PROBE_NAME_COUNT = 64


class CellNames(NamedTuple):
    """The names of a source's cells, before any exclusion."""

    values: pa.Array
    id_columns: tuple[str, ...]
    """The source's columns whose values, joined by underscores, are the names. Empty if there are no such columns."""
    positional_prefixes: Mapping[str, str]
    """The names with one of these prefixes equal their rows' positions. The values are their id columns, or empty."""


class Key(NamedTuple):
    """Columns of the table that may hold the cell names."""

    indices: tuple[int, ...]
    values: pa.Array
    rows: pa.Array
    """The first row of each cell, or null."""

    @property
    def has_matches(self) -> bool:
        return bool(self.rows.null_count < len(self.rows))

    def find_repeated_name(self) -> str | None:
        counts = pc.value_counts(self.values.drop_null())
        return next(iter(counts.field("values").filter(pc.greater(counts.field("counts"), 1))[:1].to_pylist()), None)


def _restore_integers(values: pa.Array) -> pa.Array:
    """pandas writes 1 as 1.0 in a column with a missing value, and R writes 100000 as 1e+05."""
    is_float = pc.match_substring_regex(values, r"^(\d{1,15}\.0|\de\+0\d|\d\.\de\+0[1-9])$")
    integers = pc.if_else(is_float, values, None).cast(pa.float64()).cast(pa.int64()).cast(pa.string())
    return pc.coalesce(integers, values)


class CellMetadata:
    def __init__(self, table: CellTable, cell_names: CellNames) -> None:
        self._table, self.path, self._cell_names = table, table.path, cell_names
        self._headers = [column.name for column in table.columns]
        self._indices = [index for index, column in enumerate(table.columns) if column.content != "binary"]
        self._key = self._select_key()
        self.key_description = list_names(self._headers[index] for index in self._key.indices)
        unique_headers = number_duplicates(self._headers)
        self.columns = {
            unique_headers[index]: index
            for index in self._indices
            if index not in self._key.indices and self._headers[index]
        }

    def _read_key(self, *indices: int) -> Key:
        columns, names = [self._table.read_all_rows(index, pa.string()) for index in indices], self._cell_names.values
        if any(self._table.columns[index].content in ("numbers", "index") for index in indices):
            columns, names = list(map(_restore_integers, columns)), _restore_integers(names)
        values = pc.binary_join_element_wise(*columns, "_")
        return Key(indices, values, pc.index_in(names, values))

    def _list_usual_key_columns(self) -> list[int]:
        """R and pandas can write row numbers before the names."""
        return list(dict.fromkeys([*find_id_columns(self._headers), *self._indices[:2], *self._indices[-1:]]))

    def _search_keys(self, indices: Iterable[int]) -> list[Key]:
        """Return those of the columns `indices` that have some evenly spaced cell names; all, if they hold numbers."""
        names = self._cell_names.values
        probe = pc.unique(names[:: 1 + len(names) // _PROBE_NAME_COUNT])
        return [
            self._read_key(index)
            for index, count in self._table.count_values(probe, indices).items()
            if count >= (1 if self._table.columns[index].content == "keys" else len(probe))
        ]

    def _is_position(self, key: Key) -> bool:
        return bool(ROW_NUMBER_HEADER.fullmatch(self._headers[key.indices[0]])) and are_row_numbers(key.values)

    def _select_key(self) -> Key:
        id_columns = self._cell_names.id_columns
        if id_columns and all(name in self._headers and not ROW_NUMBER_HEADER.fullmatch(name) for name in id_columns):
            id_key = self._read_key(*map(self._headers.index, id_columns))
            if id_key.has_matches and id_key.find_repeated_name() is None:
                return id_key
            keys = [id_key, *map(self._read_key, self._list_usual_key_columns())]
            return self._compare_keys([id_key, *(key for key in keys[1:] if not self._is_position(key))])
        keys = list(map(self._read_key, usual_indices := self._list_usual_key_columns()))
        if not any(key.rows.null_count == 0 and not self._is_position(key) for key in keys):
            keys += self._search_keys(index for index in self._indices if index not in usual_indices)
        shifted = [key for key in keys if self._is_position(key) and not key.values.equals(self._cell_names.values)]
        keys = [key for key in keys if all(key is not other for other in shifted)]
        if any(key.has_matches for key in shifted) and not any(
            key.has_matches and key.find_repeated_name() is None for key in keys
        ):
            raise InputError(
                f"its column {self._headers[shifted[0].indices[0]]!r} numbers its rows from {shifted[0].values[0]} to "
                f"{shifted[0].values[-1]}, but the source has {len(self._cell_names.values):,} cells with names like "
                f"{self._cell_names.values[:3].to_pylist()}, so a number may denote another cell. Give the table a "
                "column cell_id with the name of each cell"
            )
        return self._compare_keys(keys or shifted)

    def _is_measurement(self, key: Key, best: Key) -> bool:
        """Whether `key` has numbers that equal cell names by chance: among fractions, or beside declared ids."""
        index = key.indices[-1]
        if self._table.columns[index].content != "numbers" or index in find_id_columns(self._headers):
            return False
        if pc.any(pc.match_substring_regex(key.values, r"\d[.,]\d")).as_py():
            return True
        return is_cell_id_name(self._headers[best.indices[-1]]) and key.rows.null_count > best.rows.null_count

    def _compare_keys(self, keys: Sequence[Key]) -> Key:
        """Return the one of `keys` that names the most cells, unless another contradicts it."""
        best = min(keys, key=lambda key: key.rows.null_count)
        if best.has_matches and (name := best.find_repeated_name()) is not None:
            raise InputError(f"it has several rows for the cell {name!r}")
        unique = [key for key in keys if key is best or (key.has_matches and key.find_repeated_name() is None)]
        unique = [key for key in unique if key is best or not self._is_measurement(key, best)]
        if any(pc.any(pc.not_equal(key.rows, best.rows)).as_py() for key in unique):
            columns = list_names(self._headers[index] for key in unique for index in key.indices)
            raise InputError(
                f"its columns {columns} list cell names in different rows; name the right one cell_id, and delete any "
                "other column of ids"
            )
        return best

    def _has_filtered_ids(self, prefix: str) -> bool:
        """Whether the key is the source's own id column with gaps, which shows that it was not numbered again."""
        id_column, header = self._cell_names.positional_prefixes[prefix], self._headers[self._key.indices[-1]]
        if ROW_NUMBER_HEADER.fullmatch(id_column) or "".join(split_words(id_column)) != "".join(split_words(header)):
            return False
        names = self._cell_names.values.filter(self._key.rows.is_valid())
        ids = pc.utf8_slice_codeunits(names.filter(pc.starts_with(names, prefix)), len(prefix))
        return not are_row_numbers(ids.filter(pc.ascii_is_decimal(ids)))  # Another file's name can have this prefix.

    def check_names(self) -> None:
        """Raise InputError unless the table has some name of the source, and no positional one can differ."""
        if not self._key.has_matches:
            self.check_complete(None)
        if not self._cell_names.positional_prefixes:
            return
        is_unused = np.ones(len(self._key.values), bool)
        is_unused[self._key.rows.drop_null().to_numpy()] = False
        differences = {
            "no row": self._cell_names.values.filter(self._key.rows.is_null()),
            "a further row": self._key.values.filter(is_unused).drop_null(),
        }
        for difference, names in differences.items():
            for prefix in self._cell_names.positional_prefixes if len(names) else ():
                examples = names.filter(pc.starts_with(names, prefix))[:1].to_pylist()
                if examples and not (difference == "no row" and self._has_filtered_ids(prefix)):
                    raise InputError(
                        f"it has {difference} for {examples[0]!r}, but the source's cell names are row numbers or "
                        "numbered repetitions, which denote other cells after a deletion of rows or a count from "
                        f"another start. List exactly the source's {len(self._cell_names.values):,} cells, from "
                        f"{self._cell_names.values[0].as_py()!r} on and with empty fields for unannotated ones, or "
                        "give both files a column of unique ids that are not row numbers"
                    )

    def check_complete(self, rows: Array | None) -> None:
        """Raise InputError unless the table lists each of the cells `rows`; None means all."""
        missing_rows = np.flatnonzero(self._key.rows.is_null())
        if len(missing_rows := missing_rows if rows is None else np.intersect1d(missing_rows, rows)):
            name = self._cell_names.values[missing_rows[0]].as_py()
            advice = f", or leave those cells out with --exclude '{next(iter(self.columns), 'COLUMN')}=NA'"
            raise InputError(
                f"it has no row for {len(missing_rows):,} cells, such as {name!r}; its names are like "
                f"{self._key.values.drop_null()[:3].to_pylist()}. Correct the names"
                f"{advice if self._key.has_matches else ', and put them in the first column'}"
            )

    def _read_text(self, index: int) -> pa.Array:
        return self._table.read_all_rows(index, pa.string()).take(self._key.rows)

    def read_column(self, name: str) -> pd.Categorical:
        return encode_text([self._read_text(self.columns[name])])

    def _find_coordinate_columns(self) -> list[list[int]]:
        is_numeric = [column.content in ("numbers", "missing") for column in self._table.columns]
        return find_coordinate_columns([name * flag for name, flag in zip(self._headers, is_numeric, strict=True)])

    def read_coordinates(self) -> Array | None:
        return self._read_axes(self._find_coordinate_columns())

    def read_named_coordinates(self, names: Sequence[Sequence[str]]) -> Array | None:
        """Return the coordinates in the columns `names` of x and of y, or None unless the table has them all."""
        if not all(name in self.columns for axis in names for name in axis):
            return None
        return self._read_axes([[self.columns[name] for name in axis] for axis in names])

    def _read_axes(self, indices: Sequence[Sequence[int]]) -> Array | None:
        """Only the cells' rows must hold numbers. Some portals write the columns' types in the first row."""
        axes = [[self._table.parse_numbers(index, self._read_text(index)) for index in axis] for axis in indices]
        return None if not axes or np.isnan(coordinates := combine_coordinates(axes)).all() else coordinates
