"""Tables with one row per cell, as exported by QuPath, MCMICRO, inForm, HALO, CODEX Processor or a data frame."""

import re
from collections.abc import Iterator

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.datasets.sources.columns import Columns, classify_columns
from fedmatch.datasets.sources.features import FeatureSelection, infer_side, select_features
from fedmatch.datasets.sources.file_source import FileSource, has_duplicates
from fedmatch.datasets.sources.matrices import TemporaryDenseMatrix
from fedmatch.datasets.sources.table_files import ParquetFile, TableFile, TextFile
from fedmatch.delimited import is_number
from fedmatch.errors import InputError
from fedmatch.links.table import find_marker, get_marker, is_ensembl_id
from fedmatch.protocol.spec import Side

_HALO_SETTINGS_COLUMN = "analysis inputs"
_SUMMARY_ROW_NAMES = ("total", "totals", "grand total", "sum", "mean", "average")
_MIN_FRACTIONAL_SAMPLE_SIZE = 50


def _read_dye_names(table: TableFile) -> dict[str, str]:
    """Return the stain of each of HALO's numbered dyes, from the analysis settings that it repeats in every row."""
    names = [name.lower() for name in table.column_names]
    if _HALO_SETTINGS_COLUMN not in names:
        return {}
    settings = "".join(table.sample[names.index(_HALO_SETTINGS_COLUMN)][:1])
    return {dye.lower(): stain or f"{dye} (unused)" for dye, stain in re.findall(r"(?:^|;)(Dye \d+):([^;]*)", settings)}


def _is_numeric(values: list[str]) -> bool:
    """A column with a few invalid numbers is numeric, so that they are reported instead of dropping the column."""
    return sum(is_number(re.sub(r"(?<=\d)[.,'\s](?=\d{3})", "", value)) for value in values) > len(values) / 2


def _is_integral(values: list[str]) -> bool:
    return all(re.fullmatch(r"-?\d+([.,]0*)?", value) for value in values)


def _check_orientation(table: TableFile, features: dict[int, str]) -> None:
    row_names = table.sample[0]
    if not any(map(find_marker, features.values())) and not any(map(is_ensembl_id, features.values())):
        known_names = [name for name in row_names if get_marker(name) or is_ensembl_id(name)]
        if len(set(known_names)) >= 3 or table.column_names[0].lower() in ("gene", "genes", "marker", "feature"):
            raise InputError("its rows are markers or genes; transpose it so that each row is a cell")


def _find_feature_columns(table: TableFile, columns: Columns, options: SourceOptions) -> dict[int, str]:
    """Return the marker or gene of each column that both its name and its first values identify as a feature."""
    dye_names = _read_dye_names(table)
    return {
        index: dye_names.get(name.lower(), name)
        for index, name in columns.features.items()
        if name in options.keep_features or get_marker(name) or _is_numeric(table.sample[index])
    }


def _find_integer_codes(table: TableFile, features: dict[int, str]) -> dict[int, str]:
    """Among mostly fractional intensities, an integer column that is no known marker is a cluster or an id."""
    integral = [index for index in features if _is_integral(table.sample[index])]
    if len(integral) > len(features) / 3:
        return {}
    return {
        index: "integer codes among fractional intensities"
        for index in integral
        if len(table.sample[index]) >= _MIN_FRACTIONAL_SAMPLE_SIZE
        and features[index] == table.column_names[index]
        and not find_marker(features[index])
    }


