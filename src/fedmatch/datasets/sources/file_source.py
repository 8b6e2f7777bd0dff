"""A source that consists of one or more files, whose columns are classified together."""

import re
import tempfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from anndata.utils import make_index_unique
from pandas.api.types import union_categoricals
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import (
    CellSource,
    Exclusion,
    Interpretation,
    Role,
    Sample,
    SourceOptions,
    StoredNames,
)
from fedmatch.datasets.sources.cell_file import (
    CellFile,
    Column,
    ReadContext,
    combine_coordinates,
    list_names,
    number_duplicates,
)
from fedmatch.datasets.sources.checks import (
    check_droplets,
    check_object_types,
    check_orientation,
    compute_row_totals,
    is_object_column,
)
from fedmatch.datasets.sources.columns import AXES, KEPT_REASON, Classification, classify_columns
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.datasets.sources.matrices import Matrix, RowSubset, StackedMatrix, TemporaryArrays, read_blocks
from fedmatch.datasets.sources.panel import ColumnReport, PanelRequiredError
from fedmatch.datasets.sources.samples import SAMPLE_COLUMN
from fedmatch.datasets.sources.unmeasured import find_unmeasured_markers
from fedmatch.datasets.sources.version_1 import classify_stored_columns
from fedmatch.datasets.sources.vocabulary import is_field_name
from fedmatch.errors import InputError, convert_read_error
from fedmatch.protocol.spec import Side

_MAX_SAMPLED_FILE_COUNT = 8

_Result = TypeVar("_Result")
OpenFile = Callable[[Path, ReadContext], CellFile]


@contextmanager
def _report_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (InputError, OSError, EOFError, KeyError, ValueError, zlib.error, pa.ArrowException) as error:
        if isinstance(error, InputError) and str(path) in str(error):
            raise
        raise convert_read_error(error, f"cannot read {path}: {error}") from error


def _has_duplicates(names: pa.Array) -> bool:
    return bool(pc.count_distinct(names).as_py() < len(names))


def _encode_text(values: pa.Array) -> pd.Categorical:
    series = pa.chunked_array([values]).dictionary_encode().to_pandas()
    return series.array.reorder_categories(series.cat.categories.sort_values())


def _normalize_value(value: object) -> str:
    """Return the form in which a value of an annotation is compared with one on the command line."""
    return re.sub(r"(?<=\d)\.0+$", "", str(value).casefold())


class _Part(NamedTuple):
    """One file, with the source's index of each of its columns."""

    file: CellFile
    sample: Sample
    source_indices: Array


