"""Streaming access to the columns of delimited text and Parquet files."""

import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Protocol

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.delimited import Layout, detect_layout, is_number
from fedmatch.errors import InputError

_MISSING_VALUES = ("", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "NULL", "null")
_TEXT_BLOCK_BYTES = 2**22
_PARQUET_BATCH_ENTRIES = 2**21
_SAMPLE_ROW_COUNT = 200


class TableFile(Protocol):
    column_names: list[str]
    sample: list[list[str]]
    """For each column, the non-missing values of the first rows as text."""
    details: dict[str, str]

    def read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        """Yield consecutive rows of the columns with the given indices, converted to the given types."""


class ParquetFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.column_names = pyarrow.parquet.read_schema(path).names
        self.details: dict[str, str] = {}
        batch = next(self._read_file(None, _SAMPLE_ROW_COUNT), None)
        if batch is None:
            raise InputError("the matrix is empty: it has no cells")
        columns = (column.to_pylist() for column in batch.columns)
        self.sample = [[str(value) for value in column if str(value) not in ("None", "nan")] for column in columns]

    def _read_file(self, names: list[str] | None, row_count: int) -> Iterator[pa.RecordBatch]:
        with pyarrow.parquet.ParquetFile(self._path, buffer_size=2**16, pre_buffer=False) as file:
            yield from file.iter_batches(row_count, columns=names, use_threads=False)

    def read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        names = {index: self.column_names[index] for index in column_types}
        for batch in self._read_file(list(names.values()), max(1, _PARQUET_BATCH_ENTRIES // len(names))):
            yield {index: batch[names[index]].cast(data_type) for index, data_type in column_types.items()}


def _align_header(layout: Layout) -> list[str]:
    """Return the header, extended if every row has a leading row name (R's write.table) or a trailing delimiter."""
    names, rows = layout.header.fields, [row.fields for row in layout.sample]
    if sum(map(is_number, names)) > len(names) / 2:
        raise InputError(f"it has no header row: line {layout.header.line_number} holds numbers instead of names")
    if not rows:
        raise InputError("the matrix is empty: it has no cells")
    if all(len(row) == len(names) + 1 for row in rows):
        return ["", *names] if any(row[-1] for row in rows) else [*names, ""]
    return names


def _detect_decimal_mark(values: list[str], delimiter: str) -> str:
    """Return the decimal mark of the numeric `values`, unless it could equally be a thousands separator."""
    marked = {mark: [value for value in values if mark in value] for mark in ".,"}
    if marked["."] and marked[","]:
        raise InputError(
            f"its numbers contain both points and commas ({marked['.'][0]!r}, {marked[','][0]!r}); "
            "save it with one decimal mark and without thousands separators"
        )
    mark = "," if marked[","] else "."
    # A point groups thousands only in locales that separate fields by semicolons.
    is_grouping = all(re.fullmatch(r"-?[1-9]\d{0,2}[.,]\d{3}", value) for value in marked[mark])
    if marked[mark] and is_grouping and (mark == "," or delimiter == ";"):
        raise InputError(
            f"{mark!r} in {marked[mark][0]!r} can be a decimal mark or a thousands separator; "
            f"pass --decimal-mark {mark!r} if it is a decimal mark, or save the file without thousands separators"
        )
    return mark


class TextFile:
    def __init__(self, path: Path, decimal_mark: str | None) -> None:
        self._path, self._layout, self._decimal_mark = path, detect_layout(path), decimal_mark
        self.column_names = _align_header(self._layout)
        self.sample: list[list[str]] = [[] for _ in self.column_names]
        for line_number, fields in self._layout.sample:
            if len(fields) != len(self.column_names):
                raise self._create_length_error(f"line {line_number}", len(fields))
            for values, field in zip(self.sample, fields, strict=True):
                if field not in _MISSING_VALUES:
                    values.append(field)
        self.details = {"delimiter": repr(self._layout.delimiter), "header line": str(self._layout.header.line_number)}

    def _create_length_error(self, location: str, field_count: int) -> InputError:
        return InputError(
            f"{location} has {field_count} fields, but the header on line {self._layout.header.line_number} "
            f"has {len(self.column_names)} (delimiter {self._layout.delimiter!r})"
        )

    def _get_decimal_mark(self, numeric_columns: list[int]) -> str:
        if self._decimal_mark is None:
            values = [value for index in numeric_columns for value in self.sample[index] if is_number(value)]
            self._decimal_mark = _detect_decimal_mark(values, self._layout.delimiter)
        self.details["decimal mark"] = repr(self._decimal_mark)
        return self._decimal_mark

    def read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        delimiter = self._layout.delimiter
        # Columns are addressed by index because their names may be empty or repeated.
        types = {str(index): data_type for index, data_type in column_types.items()}
        read_options = pyarrow.csv.ReadOptions(
            skip_rows=self._layout.header.line_number,
            column_names=[str(index) for index in range(len(self.column_names))],
            block_size=_TEXT_BLOCK_BYTES,
            use_threads=False,
        )
        parse_options = pyarrow.csv.ParseOptions(
            delimiter=delimiter,
            newlines_in_values=True,
            invalid_row_handler=lambda row: "error" if row.text.strip(f' \t"{delimiter}') else "skip",
        )
        convert_options = pyarrow.csv.ConvertOptions(
            column_types=types,
            include_columns=list(types),
            null_values=_MISSING_VALUES,
            decimal_point=self._get_decimal_mark([int(key) for key in types if types[key] != pa.string()]),
        )
        try:
            with pyarrow.csv.open_csv(self._path, read_options, parse_options, convert_options) as reader:
                for batch in reader:
                    yield {index: _clean_text(batch[str(index)]) for index in column_types}
        except pa.ArrowInvalid as error:
            message = re.sub(
                r"CSV column #(\d+)", lambda match: f"column {self.column_names[int(match[1])]!r}", str(error)
            )
            raise InputError(message) from error


def _clean_text(values: pa.Array) -> pa.Array:
    if values.type != pa.string():
        return values
    values = pc.utf8_trim(values, ' \t"\N{NO-BREAK SPACE}')
    return pc.if_else(pc.is_in(values, pa.array(_MISSING_VALUES)), None, values)
