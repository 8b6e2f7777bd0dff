"""Panel files, in which the user states the role of each column."""

import csv
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from fedmatch.datasets.sources.base import PanelRow, Role
from fedmatch.delimited import is_comment_name, read_records
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker
from fedmatch.links.measurements import parse_measurement
from fedmatch.links.resolve import split_genes

_UNLINKED = "none"
_ROLES: dict[str, Role] = {
    "marker": "feature",
    "gene": "feature",
    "annotation": "annotation",
    "id": "id",
    "x": "x",
    "y": "y",
    "ignore": "ignore",
}
_HEADERS = {
    "column": "column",
    "role": "role",
    "marker": r"(marker|protein)s?([\W_]?names?)?",
    "genes": r"gene(s|\(s\))?([\W_]?(name|symbol)s?)?",
    "reason": "reason",
}
# A spreadsheet evaluates a field that starts with one of these, unless an apostrophe precedes it.
_FORMULA_PREFIXES = ("=", "+", "-", "@", "'")


class ColumnReport(NamedTuple):
    column: str
    role: Role
    marker: str
    reason: str


class PanelRequiredError(InputError):
    """The roles of some columns cannot be inferred. `columns` is a draft of the panel file that would state them."""

    def __init__(self, message: str, columns: list[ColumnReport]) -> None:
        super().__init__(message)
        self.columns = columns


def _get_built_in_genes(marker_name: str) -> tuple[str, ...]:
    marker = find_marker(marker_name)
    return marker.genes or marker.mouse_genes if marker else ()


def _get_column_genes(column: str) -> tuple[str, ...]:
    return _get_built_in_genes(parse_measurement(column).channel)


def _format_genes(column: str, marker: str, stated_genes: dict[str, tuple[str, ...]]) -> str:
    """Built-in genes are shown only if `column` implies them, so that they are recognised after `marker` is edited."""
    if marker in stated_genes:
        return "/".join(stated_genes[marker]) or _UNLINKED
    genes = _get_built_in_genes(marker)
    return "/".join(genes) if genes == _get_column_genes(column) else ""


def write_panel(path: Path, columns: Iterable[ColumnReport], stated_genes: dict[str, tuple[str, ...]]) -> None:
    """Create the panel file `path`, which must not exist."""
    with path.open("x", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["column", "role", "marker", "genes", "reason"])
        for column, role, marker, reason in columns:
            marker = marker if role in ("feature", "unknown") else ""
            fields = (
                column,
                "marker" if role == "feature" else role,
                marker,
                _format_genes(column, marker, stated_genes),
            )
            writer.writerow(
                [f"'{field}" if field.startswith(_FORMULA_PREFIXES) else field for field in (*fields, reason)]
            )


def _normalize_headers(record: dict[str, str]) -> dict[str, str]:
    """Return `record` with the keys of `_HEADERS`. An unknown header is refused if it may stand for an absent one."""
    record = {header.lower(): value for header, value in record.items()}
    fields = {}
    for key, pattern in _HEADERS.items():
        if header := key if key in record else next(filter(re.compile(pattern).fullmatch, record), None):
            fields[key] = record.pop(header)
    absent_keys = [key for key in ("marker", "genes") if key not in fields]
    for header, value in record.items():
        if value and absent_keys and not is_comment_name(header):
            raise InputError(f"the header {header!r} is unknown; rename it to {', '.join(absent_keys)} or notes")
    return fields


def _parse_row(record: dict[str, str]) -> PanelRow:
    column, role, marker, genes = (
        record.get(key, "").removeprefix("'") for key in ("column", "role", "marker", "genes")
    )
    if role.lower() not in _ROLES:
        raise InputError(f"the role of column {column!r} is {role!r}; change it to one of {', '.join(_ROLES)}")
    if _ROLES[role.lower()] != "feature":
        return PanelRow(column, _ROLES[role.lower()])
    marker = marker or column
    if genes.lower() == _UNLINKED:
        return PanelRow(column, "feature", marker, ())
    # The built-in genes are only shown; leaving them to the table keeps them right for either species.
    is_built_in = split_genes(genes) in ((), _get_built_in_genes(marker))
    if split_genes(genes) == _get_column_genes(column):
        # Only the marker was edited, so the genes are still those of the column's previous marker.
        is_draft, marker_genes = record.get("reason") == "known marker", set(_get_built_in_genes(marker))
        is_built_in |= is_draft or (bool(marker_genes) and marker_genes.isdisjoint(split_genes(genes)))
    return PanelRow(column, "feature", marker, None if is_built_in else split_genes(genes))


def read_panel(path: Path) -> tuple[PanelRow, ...]:
    rows: dict[str, PanelRow] = {}
    for line_number, record in read_records(path, ("column", "role"), verbatim_column="column"):
        try:
            row = _parse_row(_normalize_headers(record))
            if rows.setdefault(row.column, row) != row:
                raise InputError(f"column {row.column!r} is listed twice")
        except InputError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from error
    roles = [row.role for row in rows.values()]
    if roles.count("x") != roles.count("y"):
        raise InputError(f"{path} must give the roles x and y to equally many columns")
    return tuple(rows.values())
