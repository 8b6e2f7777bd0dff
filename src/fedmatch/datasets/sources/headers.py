"""The columns that several files share. Each distinct header is classified on its own, and the results must agree."""

from collections import Counter
from collections.abc import Sequence
from functools import cached_property

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import ColumnRoles, Role, SourceOptions
from fedmatch.datasets.sources.cell_file import CellFile, Column, list_names, number_duplicates
from fedmatch.datasets.sources.columns import PANEL_REASON, find_columns, index_panel_names
from fedmatch.datasets.sources.markers import Assignment, describe_measurement
from fedmatch.datasets.sources.panel import ColumnReport
from fedmatch.errors import InputError
from fedmatch.links.resolve import describe_unknown_names
from fedmatch.protocol.versions import compute_digest

ColumnIdentity = tuple[tuple[str, ...], int]


def _identify_columns(columns: Sequence[Column]) -> list[ColumnIdentity]:
    """Return all that the file states about each of `columns`, and the column's number among equal ones."""
    counts: Counter[tuple[str, ...]] = Counter()
    identities: list[ColumnIdentity] = []
    for column in columns:
        fields = column.name, column.alias, column.detector, column.feature_type
        counts[fields] += 1
        identities.append((fields, counts[fields]))
    return identities


def compute_signature(file: CellFile) -> str:
    """Return a digest that is equal for files with the same columns, in any order, and the same candidates for ids."""
    id_candidates = [
        (column.name, column.is_repeated)
        for index, column in enumerate(file.columns)
        if column.content == "index" or (index == 0 and (column.content == "keys" or not column.name))
    ]
    # With the keys, any of the files can be the first one of a header without changing what they denote.
    keys = number_duplicates([column.name for column in file.columns])
    columns = sorted(zip(keys, _identify_columns(file.columns), strict=True))
    return compute_digest(msgspec.json.encode([file.is_table, id_candidates, columns]))


class Header:
    """The columns of the files that have the same ones, in the order of the first file."""

    def __init__(self, first_file: CellFile) -> None:
        self.path = first_file.path
        self.is_table = False
        self.columns: list[Column] = []
        self.assignments: list[Assignment] = []
        self.field_columns: tuple[str, ...] = ()

    def _identify_columns(self, columns: Sequence[Column]) -> list[ColumnIdentity]:
        return _identify_columns(columns)

    def add_file(self, file: CellFile) -> Array:
        """Return the index in `columns` of each column of `file`."""
        self.is_table |= file.is_table
        if file.columns == self.columns or not self.columns:
            # Sharing the objects saves megabytes for each file of genes.
            self.columns = self.columns or list(file.columns)
            file.columns = list(self.columns)
            return np.arange(len(self.columns), dtype=np.int32)
        indices = {identity: index for index, identity in enumerate(self._identify_columns(self.columns))}
        header_indices = [indices.setdefault(key, len(indices)) for key in self._identify_columns(file.columns)]
        for file_index, (index, column) in enumerate(zip(header_indices, file.columns, strict=True)):
            if index == len(self.columns):
                self.columns.append(column)
            elif column == (previous := self.columns[index]):
                file.columns[file_index] = previous
            elif previous.content == "missing" or (previous.content, column.content) == ("text", "numbers"):
                self.columns[index] = column
        return np.array(header_indices, np.int32)

    @cached_property
    def keys(self) -> tuple[str, ...]:
        """The unique name of each column. Requires that all files have been added."""
        return number_duplicates([column.name for column in self.columns])

    @property
    def _default_role(self) -> Role:
        return "annotation" if self.is_table else "ignore"

    def get_keys(self, *roles: Role) -> list[str]:
        return [key for key, item in zip(self.keys, self.assignments, strict=True) if item.role in roles]

    def get_roles(self) -> ColumnRoles:
        columns = dict(zip(self.keys, self.assignments, strict=True))
        return ColumnRoles(
            {key: item.name for key, item in columns.items() if item.role == "feature"},
            {key: item.role for key, item in columns.items() if item.role not in ("feature", self._default_role)},
            self.field_columns,
        )

    def restore_roles(self, stored: ColumnRoles) -> None:
        if missing_names := sorted(stored.features.keys() - self.keys):
            raise InputError(f"the source differs from the one that was prepared: it lacks {list_names(missing_names)}")
        self.field_columns = stored.field_columns
        self.assignments = [
            Assignment("feature", stored.features[key])
            if key in stored.features
            else Assignment(stored.roles.get(key, self._default_role), key)
            for key in self.keys
        ]


