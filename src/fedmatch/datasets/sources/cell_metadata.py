"""A table of further annotations, whose rows are attached to a source's cells by name."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import encode_text
from fedmatch.datasets.sources.cell_file import combine_coordinates, list_names, number_duplicates
from fedmatch.datasets.sources.cell_tables import CellTable
from fedmatch.datasets.sources.vocabulary import find_coordinate_columns, find_id_columns
from fedmatch.errors import InputError


class CellMetadata:
    def __init__(self, table: CellTable, cell_names: pa.Array) -> None:
        self._table, self.path = table, table.path
        names = [column.name for column in table.columns]
        indices = [index for index, column in enumerate(table.columns) if column.content != "binary"]
        # R and pandas can write row numbers before the names, so the column that names the most cells is the key.
        candidates = dict.fromkeys([*find_id_columns(names), *indices[:2], *indices[-1:]])
        keys = {index: table.read_all_rows(index, pa.string()) for index in candidates}
        rows = {index: pc.index_in(cell_names, values) for index, values in keys.items()}
        key_index = min(rows, key=lambda index: rows[index].null_count)
        self._rows, self._keys = rows[key_index], keys[key_index].drop_null()
        matches = [index for index in rows if rows[index].null_count < len(cell_names)]
        unique = [index for index in matches if pc.count_distinct(keys[index]).as_py() == len(keys[index].drop_null())]
        if matches and key_index not in unique:
            name = next(item["values"] for item in pc.value_counts(self._keys).to_pylist() if item["counts"] > 1)
            raise InputError(f"it has several rows for the cell {name!r}")
        if any(pc.any(pc.not_equal(rows[index], self._rows)).as_py() for index in unique):
            columns = list_names(names[index] for index in unique)
            raise InputError(f"its columns {columns} list cell names in different rows; keep only the right one")
        self._cell_names = cell_names
        unique_names = number_duplicates(names)
        self.columns = {unique_names[index]: index for index in indices if index != key_index and names[index]}

    def check_complete(self, rows: Array | None) -> None:
        """Raise InputError unless the table lists each of the cells `rows`; None means all."""
        missing_rows = np.flatnonzero(self._rows.is_null())
        if len(missing_rows := missing_rows if rows is None else np.intersect1d(missing_rows, rows)):
            name = self._cell_names[missing_rows[0]].as_py()
            # An exclusion would hide that the table numbers the cells from 1, and the source from 0.
            advice = f", or leave those cells out with --exclude '{next(iter(self.columns), 'COLUMN')}=NA'"
            raise InputError(
                f"it has no row for {len(missing_rows):,} cells, such as {name!r}; its names are like "
                f"{self._keys[:3].to_pylist()}. Correct the names{'' if name.isdigit() else advice}"
            )

    def read_column(self, name: str) -> pd.Categorical:
        return encode_text([self._table.read_all_rows(self.columns[name], pa.string()).take(self._rows)])

    def read_coordinates(self) -> Array | None:
        names = [column.name if column.content == "numbers" else "" for column in self._table.columns]
        axes = [
            [np.asarray(self._table.read_all_rows(index, pa.float64()).take(self._rows)) for index in axis]
            for axis in find_coordinate_columns(names)
        ]
        return combine_coordinates(axes) if axes else None
