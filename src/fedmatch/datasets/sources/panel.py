"""Panel files, in which the user states the role of each column."""

import csv
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from fedmatch.datasets.sources.base import PanelRow, Role
from fedmatch.delimited import read_records
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker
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


def write_panel(path: Path, columns: Iterable[ColumnReport], stated_genes: dict[str, tuple[str, ...]]) -> None:
    """Create the panel file `path`, which must not exist."""
    with path.open("x", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["column", "role", "marker", "genes", "reason"])
        for column, role, marker, reason in columns:
            marker = marker if role in ("feature", "unknown") else ""
            genes = "/".join(stated_genes[marker]) or _UNLINKED if marker in stated_genes else ""
            fields = (
                column,
                "marker" if role == "feature" else role,
                marker,
                genes or "/".join(_get_built_in_genes(marker)),
            )
            writer.writerow(
                [f"'{field}" if field.startswith(_FORMULA_PREFIXES) else field for field in (*fields, reason)]
            )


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
    return PanelRow(column, "feature", marker, None if is_built_in else split_genes(genes))


def read_panel(path: Path) -> tuple[PanelRow, ...]:
    rows: dict[str, PanelRow] = {}
    for line_number, record in read_records(path, ("column", "role")):
        try:
            row = _parse_row({key.lower(): value for key, value in record.items()})
            if rows.setdefault(row.column, row) != row:
                raise InputError(f"column {row.column!r} is listed twice")
        except InputError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from error
    roles = [row.role for row in rows.values()]
    if roles.count("id") > 1 or roles.count("x") != roles.count("y"):
        raise InputError(f"{path} must give the role id to at most one column, and x and y to equally many")
    return tuple(rows.values())