def _find_ambiguous_keys(headers: Sequence[Header]) -> set[str]:
    """Return the keys that denote different measurements in different `headers`, as HALO's "Dye 2" can."""
    meanings: dict[str, tuple[str, ...]] = {}
    ambiguous_keys = set()
    for header in headers:
        counts = Counter(column.name for column in header.columns)
        for key, column in zip(header.keys, header.columns, strict=True):
            meaning = (column.label, column.detector, column.feature_type)[: 3 if counts[column.name] > 1 else 1]
            if meanings.setdefault(key, meaning) != meaning:
                ambiguous_keys.add(key)
    return ambiguous_keys


def check_options(headers: Sequence[Header], options: SourceOptions) -> None:
    """Raise InputError if `options` name a column that none of `headers` has, or that differs between them."""
    keys = list(dict.fromkeys(key for header in headers for key in header.keys))
    indices = index_panel_names(keys)
    if unknown_names := [row.column for row in options.panel if row.column not in indices]:
        raise InputError(f"the panel has {describe_unknown_names('columns', unknown_names, keys)}")
    if names := sorted(_find_ambiguous_keys(headers).intersection(keys[indices[row.column]] for row in options.panel)):
        raise InputError(
            f"these columns hold different stains or channels in different files: {list_names(names)}; remove them "
            "from the panel, and name the stains with --keep-feature or --drop-feature"
        )
    for pattern in (*options.keep_features, *options.drop_features):
        if not any(find_columns(pattern, header.columns, header.assignments) for header in headers):
            raise InputError(f"features to drop or keep are not in the file: {pattern!r}")


def resolve_unknown_roles(headers: Sequence[Header]) -> None:
    """Give a column without evidence in its own header the role on which the other headers agree."""
    empty_headers = [
        header for header in headers if all(item.content in ("missing", "index") for item in header.columns)
    ]
    for header in empty_headers:
        for other in headers:
            if other not in empty_headers and other.keys == header.keys:
                header.assignments = list(other.assignments)
    unknown_names = {item.name for header in headers for item in header.assignments if item.role == "unknown"}
    known: dict[str, dict[Role, Assignment]] = {name: {} for name in unknown_names}
    for header in headers:
        undecided_names = {item.name for item in header.assignments if item.role == "unknown"}
        for item in header.assignments:
            if item.name in unknown_names and item.name not in undecided_names:
                known[item.name][item.role] = item
    for header in headers:
        for index, item in enumerate(header.assignments):
            if item.role == "unknown" and len(known[item.name]) == 1:
                (header.assignments[index],) = known[item.name].values()


def check_measurements(headers: Sequence[Header]) -> None:
    """Raise InputError if a marker has different compartments, statistics or pulse shapes in different `headers`."""
    first_columns: dict[tuple[str, str], tuple[str, Column, Header]] = {}
    for header in headers:
        for column, item in zip(header.columns, header.assignments, strict=True):
            if item.role != "feature" or item.reason == PANEL_REASON:
                continue
            for kind, value in describe_measurement(column).items():
                first_value, first_column, first = first_columns.setdefault((item.name, kind), (value, column, header))
                if first is not header and first_value != value:
                    raise InputError(
                        f"{header.path} and {first.path} have different measurements of {item.name!r}: the {kind} is "
                        f"{value!r} in column {column.name!r}, but {first_value!r} in {first_column.name!r}. Export "
                        "the same measurement, or select one with --compartment or --panel"
                    )


def describe_columns(headers: Sequence[Header]) -> list[ColumnReport]:
    """Return the role of every column that a panel file can state for all `headers`, except those of genes."""
    reports: dict[str, ColumnReport] = {}
    omitted_keys = _find_ambiguous_keys(headers)
    for header in headers:
        for key, item in zip(header.keys, header.assignments, strict=True):
            if item.reason in ("gene", "feature type Gene Expression"):
                continue
            if key not in reports or item.role == "unknown":
                reports[key] = ColumnReport(key, *item)
            elif reports[key].role not in (item.role, "unknown"):
                omitted_keys.add(key)
    return [report for key, report in reports.items() if key not in omitted_keys]
