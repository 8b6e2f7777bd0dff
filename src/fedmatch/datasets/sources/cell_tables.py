"""Delimited text and Parquet files with one row per cell."""

import re
from abc import abstractmethod
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from functools import cache
from itertools import takewhile
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from fedmatch.arrays import Array
from fedmatch.datasets.sources.cell_file import CellFile, Column, ReadContext
from fedmatch.datasets.sources.matrices import Matrix, StoredArray, TemporaryDenseMatrix, collect_rows
from fedmatch.datasets.sources.text import TemporaryText, Text
from fedmatch.datasets.sources.vocabulary import find_id_columns, is_field_name
from fedmatch.delimited import (
    MISSING_VALUES,
    NO_BREAK_SPACE,
    Layout,
    Row,
    detect_layout,
    is_gzipped,
    is_number,
    open_utf8_path,
    read_rows,
)
from fedmatch.errors import InputError

_TEXT_BLOCK_BYTES = 2**22
_PARQUET_BATCH_ENTRIES = 2**21
_MAX_SCANNED_ROW_COUNT = 2**15
_MAX_SCANNED_ENTRIES = 2**23
_SAMPLE_ROW_COUNT = 2**11
_HALO_SETTINGS_COLUMN = "analysis inputs"
_UNNAMED_INDEX = "__index_level_"
_SUMMARY_ROW_NAMES = ("total", "totals", "grand total", "sum", "mean", "average", "median", "std", "sd")


