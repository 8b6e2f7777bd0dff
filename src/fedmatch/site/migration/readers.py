"""The readers of earlier releases, as their differences from the next ones.

The suffix of a class names the last release that read so. V1 stands for those that wrote dataset format version 1.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.anndata_files import AnnDataFile, Frame
from fedmatch.datasets.sources.cell_file import CellFile, Column, MatrixFile, ReadContext
from fedmatch.datasets.sources.cell_metadata import CellMetadata, Key
from fedmatch.datasets.sources.cell_tables import CellTable, ParquetTable, TextTable
from fedmatch.datasets.sources.compensation import SPILLOVER_KEYWORDS, Compensation, read_compensation
from fedmatch.datasets.sources.fcs import FcsFile
from fedmatch.datasets.sources.fcs_keywords import read_keywords
from fedmatch.datasets.sources.feature_types import TYPE_HEADER
from fedmatch.datasets.sources.formats import find_reader
from fedmatch.datasets.sources.headers import ColumnIdentity, Header
from fedmatch.datasets.sources.name_lists import NameList, describe_tenx_features, read_list
from fedmatch.datasets.sources.tenx import MatrixMarketFile, TenxHdf5File, list_visible_files
from fedmatch.datasets.sources.vocabulary import find_coordinate_columns
from fedmatch.delimited import MISSING_VALUES, NO_BREAK_SPACE, read_rows
from fedmatch.errors import InputError

Readers = dict[type[CellFile], type[CellFile]]
"""The replacements of current readers."""

_NAME_HEADERS = "gene_name", "gene_names", "gene_symbol", "gene_symbols", "symbol", "feature_name", "gene", "gene_id"


def _mask_values(column: pd.Categorical, values: Sequence[str]) -> pd.Categorical:
    missing_values = [value for value in values if value in column.categories]
    return column.set_categories(column.categories.drop(missing_values)) if missing_values else column


class _AnnData05(AnnDataFile):
    def _read_shared_coordinates(self) -> None:
        return None


class _MatrixMarket05(MatrixMarketFile):
    def _has_cells_as_columns(self, header: bytes, cell_path: Path) -> bool:
        return True

    def _read_list(self, path: Path) -> list[list[str]]:
        return read_list(path, splits_repeated_ids=True)


class _Parquet05(ParquetTable):
    def _is_valid_index(self, index_range: range) -> bool:
        return True


class _Fcs05(FcsFile):
    def _ignore_float_amplification(self) -> None:
        """$PnE was applied to every data type."""

    def _read_compensation(
        self, keywords: dict[str, str], detectors: list[str], stains: list[str] | None
    ) -> tuple[Compensation | None, list[str]]:
        first_keys = [key for key in SPILLOVER_KEYWORDS if key in keywords][:1]
        return read_compensation({key: keywords[key] for key in first_keys}, detectors, stains)


class CellMetadata05(CellMetadata):
    """The key was the one of the usual columns that named the most cells, even if it held row numbers."""

    def _select_key(self) -> Key:
        return min(map(self._read_key, self._list_usual_key_columns()), key=lambda key: key.rows.null_count)

    def check_names(self) -> None:
        """Positional names joined like any others."""

    def _find_coordinate_columns(self) -> list[list[int]]:
        return find_coordinate_columns([item.name * (item.content == "numbers") for item in self._table.columns])


class _AnnData04(_AnnData05):
    _missing_names = ("",)
    _missing_texts: Sequence[str] = ("nan", "<NA>")

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context._replace(options=replace(context.options, accept_missing_chunks=True)))

    def _open_frame(self, key: str) -> Frame:
        frame = super()._open_frame(key)
        frame.factor_names = {name for name in frame.factor_names if "categories" in self._group[key][name].attrs}
        return frame

    def _declares_types(self, variables: Frame, name: str) -> bool:
        return TYPE_HEADER.fullmatch(name) is not None and super()._declares_types(variables, name)

    def _read_shape_coordinates(self) -> None:
        return None

    def read_annotation(self, name: str) -> pd.Categorical:
        return _mask_values(super().read_annotation(name), self._missing_texts)


class _MatrixMarket04(_MatrixMarket05):
    _missing_texts: Sequence[str] = MISSING_VALUES

    def read_annotation(self, name: str) -> pd.Categorical:
        return _mask_values(super().read_annotation(name), self._missing_texts)


class _Text04(TextTable):
    def _trim_text(self, values: pa.Array) -> pa.Array:
        return pc.utf8_trim(values, f' \t"{NO_BREAK_SPACE}')


class _Matrix03(MatrixFile):
    def _format_integers(self, index: int, values: Array) -> pa.Array:
        if not np.array_equal(rounded_values := self.read_numbers(index), values, equal_nan=True):
            raise InputError(
                f"the version that prepared the dataset rounded the integers of column "
                f"{self.columns[index].name!r} to 24 bits; prepare it again"
            )
        return pa.array(rounded_values, from_pandas=True).cast(pa.string())


class _AnnData03(_Matrix03, _AnnData04):
    _missing_texts = ()

    def _is_derived(self, table_name: str) -> bool:
        return False

    def _derive_raw_types(self, names: list[str]) -> list[str]:
        return [""] * len(names)


class _TenxHdf503(_Matrix03, TenxHdf5File):
    pass


class _MatrixMarket03(_Matrix03, _MatrixMarket04):
    _missing_texts = ("",)

    def __init__(self, path: Path, context: ReadContext) -> None:
        paths = list_visible_files(path, "*.mtx") if path.is_dir() else []
        super().__init__(paths[0] if len(paths) == 1 else path, context)

    def _read_list(self, path: Path) -> list[list[str]]:
        return [row.fields for row in read_rows(path, "," if ".csv" in path.suffixes else "\t")]

    def _interpret_lists(self, cells: NameList, features: NameList) -> tuple[NameList, list[Column]]:
        if features.header is None:
            return cells, describe_tenx_features(features.rows)
        headers = [name.lower() for name in features.header]
        index = next((headers.index(name) for name in _NAME_HEADERS if name in headers), len(headers) - 1)
        return cells, [Column(fields[index] or fields[0]) for fields in features.rows]


class _Table03(CellTable):
    def _describe_index(self, levels: list[int], sample: Sequence[Sequence[str]]) -> None:
        """The index of a data frame consisted of ordinary columns."""

    def _check_skipped_rows(self) -> None:
        """Any row without features and an id was skipped."""

    def get_row_numbers(self, row_count: int) -> Array:
        return np.arange(row_count)


class _Parquet03(_Table03, _Parquet05):
    pass


class _Text03(_Table03, _Text04):
    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context._replace(choices=context.choices | {"unnamed field": "last"}))


class _Fcs03(_Matrix03, _Fcs05):
    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context._replace(choices=context.choices | {"names": "$PnS"}))

    def _read_keywords(self) -> dict[str, str]:
        return read_keywords(self.path, includes_supplement=True)

    def _check_event_count(self) -> None:
        """Events beyond $TOT were ignored."""

    def _select_compensation(self, keywords: dict[str, str], detectors: list[str], stains: list[str] | None) -> None:
        super()._select_compensation(keywords, detectors, None)


class _AnnDataV1(_AnnData03):
    def _select_matrix(self, layer: str | None) -> str:
        return super()._select_matrix(layer or "X")

    def _declares_types(self, variables: Frame, name: str) -> bool:
        return "feature_types" in variables.names and super()._declares_types(variables, name)

    def _select_name_column(self, variables: Frame, is_panel: bool) -> str:
        return super()._select_name_column(variables, is_panel=False)


class _FcsV1(_Fcs03):
    def _read_keywords(self) -> dict[str, str]:
        return read_keywords(self.path, includes_supplement=False)

    def _select_compensation(self, keywords: dict[str, str], detectors: list[str], stains: list[str] | None) -> None:
        """No spillover matrix was applied."""


class Header03(Header):
    """The union of all files' columns, which only their names identified."""

    def _identify_columns(self, columns: Sequence[Column]) -> list[ColumnIdentity]:
        return super()._identify_columns([Column(column.name) for column in columns])


READERS_05: Readers = {
    AnnDataFile: _AnnData05,
    MatrixMarketFile: _MatrixMarket05,
    ParquetTable: _Parquet05,
    FcsFile: _Fcs05,
}
READERS_04: Readers = READERS_05 | {AnnDataFile: _AnnData04, MatrixMarketFile: _MatrixMarket04, TextTable: _Text04}
READERS_03: Readers = {
    AnnDataFile: _AnnData03,
    TenxHdf5File: _TenxHdf503,
    MatrixMarketFile: _MatrixMarket03,
    ParquetTable: _Parquet03,
    TextTable: _Text03,
    FcsFile: _Fcs03,
}
READERS_V1: Readers = READERS_03 | {AnnDataFile: _AnnDataV1, FcsFile: _FcsV1}


def open_file(readers: Readers, path: Path, context: ReadContext) -> CellFile:
    reader, path = find_reader(path, context.options)
    return readers.get(reader, reader)(path, context)