class CellTableSource(FileSource):
    """Parses the table once, keeping the features in a temporary file and the ids and coordinates in memory."""

    format_name = "cell table"

    def _open(self, side: Side | None, options: SourceOptions) -> None:
        is_parquet = self.path.suffix.lower() in (".parquet", ".pq")
        self._table: TableFile = ParquetFile(self.path) if is_parquet else TextFile(self.path, options.decimal_mark)
        names = self._table.column_names
        self._roles = roles = classify_columns(names, options)
        features = _find_feature_columns(self._table, roles, options)
        _check_orientation(self._table, features)
        side = side or infer_side(len(features))
        codes = _find_integer_codes(self._table, features) if side == "protein" and not roles.measurement else {}
        exclusions = {position: codes[index] for position, index in enumerate(features) if index in codes}
        selection = select_features(list(features.values()), side, options, exclusions=exclusions)
        self._read_table(np.array(list(features))[selection.indices].tolist(), selection)

        excluded = roles.unused_measurements | (features.keys() - codes.keys())
        self.column_names = tuple(name for index, name in enumerate(names) if name and index not in excluded)
        self.details |= self._table.details
        self.details["cell ids"] = "row numbers" if self._id_column is None else repr(names[self._id_column])
        if roles.coordinates:
            self.details["coordinates"] = ", ".join(repr(names[index]) for axis in roles.coordinates for index in axis)
        if roles.measurement:
            self.details["measurement"] = f"{roles.measurement} ({len(roles.unused_measurements)} other columns unused)"
            self.declared_scale = "intensities"

    @property
    def _id_column(self) -> int | None:
        """The column named as an id, or else a first column of distinct text values."""
        values = self._table.sample[0]
        is_key = len(values) > 1 and len(set(values)) == len(values) and not _is_numeric(values)
        return 0 if self._roles.cell_id is None and is_key else self._roles.cell_id

    def _read_table(self, feature_columns: list[int], selection: FeatureSelection) -> None:
        axes, id_column = self._roles.coordinates, self._id_column
        types = dict.fromkeys([*feature_columns, *(index for axis in axes for index in axis)], pa.float64())
        if id_column is not None:
            types[id_column] = pa.string()
        masks, ids, coordinates = [], [], []

        def read_blocks() -> Iterator[Array]:
            row_count = 0
            for batch in self._table.read_batches(types):
                values = np.stack([batch[index].to_numpy(zero_copy_only=False) for index in feature_columns]).T
                is_cell = ~np.isnan(values).all(axis=1)
                if id_column is not None:
                    is_cell |= batch[id_column].is_valid().to_numpy(zero_copy_only=False)
                    ids.append(batch[id_column].filter(is_cell))
                if axes:
                    means = [np.mean([batch[index] for index in axis], axis=0) for axis in axes]
                    coordinates.append(np.column_stack(means)[is_cell].astype(np.float32))
                masks.append(is_cell)
                values = values[is_cell]
                if not np.isfinite(values).all():
                    row, column = np.argwhere(~np.isfinite(values))[0]
                    raise InputError(
                        f"feature {selection.names[column]!r} of cell {row_count + row + 1} (counting from 1) is "
                        "missing, NaN or infinite; fill in the value, remove the row or pass --drop-feature"
                    )
                row_count += len(values)
                yield values

        matrix = TemporaryDenseMatrix(read_blocks(), len(feature_columns), self.resources)
        self._set_matrix(matrix, selection, is_selected=True)
        self._is_cell = np.concatenate(masks)
        self._coordinates = np.concatenate(coordinates) if axes else None
        self._ids = pa.concat_arrays(ids) if ids else None
        self._check_ids()

    def _check_ids(self) -> None:
        if self._ids is None:
            return
        if self._ids.null_count:
            row = pc.index(self._ids.is_null(), True).as_py()
            raise InputError(f"cell {row + 1} (counting from 1) has values but no id")
        if (last_id := self._ids[-1].as_py()).lower().rstrip(":") in _SUMMARY_ROW_NAMES:
            raise InputError(f"its last row, {last_id!r}, is a summary and not a cell; remove it")

    def _read_text_column(self, index: int) -> pa.Array:
        batches = self._table.read_batches({index: pa.string()})
        return pa.chunked_array([batch[index] for batch in batches], pa.string()).filter(self._is_cell)

    def _read_cell_names(self) -> pa.Array:
        """Return the ids; if they restart in each image, prefix them with the columns that identify the image."""
        if self._ids is None:
            return super()._read_cell_names()
        prefixes, names = [], self._ids
        for index in self._roles.fields:
            if not has_duplicates(names):
                break
            values = self._read_text_column(index).fill_null("")
            if pc.count_distinct(values).as_py() > 1:
                prefixes.append(values)
                names = pc.binary_join_element_wise(*prefixes, self._ids, "_").combine_chunks()
                self.details[f"cell id prefix {len(prefixes)}"] = repr(self._table.column_names[index])
        return names

    def _read_column(self, name: str) -> pd.Categorical:
        values = self._read_text_column(self._table.column_names.index(name)).dictionary_encode().to_pandas()
        return values.array.reorder_categories(values.cat.categories.sort_values())

    def _read_coordinates(self) -> Array | None:
        return self._coordinates