class CellTable(CellFile):
    """Parses the table once, keeping the features, the ids and the coordinates in a temporary file."""

    format_name = "cell table"
    is_table = True
    _scalar_indices: Sequence[int]
    """The columns that can be read as text."""

    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        self._texts: dict[int, TemporaryText] = {}
        """The cells' values in the columns that have been read as text."""

    @abstractmethod
    def _read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        """Yield consecutive rows of the columns with the given indices, converted to the given types."""

    def _read_head(self, column_types: Mapping[int, pa.DataType], row_count: int) -> dict[int, pa.Array]:
        parts: dict[int, list[pa.Array]] = {index: [] for index in column_types}
        remaining_count = row_count
        for batch in self._read_batches(column_types):
            for index, values in batch.items():
                parts[index].append(values[:remaining_count])
            if (remaining_count := remaining_count - len(values)) <= 0:
                break
        return {index: pa.chunked_array(parts[index], column_types[index]).combine_chunks() for index in parts}

    def _describe_index(self, levels: list[int], sample: Sequence[Sequence[str]]) -> None:
        """Mark the columns `levels`, which hold the index of a data frame. `sample` has each column's first values."""
        labels = list(zip(*(sample[index] for index in levels), strict=False))
        for index in levels:
            content = "index" if len(levels) > 1 else self.columns[index].content
            self.columns[index] = self.columns[index]._replace(
                content=content, is_repeated=len(set(labels)) < len(labels)
            )

    def _mark_repeated_ids(self, sample: Sequence[Sequence[str]]) -> None:
        """Mark the columns that are named like a cell id, but repeat a value within one image in `sample`."""
        names = [column.name for column in self.columns]
        for index in find_id_columns(names):
            if self.columns[index].content != "index" and len(set(sample[index])) < len(sample[index]):
                fields = [
                    values
                    for column, values in zip(self.columns, sample, strict=True)
                    if len(values) == len(sample[index]) and (column.content == "index" or is_field_name(column.name))
                ]
                is_repeated = len(set(zip(sample[index], *fields, strict=True))) < len(sample[index])
                self.columns[index] = self.columns[index]._replace(is_repeated=is_repeated)

    def sample_columns(self, indices: list[int]) -> Array:
        row_count = min(_MAX_SCANNED_ROW_COUNT, _MAX_SCANNED_ENTRIES // len(indices))
        columns = []
        for values in self._read_head(dict.fromkeys(indices, pa.string()), row_count).values():
            text = pc.replace_substring(values[:: 1 + len(values) // _SAMPLE_ROW_COUNT], ",", ".")
            columns.append(pd.to_numeric(text.to_pandas(), errors="coerce").to_numpy(np.float64))
        return np.column_stack(columns)

    def read_row_labels(self, max_count: int) -> pa.Array | None:
        indices = [
            index
            for index, column in enumerate(self.columns)
            if column.content == "index" or column.name.startswith(_UNNAMED_INDEX)
        ]
        indices += [index for index, column in enumerate(self.columns[:2]) if column.content in ("keys", "text")]
        if not indices:
            return None
        return pa.concat_arrays(list(self._read_head(dict.fromkeys(indices, pa.string()), max_count).values()))

    def load_matrix(self, feature_indices: list[int], id_index: int | None, coordinate_indices: list[int]) -> Matrix:
        types = dict.fromkeys([*feature_indices, *coordinate_indices], pa.float64())
        if id_index is not None:
            types[id_index] = pa.string()
        masks, arrays = [np.empty(0, bool)], self.context.temporary_arrays
        ids = TemporaryText(arrays)
        self._numbers: dict[int, list[tuple[StoredArray, int]]] = {
            index: [] for index in coordinate_indices if index != id_index
        }

        def read_blocks() -> Iterator[Array]:
            row_count = 0
            for batch in self._read_batches(types):
                values = np.stack([batch[index].to_numpy(zero_copy_only=False) for index in feature_indices]).T
                is_cell = ~np.isnan(values).all(axis=1)
                if id_index is not None:
                    is_cell |= batch[id_index].is_valid().to_numpy(zero_copy_only=False)
                    ids.append_values(batch[id_index].filter(is_cell))
                for index, parts in self._numbers.items():
                    numbers = batch[index].to_numpy(zero_copy_only=False)[is_cell]
                    parts.append((arrays.append(numbers), len(numbers)))
                masks.append(is_cell)
                values = values[is_cell]
                if not np.isfinite(values).all():
                    row, column = np.argwhere(~np.isfinite(values))[0]
                    raise InputError(
                        f"feature {self.columns[feature_indices[column]].name!r} of cell {row_count + row + 1} "
                        "(counting from 1) is missing, NaN or infinite; fill in the value, remove the row or pass "
                        "--drop-feature"
                    )
                row_count += len(values)
                yield values

        matrix = TemporaryDenseMatrix(read_blocks(), len(feature_indices), arrays)
        self._is_cell = np.concatenate(masks)
        if id_index is not None:
            self._texts[id_index] = ids
            _check_ids(ids)
        if not self._is_cell.all():
            self._check_skipped_rows()
        return matrix

    def _check_skipped_rows(self) -> None:
        """Raise InputError if a row without features has another value, and so is a cell."""
        start = 0
        for batch in self._read_batches(dict.fromkeys(self._scalar_indices, pa.string())):
            for index, values in batch.items():
                rows = np.flatnonzero(~self._is_cell[start : start + len(values)])
                for row, value in zip(rows, values.take(rows).to_pylist(), strict=True):
                    if value not in (None, *MISSING_VALUES):
                        raise InputError(
                            f"all features of cell {start + row + 1} (counting from 1) are missing or NaN, although "
                            f"it has a value in column {self.columns[index].name!r}; fill them in or remove the row"
                        )
            start += len(values)

    def get_row_numbers(self, row_count: int) -> Array:
        """A row of empty fields is no cell, but it has a number in a data frame or a spreadsheet."""
        if not self._is_cell[:row_count].all():
            self.warnings.append("rows without any value are left out; they count in the other cells' row numbers")
        return np.flatnonzero(self._is_cell)

    def read_all_rows(self, index: int, data_type: pa.DataType) -> pa.Array:
        """Return a column with the rows that are no cells. It does not require `load_matrix`."""
        parts = [batch[index] for batch in self._read_batches({index: data_type})]
        return pa.chunked_array(parts, data_type).combine_chunks()

    def count_values(self, values: pa.Array, indices: Iterable[int]) -> dict[int, int]:
        """Return how many of the distinct `values` each of the columns `indices` has."""
        found: dict[int, set[str]] = {index: set() for index in indices}
        for batch in self._read_batches(dict.fromkeys(found, pa.string())) if found else ():
            for index, text in batch.items():
                found[index].update(pc.unique(text.filter(pc.is_in(text, values))).to_pylist())
        return {index: len(texts) for index, texts in found.items()}

    def _get_decimal_mark(self, numeric_indices: list[int]) -> str:
        return "."

    def parse_numbers(self, index: int, text: pa.Array) -> Array:
        """Return the numbers in `text`, which has values of the column `index`, with NaN for a missing one."""
        try:
            return np.asarray(pc.replace_substring(text, self._get_decimal_mark([index]), ".").cast(pa.float64()))
        except pa.ArrowInvalid as error:
            raise InputError(f"column {self.columns[index].name!r}: {error}") from error

    def read_numbers(self, index: int) -> Array:
        if index not in self._numbers:
            return self.read_all_rows(index, pa.float64()).to_numpy(zero_copy_only=False)[self._is_cell]
        blocks = (self.context.temporary_arrays.read(stored, 0, count) for stored, count in self._numbers[index])
        return collect_rows(blocks, (int(np.count_nonzero(self._is_cell)),), np.float64)

    def _store_texts(self, indices: Iterable[int]) -> None:
        texts = {index: TemporaryText(self.context.temporary_arrays) for index in indices if index not in self._texts}
        start = 0
        for batch in self._read_batches(dict.fromkeys(texts, pa.string())) if texts else ():
            for index, values in batch.items():
                texts[index].append_values(values.filter(self._is_cell[start : start + len(values)]))
            start += len(values)
        self._texts |= texts

    def read_text(self, index: int) -> Text:
        self._store_texts([index])
        return self._texts[index]


def _check_ids(text: Text) -> None:
    start = 0
    for ids in text:
        if ids.null_count:
            row = start + pc.index(ids.is_null(), True).as_py()
            raise InputError(f"cell {row + 1} (counting from 1) has values but no id")
        is_summary = pc.is_in(pc.utf8_rtrim(pc.utf8_lower(ids), ":"), pa.array(_SUMMARY_ROW_NAMES))
        if summary_ids := ids.filter(is_summary).to_pylist():
            raise InputError(f"its row {summary_ids[0]!r} is a summary and not a cell; remove it")
        start += len(ids)


def _describe_text_column(name: str, values: Sequence[str]) -> Column:
    """A column with a few invalid numbers is numeric, so that they are reported instead of dropping the column."""
    if not values:
        return Column(name, "missing")
    step = 1 + len(values) // 32
    numbers = [is_number(value) or is_number(re.sub(r"(?<=\d)[.,'\s](?=\d{3})", "", value)) for value in values[::step]]
    if sum(numbers) > len(numbers) / 2:
        return Column(name)
    return Column(name, "keys" if len(set(values)) == len(values) > 1 else "text")


def _name_halo_dyes(columns: list[Column], sample: Sequence[Sequence[str]]) -> list[Column]:
    """Give HALO's numbered dyes the stains in the analysis settings that it repeats in every row."""
    names = [column.name.lower() for column in columns]
    if _HALO_SETTINGS_COLUMN not in names:
        return columns
    settings = "".join(sample[names.index(_HALO_SETTINGS_COLUMN)][:1])
    stains = {
        number: stain or f"Dye {number} (unused)" for number, stain in re.findall(r"(?:^|;)Dye (\d+):([^;]*)", settings)
    }
    return [
        column._replace(alias=re.sub(r"(?i)^dye (\d+)", lambda match: stains.get(match[1], match[0]), column.name))
        for column in columns
    ]


class ParquetTable(CellTable):
    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        schema = pyarrow.parquet.read_schema(path)
        # pandas stores an index as a column, or describes it as a range.
        index_columns = (schema.pandas_metadata or {}).get("index_columns", [])
        ranges = (range(item["start"], item["stop"], item["step"]) for item in index_columns if isinstance(item, dict))
        self._index_range = next(filter(self._is_valid_index, ranges), None)
        self._names, self.columns = schema.names, [Column(name, "binary") for name in schema.names]
        scalars = [index for index, field in enumerate(schema) if not _is_nested_or_binary(field.type)]
        head = self._read_head(dict.fromkeys(scalars, pa.string()), 200) if scalars else {}
        sample = [
            [value for value in head[i].to_pylist() if value not in (None, "nan")] if i in head else []
            for i in range(len(schema))
        ]
        for index in scalars:
            name = schema.names[index]
            is_named_index = name in index_columns and not name.startswith(_UNNAMED_INDEX)
            self.columns[index] = (
                Column(name, "index") if is_named_index else _describe_text_column(name, sample[index])
            )
        self._scalar_indices = scalars
        self._describe_index([index for index in scalars if schema.names[index] in index_columns], sample)
        self._mark_repeated_ids(sample)
        self.columns = _name_halo_dyes(self.columns, sample)

    def _is_valid_index(self, index_range: range) -> bool:
        """Arrow keeps the description of a range when it filters the rows."""
        return bool(len(index_range) == pyarrow.parquet.read_metadata(self.path).num_rows)

    def _read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        names = {index: self._names[index] for index in column_types}
        row_count = max(1, min(2**16, _PARQUET_BATCH_ENTRIES // len(names)))
        with pyarrow.parquet.ParquetFile(self.path, buffer_size=2**16, pre_buffer=False) as file:
            for batch in file.iter_batches(row_count, columns=list(names.values()), use_threads=False):
                yield {index: batch[names[index]].cast(data_type) for index, data_type in column_types.items()}

    def read_cell_names(self) -> pa.Array | None:
        if self._index_range is None:
            return None
        numbers = self._index_range.start + self._index_range.step * np.flatnonzero(self._is_cell)
        self.details["cell ids"] = "the data frame's index"
        return pa.array(numbers).cast(pa.string())


def _is_nested_or_binary(data_type: pa.DataType) -> bool:
    tests = pa.types.is_nested, pa.types.is_binary, pa.types.is_large_binary, pa.types.is_fixed_size_binary
    return any(test(getattr(data_type, "storage_type", data_type)) for test in tests)


def _merge_header_rows(layout: Layout) -> Layout:
    """Handle a row that names groups of columns above the header, as CellProfiler writes for its objects."""
    groups = layout.header.fields
    if not layout.sample or len(set(groups)) > len(groups) / 2:
        return layout
    line_number, names = layout.sample[0]
    if len(names) != len(groups) or any(map(is_number, names)):
        return layout
    counts = Counter(names)
    names = [f"{group}_{name}" if counts[name] > 1 else name for group, name in zip(groups, names, strict=True)]
    return Layout(layout.delimiter, Row(line_number, names), layout.sample[1:])


def _may_be_ids(values: Sequence[str]) -> bool:
    return len(set(values)) == len(values) and all(value.isdecimal() or not is_number(value) for value in values)


def _locate_unnamed_field(path: Path, layout: Layout) -> str:
    """Return whether the header lacks the "first" or the "last" field, which is empty in the sampled rows."""
    first, second = ([row.fields[index] for row in layout.sample] for index in (0, 1))
    if not _may_be_ids(first):
        return "last"
    with closing(read_rows(path, layout.delimiter)) as rows:
        if any(row.fields[-1] for row in rows if row.line_number > layout.header.line_number):
            return "first"
    if find_id_columns(layout.header.fields[:1]) and not _may_be_ids(second):
        return "last"
    raise InputError(
        f"its rows have one field more than the header on line {layout.header.line_number}, and the last is always "
        "empty, so they either start with a row name or end with a delimiter; add a delimiter to the start of the "
        "header in the first case, and to its end in the second"
    )


def _select_examples(values: Sequence[str]) -> tuple[str, ...]:
    """Return, for each mark, a number that contains it; preferably one in which it cannot separate thousands."""
    marked = ([value for value in values if mark in value] for mark in ".,")
    return tuple(
        next((value for value in candidates if is_number(value) and not _is_grouped(value)), candidates[0])
        for candidates in marked
        if candidates
    )


def _is_grouped(value: str) -> bool:
    return re.fullmatch(r"-?[1-9]\d{0,2}[.,]\d{3}", value) is not None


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
    if marked[mark] and all(map(_is_grouped, marked[mark])) and (mark == "," or delimiter == ";"):
        raise InputError(
            f"{mark!r} in {marked[mark][0]!r} can be a decimal mark or a thousands separator; "
            f"pass --decimal-mark {mark!r} if it is a decimal mark, or save the file without thousands separators"
        )
    return mark


@cache
def _get_parse_options(delimiter: str) -> pyarrow.csv.ParseOptions:
    """The cache keeps the handler alive. If an Arrow thread freed it during Python's exit, the process would abort."""
    return pyarrow.csv.ParseOptions(
        delimiter=delimiter,
        newlines_in_values=True,
        invalid_row_handler=lambda row: "error" if row.text.strip(f' \t"{delimiter}') else "skip",
    )


class TextTable(CellTable):
    def __init__(self, path: Path, context: ReadContext) -> None:
        super().__init__(path, context)
        layout = _merge_header_rows(detect_layout(path))
        self._delimiter, self._header_line = layout.delimiter, layout.header.line_number
        self._decimal_mark: str | None = context.options.decimal_mark
        names = self._align_header(layout)
        self._scalar_indices = range(len(names))
        sample: list[list[str]] = [[] for _ in names]
        for line_number, fields in layout.sample:
            if len(fields) != len(names):
                raise InputError(
                    f"line {line_number} has {len(fields)} fields, but the header on line {self._header_line} "
                    f"has {len(names)} (delimiter {self._delimiter!r})"
                )
            for values, field in zip(sample, fields, strict=True):
                if field not in MISSING_VALUES:
                    values.append(field)
        self._is_empty = not layout.sample
        self._examples = list(map(_select_examples, sample))
        self.columns = _name_halo_dyes(list(map(_describe_text_column, names, sample)), sample)
        self._describe_index(
            list(takewhile(lambda index: not names[index] and sample[index], range(len(names)))), sample
        )
        self._mark_repeated_ids(sample)
        self.details = {"delimiter": repr(self._delimiter), "header line": str(self._header_line)}

    def check_header(self) -> None:
        if sum(is_number(column.name) for column in self.columns) > len(self.columns) / 2:
            raise InputError(f"it has no header row: line {self._header_line} holds numbers instead of names")

    def prefetch_text(self, indices: Sequence[int]) -> None:
        with suppress(InputError):  # `read_text` reports it for the column that causes it.
            self._store_texts(indices)

    def _align_header(self, layout: Layout) -> list[str]:
        """Return the header, extended if every row has a leading name (R's write.table) or a trailing delimiter."""
        names, rows = layout.header.fields, [row.fields for row in layout.sample]
        if not rows or any(len(row) != len(names) + 1 for row in rows):
            return names
        if any(row[-1] for row in rows):
            return ["", *names]
        is_last = self._choose("unnamed field", lambda: _locate_unnamed_field(self.path, layout)) == "last"
        return [*names, ""] if is_last else ["", *names]

    def _get_decimal_mark(self, numeric_indices: list[int]) -> str:
        if self._decimal_mark is None and numeric_indices:
            values = [value for index in numeric_indices for value in self._examples[index] if is_number(value)]
            self._decimal_mark = _detect_decimal_mark(values, self._delimiter)
            self.details["decimal mark"] = repr(self._decimal_mark)
        return self._decimal_mark or "."

    def _read_batches(self, column_types: Mapping[int, pa.DataType]) -> Iterator[dict[int, pa.Array]]:
        if self._is_empty:
            return
        # Columns are addressed by index because their names may be empty or repeated.
        types = {str(index): data_type for index, data_type in column_types.items()}
        read_options = pyarrow.csv.ReadOptions(
            skip_rows=self._header_line,
            column_names=[str(index) for index in range(len(self.columns))],
            block_size=_TEXT_BLOCK_BYTES,
            use_threads=False,
        )
        parse_options = _get_parse_options(self._delimiter)
        convert_options = pyarrow.csv.ConvertOptions(
            column_types=types,
            include_columns=list(types),
            null_values=MISSING_VALUES,
            decimal_point=self._get_decimal_mark([int(key) for key in types if types[key] != pa.string()]),
        )
        try:
            with (
                open_utf8_path(self.path) as path,
                pyarrow.csv.open_csv(
                    pa.input_stream(path, "gzip" if is_gzipped(path) else None),
                    read_options,
                    parse_options,
                    convert_options,
                ) as reader,
            ):
                for batch in reader:
                    yield {index: self._clean_text(batch[str(index)]) for index in column_types}
        except pa.ArrowInvalid as error:
            message = re.sub(
                r"CSV column #(\d+)", lambda match: f"column {self.columns[int(match[1])].name!r}", str(error)
            )
            if "invalid UTF8" in message:
                message += "; save the file as 'CSV UTF-8'"
            elif re.search(r"invalid value '[-+]?\d*[.,]\d+(e[-+]?\d+)?'", message, re.IGNORECASE):
                message += "; if all numbers have that decimal mark, state it with --decimal-mark"
            raise InputError(message) from error

    def _clean_text(self, values: pa.Array) -> pa.Array:
        if values.type != pa.string():
            return values
        values = self._trim_text(values)
        return pc.if_else(pc.is_in(values, pa.array(MISSING_VALUES)), None, values)

    def _trim_text(self, values: pa.Array) -> pa.Array:
        """Arrow keeps the quotes of a field that starts with a space."""
        values = pc.replace_substring_regex(values, r'^[ \t]+"(.*)"\s*$', r"\1")
        return pc.utf8_trim(pc.replace_substring(values, NO_BREAK_SPACE, " "), " \t")
