"""Layout of CSV and TSV files, shared by cell tables, links files, panels and sample sheets. Standard library only."""

import codecs
import csv
import gzip
import io
import re
import shutil
import statistics
import tempfile
import zlib
from collections.abc import Collection, Generator, Iterator
from contextlib import closing, contextmanager
from functools import lru_cache
from itertools import islice, zip_longest
from pathlib import Path
from typing import IO, NamedTuple, cast

from fedmatch.errors import InputError, convert_read_error

MISSING_VALUES = ("", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "NULL", "null")
"""What R, pandas, databases and spreadsheets write for an empty field."""
NO_BREAK_SPACE = "\N{NO-BREAK SPACE}"
"""Text that is pasted into a spreadsheet has it in place of a space."""
_DELIMITERS = ",\t;|"
_SAMPLE_ROW_COUNT = 200
_ENCODING_BLOCK_BYTES = 2**22
_NUMBER = re.compile(r"[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d+)?")


class Row(NamedTuple):
    line_number: int
    """The last line that the row occupies, counting from 1."""
    fields: list[str]


class Layout(NamedTuple):
    delimiter: str
    header: Row
    sample: list[Row]
    """The first data rows."""


def is_gzipped(path: Path) -> bool:
    """Browsers and workflow systems add and remove the compression without renaming a file."""
    with path.open("rb") as file:
        return file.read(2) == b"\x1f\x8b"


def open_binary(path: Path) -> IO[bytes]:
    """Open `path`, which may be gzipped."""
    return cast(IO[bytes], gzip.open(path)) if is_gzipped(path) else path.open("rb")


@lru_cache(maxsize=1024)
def _scan_encoding(path: Path, file_version: tuple[int, ...]) -> str:
    """`file_version` only keys the cache, which saves a pass over the whole file for each column that is read."""
    encoding = "utf-8-sig"
    with open_binary(path) as file:
        if file.read(2) in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE):
            return "utf-16"
        file.seek(0)
        while content := file.read(_ENCODING_BLOCK_BYTES) + file.readline(_ENCODING_BLOCK_BYTES):
            # Western text has one or two adjacent bytes above 127 that are not UTF-8, as in "µm²" and "Größe".
            for run in () if content.isascii() else set(re.findall(rb"[\x80-\xff]+", content)):
                if len(run) > 2 or run.decode(errors="ignore"):
                    return "utf-8-sig"
                encoding = "cp1252"
    return encoding


def detect_encoding(path: Path) -> str:
    """Return the encoding of all of `path`: UTF-8, or one of the two that Windows programs write."""
    status = path.stat()
    return _scan_encoding(path, (status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns))


@contextmanager
def open_utf8_path(path: Path) -> Iterator[Path]:
    """Yield `path` if it has UTF-8 text, and otherwise the path of a transcoded copy that no directory lists.

    Arrow's own transcoder calls Python from a background thread, which aborts a process that is exiting.
    """
    if (encoding := detect_encoding(path)) == "utf-8-sig":
        yield path
        return
    with (
        io.TextIOWrapper(open_binary(path), encoding=encoding, newline="") as source,
        tempfile.TemporaryFile("w", encoding="utf-8", newline="") as target,
    ):
        shutil.copyfileobj(source, target)
        target.flush()
        yield Path(f"/dev/fd/{target.fileno()}")


def read_rows(path: Path, delimiter: str) -> Generator[Row]:
    """Yield the non-empty rows of the text file `path`, which may be gzipped, with whitespace stripped from fields."""
    try:
        with io.TextIOWrapper(open_binary(path), encoding=detect_encoding(path), newline="") as file:
            reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True)
            for record in reader:
                fields = [field.strip() for field in record]
                if any(fields):
                    yield Row(reader.line_num, fields)
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as 'CSV UTF-8'") from error
    except (OSError, EOFError, zlib.error, csv.Error) as error:
        raise convert_read_error(error, f"cannot read {path}: {error}") from error


def is_number(field: str) -> bool:
    return _NUMBER.fullmatch(field) is not None


def is_comment_name(name: str) -> bool:
    """Whether the column with the lower-case `name` holds remarks for human readers."""
    return re.fullmatch(r"(note|comment|remark|description)s?", name) is not None


def _heads_named_values(row: Row, later_rows: list[Row]) -> bool:
    """Whether `row` is the header of one column with row names. R's write.table gives those no field, like a title."""
    if len(row.fields) != 1:
        return row.fields[:-1] == [""]
    values = [fields[1] if len(fields) == 2 else "" for _, fields in later_rows]
    return any(values[:1]) and (is_number(values[0]) or values[0] in values[1:])


def _find_header(path: Path, delimiter: str, required_columns: Collection[str]) -> Layout | None:
    with closing(read_rows(path, delimiter)) as all_rows:
        rows = list(islice(all_rows, _SAMPLE_ROW_COUNT))
    if not rows:
        raise InputError(f"{path} is empty")
    field_count = statistics.median_high(len(row.fields) for row in rows)
    for index, row in enumerate(rows):
        names = [field.lower() for field in row.fields if field]
        if not required_columns and field_count == 2 and _heads_named_values(row, rows[index + 1 :]):
            return Layout(delimiter, row, rows[index + 1 :])
        # A title or a comment fills few of the table's columns.
        if set(names).issuperset(required_columns) and (required_columns or len(names) > max(1, field_count / 2)):
            return Layout(delimiter, row, rows[index + 1 :]) if required_columns or field_count > 1 else None
    return None


def detect_layout(path: Path, required_columns: Collection[str] = ()) -> Layout:
    """Find the delimiter and the header row of `path`, skipping title rows.

    If the lower-case `required_columns` are given, the header is the first row that contains all of them.
    """
    layouts = [layout for delimiter in _DELIMITERS if (layout := _find_header(path, delimiter, required_columns))]
    # Spaces also separate the words of any text, so they count only if they split every row alike.
    if not layouts and (layout := _find_header(path, " ", required_columns)):
        layouts = [layout] if len({len(row.fields) for row in layout.sample}) == 1 else []
    if not layouts:
        columns = f"the columns {' and '.join(required_columns)}" if required_columns else "column names"
        raise InputError(f"{path} has no header row with {columns}, separated by commas, tabs, semicolons or spaces")
    # Decimal commas make data rows look comma-separated, but never the header above them.
    return min(layouts, key=lambda layout: (layout.header.line_number, -len(layout.header.fields)))


def read_records(
    path: Path, required_columns: Collection[str], verbatim_column: str = ""
) -> Iterator[tuple[int, dict[str, str]]]:
    """Yield the line number and the named fields of each row, skipping comments and repetitions of the header.

    Each of `MISSING_VALUES` becomes an empty field, except in the column with the lower-case name `verbatim_column`.
    """
    delimiter, (header_line, names), _ = detect_layout(path, required_columns)
    if len(set(filter(None, names))) < len(list(filter(None, names))):
        raise InputError(f"{path}, line {header_line}: the header repeats a column name")
    for line_number, fields in read_rows(path, delimiter):
        if line_number <= header_line or fields == names or (fields[0].startswith("#") and not any(fields[1:])):
            continue
        if any(fields[len(names) :]):
            raise InputError(f"{path}, line {line_number}: {len(fields)} fields, but the header has {len(names)}")
        record = {
            name: ""
            if field in MISSING_VALUES and name.lower() != verbatim_column
            else field.replace(NO_BREAK_SPACE, " ")
            for name, field in zip_longest(names, fields, fillvalue="")
            if name
        }
        if any(record.values()):
            yield line_number, record