class FileSource(CellSource):
    def __init__(
        self,
        path: Path,
        side: Side | None,
        options: SourceOptions,
        open_file: OpenFile,
        stored: Interpretation | StoredNames | None,
    ) -> None:
        super().__init__()
        self.path, self._stored = path, stored
        self._rows: Array | None = None
        """The rows that remain after exclusions; None for all."""
        try:
            arrays = TemporaryArrays(self.resources.enter_context(tempfile.TemporaryFile()))  # noqa: SIM115
            self._open_files(
                open_file, ReadContext(side, options, isinstance(stored, StoredNames), self.resources, arrays, {})
            )
            self._classify(side, options)
            self._load_matrices()
            self._exclude_cells(options)
            if stored is None:
                self._check_object_types(filter(is_object_column, self.column_names))
                if self.side == "protein":
                    self._check_unmeasured_markers()
        except BaseException:
            self.resources.close()
            raise

    def _open_files(self, open_file: OpenFile, context: ReadContext) -> None:
        self._parts: list[_Part] = []
        self._columns: list[Column] = []
        self._column_indices: dict[str, int] = {}
        for file_index, sample in enumerate(context.options.samples or (Sample("", ""),)):
            choices = self._stored.file_choices[file_index] if isinstance(self._stored, Interpretation) else {}
            with _report_errors(self.path / sample.path):
                file = open_file(self.path / sample.path, context._replace(choices=dict(choices)))
                if not self._parts and self._stored is None and file.columns:
                    check_orientation(file)
            keys = number_duplicates([column.name for column in file.columns])
            for key, column in zip(keys, file.columns, strict=True):
                index = self._column_indices.setdefault(key, len(self._columns))
                if index == len(self._columns):
                    self._columns.append(column)
                elif self._columns[index].content == "missing":
                    self._columns[index] = column
            self._parts.append(_Part(file, sample, np.array([self._column_indices[key] for key in keys], np.int32)))
        self.format_name = ", ".join(dict.fromkeys(part.file.format_name for part in self._parts))
        self._is_table = any(part.file.is_table for part in self._parts)
        self._details = {"files": str(len(self._parts))} if context.options.samples else {}

    @property
    def details(self) -> dict[str, str]:
        """How the files were interpreted, for display."""
        return {key: value for part in self._parts for key, value in part.file.details.items()} | self._details

    def _sample_columns(self, indices: list[int]) -> Array:
        positions, blocks = np.full(len(self._columns), -1), []
        positions[indices] = np.arange(len(indices))
        for part in self._parts[:: -(-len(self._parts) // _MAX_SAMPLED_FILE_COUNT)]:
            file_indices = np.flatnonzero(positions[part.source_indices] >= 0)
            if len(file_indices):
                with _report_errors(part.file.path):
                    values = part.file.sample_columns(file_indices.tolist())
                blocks.append(np.full((len(values), len(indices)), np.nan, np.float32))
                blocks[-1][:, positions[part.source_indices[file_indices]]] = values
        return np.concatenate([np.empty((0, len(indices)), np.float32), *blocks])

    @property
    def _default_role(self) -> Role:
        return "annotation" if self._is_table else "ignore"

    def get_interpretation(self) -> Interpretation:
        """Return what `open_source` needs to read the same features, cells and annotations again."""
        columns = dict(zip(self._column_indices, self._assignments, strict=True))
        return Interpretation(
            {key: item.name for key, item in columns.items() if item.role == "feature"},
            {key: item.role for key, item in columns.items() if item.role not in ("feature", self._default_role)},
            self._field_columns,
            tuple(part.file.context.choices for part in self._parts),
        )

    def _restore_assignments(self, side: Side, stored: Interpretation | StoredNames) -> list[Assignment]:
        if isinstance(stored, StoredNames):
            return classify_stored_columns(self._parts[0].file, side, stored.linkable_features)
        if missing_names := [key for key in stored.features if key not in self._column_indices]:
            raise InputError(f"the source differs from the one that was prepared: it lacks {list_names(missing_names)}")
        return [
            Assignment("feature", stored.features[key])
            if key in stored.features
            else Assignment(stored.roles.get(key, self._default_role), key)
            for key in self._column_indices
        ]

    def _classify(self, side: Side | None, options: SourceOptions) -> None:
        with _report_errors(self.path):
            if not self._columns:
                raise InputError("the matrix is empty: it has no marker or gene columns")
            if self._stored is None:
                result = classify_columns(self._columns, side, options, self._is_table, self._sample_columns)
            else:
                assert side is not None
                result = Classification(side, self._restore_assignments(side, self._stored))
        self.side, self._assignments = result.side, result.assignments
        if isinstance(self._stored, Interpretation):
            self._field_columns = self._stored.field_columns
        else:
            self._field_columns = tuple(filter(is_field_name, self._column_indices if self._is_table else ()))
        self.dropped_features = {name: reason for role, name, reason in self._assignments if role == "ignore"}
        if unknown_names := self._get_column_names("unknown"):
            raise PanelRequiredError(
                f"cannot tell whether these columns of {self.path} are markers: {list_names(unknown_names)}",
                self.describe_columns(),
            )
        if not self._get_column_names("feature"):
            message = f"cannot read {self.path}: the matrix is empty: it has no marker or gene columns"
            raise PanelRequiredError(message, self.describe_columns())
        names = [name for name in self._get_column_names("annotation", "id", *AXES) if name]
        for file, sample, _ in self._parts:
            names += [*file.annotation_names, *sample.annotations]
        self.column_names = tuple(dict.fromkeys([*names, SAMPLE_COLUMN] if options.samples else names))
        if result.measurement:
            self._details["measurement"] = result.measurement
        if re.search("mean|median|intensity|sum", result.measurement) and "transformed" not in result.measurement:
            self.declared_scale = "intensities"
        for key, roles in {"cell ids": ("id",), "coordinates": AXES}.items():
            if role_names := self._get_column_names(*roles):
                self._details[key] = list_names(role_names)

    def _get_column_names(self, *roles: str) -> list[str]:
        return [name for name, index in self._column_indices.items() if self._assignments[index].role in roles]

    def describe_columns(self) -> list[ColumnReport]:
        """Return the role of every column, except that of the thousands of genes."""
        return [
            ColumnReport(name, *assignment)
            for name, assignment in zip(self._column_indices, self._assignments, strict=True)
            if assignment.reason not in ("gene", "feature type Gene Expression")
        ]

    def _find_columns(self, part: _Part, role: Role) -> dict[int, Assignment]:
        assignments = (self._assignments[index] for index in part.source_indices.tolist())
        return {index: assignment for index, assignment in enumerate(assignments) if assignment.role == role}

    def _load_matrices(self) -> None:
        self._matrices: list[Matrix] = []
        for part in self._parts:
            features = self._find_columns(part, "feature")
            indices = dict(zip(number_duplicates([item.name for item in features.values()]), features, strict=True))
            if not self._matrices:
                self.feature_names = tuple(indices)
            elif differences := sorted(indices.keys() ^ set(self.feature_names)):
                raise InputError(
                    f"{part.file.path} and {self._parts[0].file.path} have different features; only one of them has "
                    f"{list_names(differences)}. Pass --drop-feature, or give the columns one marker with --panel"
                )
            with _report_errors(part.file.path):
                matrix = part.file.load_matrix(
                    [indices[name] for name in self.feature_names],
                    next(iter(self._find_columns(part, "id")), None),
                    [index for axis in AXES for index in self._find_columns(part, axis)],
                )
                if matrix.row_count == 0 and len(self._parts) == 1:
                    raise InputError("the matrix is empty: it has no cells")
                has_droplets = self.side == "rna" or any(column.feature_type for column in part.file.columns[:1])
                if (
                    has_droplets
                    and matrix.row_count
                    and self._stored is None
                    and part.file.context.options.min_counts is None
                ):
                    check_droplets(matrix, len(indices))
            self._matrices.append(matrix)
        self._matrix: Matrix = StackedMatrix(self._matrices)
        self.cell_count = self._matrix.row_count

    def _match_exclusion(self, exclusion: Exclusion) -> Array:
        column = self.read_column(exclusion.column)
        categories = [_normalize_value(value) for value in column.categories]
        unknown_values = [value for value in exclusion.values if _normalize_value(value) not in categories]
        if unknown_values and not exclusion.is_withdrawal:
            raise InputError(
                f"--exclude: column {exclusion.column!r} has no value {list_names(unknown_values)}; "
                f"its values are {list_names(column.categories.tolist())}"
            )
        return np.isin(column.codes, np.flatnonzero(np.isin(categories, list(map(_normalize_value, exclusion.values)))))

    def _exclude_cells(self, options: SourceOptions) -> None:
        is_excluded = np.zeros(self.cell_count, bool)
        for exclusion in options.exclusions:
            is_excluded |= self._match_exclusion(exclusion)
        if options.min_counts:
            with _report_errors(self.path):
                totals = [compute_row_totals(block) for block in read_blocks(self._matrix, len(self.feature_names))]
            is_excluded |= np.concatenate(totals) < options.min_counts
        if is_excluded.all():
            cause = "--exclude and --min-counts leave none" if self.cell_count else "it has no cells"
            raise InputError(f"cannot read {self.path}: the matrix is empty: {cause}")
        if is_excluded.any():
            self._rows = np.flatnonzero(~is_excluded)
            self._details["excluded cells"] = f"{np.count_nonzero(is_excluded):,}"
            self._matrix, self.cell_count = RowSubset(self._matrix, self._rows), len(self._rows)

    def _check_object_types(self, column_names: Iterable[str]) -> None:
        with _report_errors(self.path):
            for name in column_names:
                check_object_types(name, self.read_column(name).remove_unused_categories().categories)

    def _check_unmeasured_markers(self) -> None:
        kept_names = {item.name for item in self._assignments if item.reason == KEPT_REASON}
        with _report_errors(self.path):
            names = [self.feature_names[index] for index in find_unmeasured_markers(self._matrix)]
            if names := [name for name in names if kept_names.isdisjoint({name, re.sub(r" \(\d+\)$", "", name)})]:
                raise InputError(
                    "these markers are zero throughout a batch of cells, so they seem not measured there: "
                    f"{', '.join(map(repr, names))}. Pass --drop-feature for each, --exclude for the batch, or "
                    "--keep-feature if the zeros are measurements"
                )

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        with _report_errors(self.path):
            return self._matrix.read_rows(start, min(stop, self.cell_count))

    def _read_parts(self, read_part: Callable[[_Part, int], _Result]) -> list[_Result]:
        results = []
        for part, matrix in zip(self._parts, self._matrices, strict=True):
            if matrix.row_count:
                with _report_errors(part.file.path):
                    results.append(read_part(part, matrix.row_count))
        return results

    def _read_ids(self, part: _Part, id_index: int) -> pa.Array:
        """Return the ids; if they restart in each image, prefix them with the columns that identify the image."""
        prefixes: list[pa.Array] = []
        names = ids = part.file.read_text(id_index)
        for index, column in enumerate(part.file.columns):
            if (
                index != id_index
                and (column.content == "index" or column.name in self._field_columns)
                and _has_duplicates(names)
            ):
                values = part.file.read_text(index).fill_null("")
                if pc.count_distinct(values).as_py() > 1:
                    prefixes.append(values)
                    names = pc.binary_join_element_wise(*prefixes, ids, "_")
                    self._details[f"cell id prefix {len(prefixes)}"] = repr(column.name)
        return names

    def _read_part_names(self, part: _Part, row_count: int) -> pa.Array:
        id_index = next(iter(self._find_columns(part, "id")), None)
        names = part.file.read_cell_names() if id_index is None else self._read_ids(part, id_index)
        if names is None:
            self._details["cell ids"] = "row numbers"
            names = pa.array(np.arange(row_count)).cast(pa.string())
        return pc.binary_join_element_wise(part.sample.name, names, "_") if len(self._parts) > 1 else names

    def read_cell_names(self) -> pa.Array:
        """Return unique names; repeated ones get the suffixes that `AnnData.obs_names_make_unique` gives."""
        if isinstance(self._stored, StoredNames):
            return self._stored.cell_names
        parts = self._read_parts(self._read_part_names)
        names = parts[0] if len(parts) == 1 else pa.concat_arrays(parts)
        if _has_duplicates(names):
            if self._stored is None:
                text_names = {column.name for column in self._columns if column.content == "text"}
                self._check_object_types(name for name in self.column_names if name in text_names or not self._is_table)
            self._details["duplicate cell names"] = "made unique with the suffixes -1, -2, ..."
            names = pa.array(make_index_unique(pd.Index(names.to_pandas())), pa.string())
        return names if self._rows is None else names.take(self._rows)

    def read_column(self, name: str) -> pd.Categorical:
        if name not in self.column_names:
            available = ", ".join(map(repr, self.column_names)) or "none"
            raise InputError(f"{self.path} has no annotation column {name!r}; available columns: {available}")

        def read_part(part: _Part, row_count: int) -> pd.Categorical:
            indices = np.flatnonzero(part.source_indices == self._column_indices.get(name, -1))
            if name not in part.sample.annotations and name in part.file.annotation_names:
                return part.file.read_annotation(name)
            if name not in part.sample.annotations and len(indices):
                return _encode_text(part.file.read_text(int(indices[0])))
            value = part.sample.annotations.get(name, part.sample.name if name == SAMPLE_COLUMN else "")
            return pd.Categorical.from_codes(np.full(row_count, 0 if value else -1, np.int8), [value])

        parts = self._read_parts(read_part)
        if len(parts) > 1:
            parts = [part.set_categories(part.categories.astype(str), ordered=False, rename=True) for part in parts]
            parts = [union_categoricals(parts, sort_categories=True).remove_unused_categories()]
        return parts[0] if self._rows is None else parts[0][self._rows].remove_unused_categories()

    def read_coordinates(self) -> Array | None:
        def read_part(part: _Part, row_count: int) -> tuple[Array | None, int]:
            axes = [[part.file.read_numbers(index) for index in self._find_columns(part, axis)] for axis in AXES]
            if not all(axes):
                return part.file.read_coordinates(), row_count
            return combine_coordinates(axes), row_count

        parts = self._read_parts(read_part)
        if all(values is None for values, _ in parts):
            return None
        blocks = [np.full((row_count, 2), np.nan) if values is None else values for values, row_count in parts]
        coordinates = np.concatenate(blocks, dtype=np.float32)
        return coordinates if self._rows is None else coordinates[self._rows]
