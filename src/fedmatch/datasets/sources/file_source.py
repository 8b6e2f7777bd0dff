"""A source that consists of one or more files."""

import copy
import re
import tempfile
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import cached_property, partial
from itertools import chain, compress, pairwise
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import (
    InheritedExclusion,
    concatenate_annotations,
    drop_unused_categories,
    encode_text,
    find_categories,
    find_excluded_codes,
    mask_missing_numbers,
    mask_missing_texts,
    mask_missing_values,
    may_respell,
)
from fedmatch.datasets.sources.base import (
    CellSource,
    Exclusion,
    Interpretation,
    Role,
    Sample,
    SourceOptions,
    ValueScale,
)
from fedmatch.datasets.sources.cell_file import (
    CURRENT_RULES,
    CellFile,
    ReadContext,
    combine_coordinates,
    list_names,
    number_duplicates,
)
from fedmatch.datasets.sources.cell_metadata import CellMetadata, CellNames
from fedmatch.datasets.sources.cell_names import has_duplicates, join_texts, make_names_unique
from fedmatch.datasets.sources.cell_tables import CellTable
from fedmatch.datasets.sources.checks import (
    check_background_rows,
    check_droplets,
    check_long_format,
    check_object_types,
    check_orientation,
    compute_row_totals,
    is_object_column,
)
from fedmatch.datasets.sources.columns import (
    AXES,
    IMPUTED_REASON,
    KEPT_REASON,
    PANEL_REASON,
    classify_columns,
    describe_unused_markers,
)
from fedmatch.datasets.sources.compensation import APPLIED, DECISION_KEY, TRANSFORMED
from fedmatch.datasets.sources.genes import find_group_attributes, select_outer_genes
from fedmatch.datasets.sources.hdf5_pool import Hdf5Pool
from fedmatch.datasets.sources.headers import (
    Header,
    check_measurements,
    check_options,
    compute_signature,
    describe_columns,
    resolve_unknown_roles,
)
from fedmatch.datasets.sources.markers import Assignment
from fedmatch.datasets.sources.matrices import (
    Matrix,
    RowSubset,
    StackedMatrix,
    TemporaryArrays,
    densify,
    list_sample_ranges,
    read_blocks,
)
from fedmatch.datasets.sources.panel import ColumnReport, PanelRequiredError
from fedmatch.datasets.sources.row_numbers import are_row_numbers
from fedmatch.datasets.sources.samples import SAMPLE_COLUMN
from fedmatch.datasets.sources.text import MappedText, TemporaryText, Text, take_rows
from fedmatch.datasets.sources.unmeasured import MIN_FILE_SIZE, Grouping, find_unmeasured_markers, is_batch_name
from fedmatch.datasets.sources.vocabulary import is_field_name
from fedmatch.datasets.sources.zarr_chunks import MissingChunkError
from fedmatch.errors import InputError, convert_read_error, is_transient_error
from fedmatch.protocol.spec import Side
from fedmatch.storage.hdf5 import list_unavailable_filters

_MAX_SAMPLED_FILE_COUNT = 8
_MIN_DROPLET_GENE_COUNT = 50
_MAX_COMPARED_BLOCK_SIZE, _COMPARED_BLOCK_ENTRIES = 128, 2**22

_Result = TypeVar("_Result")
OpenFile = Callable[[Path, ReadContext], CellFile]


@contextmanager
def _report_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        if str(path) not in str(error):
            error.args = (f"cannot read {path}: {error}",)
        raise
    except (
        OSError,
        EOFError,
        LookupError,
        TypeError,
        ValueError,
        RuntimeError,
        zlib.error,
        pa.ArrowException,
    ) as error:
        cause = str(error)
        if isinstance(error, OSError) and not is_transient_error(error) and (ids := list_unavailable_filters(path)):
            cause = (
                f"it is compressed with a plugin such as Zstandard or Blosc (HDF5 filter {list_names(ids)}); save it "
                'with compression="gzip", or set HDF5_PLUGIN_PATH to the directory of the plugin'
            )
        raise convert_read_error(error, f"cannot read {path}: {cause}") from error


class Part(NamedTuple):
    """One file, with the index in its header of each of its columns."""

    file: CellFile
    sample: Sample
    header: Header
    header_indices: Array

    def find_columns(self, role: Role) -> dict[int, Assignment]:
        assignments = (self.header.assignments[index] for index in self.header_indices.tolist())
        return {index: assignment for index, assignment in enumerate(assignments) if assignment.role == role}

    def get_coordinate_names(self) -> tuple[tuple[str, ...], ...]:
        """Return the columns of x and of y, once the coordinates have been read. An array has none."""
        axes = [[self.file.columns[index].name for index in self.find_columns(axis)] for axis in AXES]
        return tuple(map(tuple, axes if all(axes) else self.file.coordinate_names))


class FileSource(CellSource):
    _header_type = Header
    _metadata_type = CellMetadata

    def __init__(
        self,
        path: Path,
        side: Side | None,
        options: SourceOptions,
        open_file: OpenFile,
        stored: Interpretation | None,
        value_scale: ValueScale | None,
    ) -> None:
        super().__init__()
        self.path, self._stored = path, stored
        self._rows: Array | None = None
        """The rows that remain after exclusions; None for all."""
        self._warnings: list[str] = []
        self._metadata: CellMetadata | None = None
        self._id_columns: tuple[str, ...] = ()
        """The columns of which the ids of the last file that was read consist."""
        self._positional_prefixes: dict[str, str] = {}
        try:
            self._arrays = arrays = TemporaryArrays(self.resources.enter_context(tempfile.TemporaryFile()))  # noqa: SIM115
            pool = self.resources.enter_context(closing(Hdf5Pool()))
            context = ReadContext(side, options, pool, arrays, {}, value_scale)
            self._open_files(open_file, context)
            if stored is None:
                self._classify(side, options)
            else:
                assert side is not None
                self.side = side
                with _report_errors(self.path):
                    self._restore_assignments(stored)
            self._collect_names(options)
            self._load_matrices()
            if options.cell_metadata:
                self._attach_metadata(open_file, Path(options.cell_metadata), context)
            self._exclude_cells(options)
            if self._metadata:
                with _report_errors(self._metadata.path):
                    self._metadata.check_complete(self._rows)
            if stored is None:
                self._check_cells()
        except BaseException:
            self.resources.close()
            raise

    def _open_files(self, open_file: OpenFile, context: ReadContext) -> None:
        self._parts: list[Part] = []
        headers: dict[object, Header] = {}
        for file_index, sample in enumerate(context.options.samples or (Sample("", ""),)):
            choices = dict(self._stored.file_choices[file_index] if self._stored else CURRENT_RULES)
            header_key: object = self._stored and self._stored.header_indices[file_index]
            with _report_errors(self.path / sample.path):
                file = open_file(self.path / sample.path, context._replace(choices=choices))
                file.check_header()
                if not file.columns:
                    raise InputError("the matrix is empty: it has no marker or gene columns")
                if self._stored is None and (header_key := compute_signature(file)) not in headers:
                    check_orientation(file)
            header = headers.setdefault(header_key, self._header_type(file))
            self._parts.append(Part(file, sample, header, header.add_file(file)))
        self._headers = list(headers.values())
        self.format_name = ", ".join(dict.fromkeys(part.file.format_name for part in self._parts))
        self._details = {"files": str(len(self._parts))} if context.options.samples else {}

    @property
    def details(self) -> dict[str, str]:
        """How the files were interpreted, for display."""
        details: dict[str, dict[str, None]] = {}
        for part in self._parts:
            for key, value in part.file.details.items():
                details.setdefault(key, {})[value] = None
        return {key: "; ".join(values) for key, values in details.items()} | self._details

    @property
    def warnings(self) -> tuple[str, ...]:
        """The warnings name no file, because a dataset stores them and the name may be that of a withdrawn donor."""
        return tuple(dict.fromkeys([*self._warnings, *(text for part in self._parts for text in part.file.warnings)]))

    def _sample_columns(self, header: Header, indices: list[int]) -> Array:
        positions, blocks = np.full(len(header.columns), -1), []
        positions[indices] = np.arange(len(indices))
        parts = [part for part in self._parts if part.header is header]
        for part in parts[:: -(-len(parts) // _MAX_SAMPLED_FILE_COUNT)]:
            file_indices = np.flatnonzero(positions[part.header_indices] >= 0)
            if len(file_indices):
                with _report_errors(part.file.path):
                    values = part.file.sample_columns(file_indices.tolist())
                blocks.append(np.full((len(values), len(indices)), np.nan, np.float32))
                blocks[-1][:, positions[part.header_indices[file_indices]]] = values
        return np.concatenate([np.empty((0, len(indices)), np.float32), *blocks])

    def get_interpretation(self) -> Interpretation:
        """Return what `open_source` needs to read the same features, cells and annotations again."""
        first, *others = (header.get_roles() for header in self._headers)
        return Interpretation(
            first.features,
            first.roles,
            first.field_columns,
            tuple(part.file.context.choices for part in self._parts),
            tuple(self._headers.index(part.header) for part in self._parts),
            tuple(others),
            self.warnings,
        )

    def _restore_assignments(self, stored: Interpretation) -> None:
        for header, index in zip(self._headers, dict.fromkeys(stored.header_indices), strict=True):
            header.restore_roles((stored, *stored.other_headers)[index])

    def _classify(self, side: Side | None, options: SourceOptions) -> None:
        measurements = []
        for header in self._headers:
            with _report_errors(header.path):
                sample_columns = partial(self._sample_columns, header)
                result = classify_columns(header.columns, side, options, header.is_table, sample_columns)
                check_long_format(header.columns, result.assignments)
            self.side = side = result.side
            header.assignments = result.assignments
            header.field_columns = tuple(filter(is_field_name, header.keys if header.is_table else ()))
            measurements.append(result.measurement)
        with _report_errors(self.path):
            check_options(self._headers, options)
        resolve_unknown_roles(self._headers)
        if self.side == "protein":
            check_measurements(self._headers)
        for header in self._headers:
            self._warnings += describe_unused_markers(header.columns, header.assignments, self.side)
        if measurement := "; ".join(filter(None, dict.fromkeys(measurements))):
            self._details["measurement"] = measurement

    def _collect_names(self, options: SourceOptions) -> None:
        self.dropped_features = {
            name: reason for header in self._headers for role, name, reason in header.assignments if role == "ignore"
        }
        if unknown_names := self._get_column_names("unknown"):
            raise PanelRequiredError(
                f"cannot tell whether these columns of {self.path} are "
                f"{'genes' if self.side == 'rna' else 'markers'}: {list_names(unknown_names)}",
                self.describe_columns(),
            )
        for header in self._headers:
            if not header.get_keys("feature"):
                message = f"cannot read {header.path}: the matrix is empty: it has no marker or gene columns"
                if any(item.reason == IMPUTED_REASON for item in header.assignments):
                    message += f", except those that are {IMPUTED_REASON}; --keep-feature 'imputed_*' reads them"
                raise PanelRequiredError(message, self.describe_columns())
        names = [name for name in self._get_column_names("annotation", "id", *AXES) if name]
        for part in self._parts:
            names += [*part.file.annotation_names, *part.sample.annotations]
        self.column_names = tuple(dict.fromkeys([*names, SAMPLE_COLUMN] if options.samples else names))
        for header in self._headers:
            role_names = {"cell ids": header.get_keys("id"), "coordinates": header.get_keys(*AXES)}
            for part in self._parts:
                if part.header is header:
                    part.file.details |= {key: list_names(keys) for key, keys in role_names.items() if keys}

    def _get_column_names(self, *roles: Role) -> list[str]:
        return list(dict.fromkeys(key for header in self._headers for key in header.get_keys(*roles)))

    def describe_columns(self) -> list[ColumnReport]:
        return describe_columns(self._headers)

    def _list_features(self, part: Part) -> dict[int, Assignment]:
        """Return them in the first file's order, in which two antibodies against one marker are numbered."""
        features, columns, first_columns = part.find_columns("feature"), part.file.columns, self._parts[0].file.columns
        if columns == first_columns:
            return features
        detector_ranks = {column.detector: index for index, column in enumerate(first_columns) if column.detector}
        name_ranks = {column.label: index for index, column in enumerate(first_columns)}
        ranks = [(detector_ranks.get(item.detector, 0), name_ranks.get(item.label, 0)) for item in columns]
        return {index: features[index] for index in sorted(features, key=ranks.__getitem__)}

    def _index_features(self, part: Part) -> dict[str, int]:
        """Return the column of `part` for each unique feature name."""
        features = self._list_features(part)
        return dict(zip(number_duplicates([item.name for item in features.values()]), features, strict=True))

    def _order_features(self, part: Part, indices: dict[str, int], gene_ids: Sequence[str]) -> list[int]:
        """Return the columns `indices` in the order of `feature_names`, whose Ensembl ids are `gene_ids`.

        Each file numbers the genes with one symbol in its own order, so their ids take precedence over their names.
        """
        ordered = [indices[name] for name in self.feature_names]
        found = {part.file.columns[index].gene_id: index for index in ordered}
        moved = [
            found.get(gene_id, index) if gene_id else index for gene_id, index in zip(gene_ids, ordered, strict=True)
        ]
        return moved if len(set(moved)) == len(moved) else ordered

    def _load_matrices(self) -> None:
        self._matrices: list[Matrix] = []
        for part in self._parts:
            indices = self._index_features(part)
            if not self._matrices:
                self.feature_names = tuple(indices)
                gene_ids = [part.file.columns[index].gene_id for index in indices.values()]
            elif differences := sorted(indices.keys() ^ set(self.feature_names)):
                raise InputError(
                    f"{part.file.path} and {self._parts[0].file.path} have different features; only one of them has "
                    f"{list_names(differences)}. Pass --drop-feature, or give the columns one marker with --panel"
                )
            with _report_errors(part.file.path):
                matrix = part.file.load_matrix(
                    self._order_features(part, indices, gene_ids),
                    next(iter(part.find_columns("id")), None),
                    [index for axis in AXES for index in part.find_columns(axis)],
                )
                if matrix.row_count == 0 and len(self._parts) == 1:
                    raise InputError("the matrix is empty: it has no cells")
                has_droplets = bool(part.file.columns[0].feature_type)
                if self.side == "rna":  # Whole cell types have few counts of a few genes.
                    has_droplets = len(indices) >= _MIN_DROPLET_GENE_COUNT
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

    def _attach_metadata(self, open_file: OpenFile, path: Path, context: ReadContext) -> None:
        names, options = self.read_cell_names(), SourceOptions(decimal_mark=context.options.decimal_mark)
        with _report_errors(path):
            table = open_file(path, context._replace(options=options, choices=dict(CURRENT_RULES)))
            if not isinstance(table, CellTable):
                raise InputError("the cell metadata must be a CSV, TSV or Parquet table")
            id_columns = self._id_columns if len(self._parts) == 1 else ()
            self._metadata = self._metadata_type(table, CellNames(names, id_columns, self._positional_prefixes))
            self._metadata.check_names()
        self._details["cell metadata key"] = self._metadata.key_description
        self.column_names = tuple(dict.fromkeys([*self.column_names, *self._metadata.columns]))

    def _match_exclusion(self, exclusion: Exclusion) -> Array:
        if isinstance(exclusion, InheritedExclusion) and exclusion.column not in self.column_names:
            raise InputError(
                f"every import of this dataset excludes {exclusion.column}={','.join(exclusion.values)}, but "
                f"{self.path} has no annotation column {exclusion.column!r}; add it, or use another name"
            )
        column = self.read_column(exclusion.column)
        # Excluded rows may have been deleted since the preparation. The hashes of a rereading show any other change.
        codes = find_excluded_codes(column, exclusion, allows_absent=self._stored is not None)
        for value in exclusion.values:
            if kept_codes := sorted(set(find_categories(column, value, ignores_case=True)) - set(codes)):
                kept_values = list_names(column.categories[kept_codes])
                self._warnings.append(f"--exclude {exclusion.column}={value} keeps the cells with {kept_values}")
        return np.isin(column.codes, codes)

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

    def include_excluded_cells(self) -> "FileSource":
        """Return a view with every row, which is valid while this source is open."""
        view = copy.copy(self)
        view._rows, view._matrix = None, StackedMatrix(self._matrices)
        view.cell_count = view._matrix.row_count
        return view

    def get_file_rows(self) -> dict[str, range]:
        offsets = np.cumsum([0, *(matrix.row_count for matrix in self._matrices)])
        bounds = pairwise((offsets if self._rows is None else np.searchsorted(self._rows, offsets)).tolist())
        return {str(part.file.path): range(*rows) for part, rows in zip(self._parts, bounds, strict=True)}

    def check_donor_column(self, name: str) -> None:
        """`sample` is the name of a file, unless the file has such a column. Then the two must agree on the donors."""
        if name != SAMPLE_COLUMN or self._stored or not any(part.sample.name for part in self._parts):
            return
        if (self._metadata and name in self._metadata.columns) or all(
            name in p.sample.annotations for p in self._parts
        ):
            return
        codes = self.read_column(name).codes
        file_codes = [np.unique(codes[rows.start : rows.stop]) for rows in self.get_file_rows().values() if rows]
        if len(np.unique(codes)) != len(file_codes) or any(len(values) > 1 for values in file_codes):
            raise InputError(
                f"donor column {name!r} is ambiguous: it stands for the files' names, but the files have a column of "
                "that name with other groups of cells. For the names, pass --name-pattern '{donor}.EXTENSION' or "
                "--samples, and the donor column donor; for the files' own column, rename it"
            )

    def has_log_metadata(self) -> bool:
        return all(self._read_parts(lambda part, _: part.file.has_log_metadata()))

    def get_assumed_scales(self) -> set[ValueScale]:
        return {
            "intensities" if decision == APPLIED else "log"
            for part in self._parts
            if (decision := part.file.context.choices.get(DECISION_KEY)) in (APPLIED, TRANSFORMED)
        }

    def _check_cells(self) -> None:
        binary_names = {item.name for header in self._headers for item in header.columns if item.content == "binary"}
        self._check_object_types(
            name for name in self.column_names if is_object_column(name) and name not in binary_names
        )
        start = 0
        for part, matrix, rows in zip(self._parts, self._matrices, self.get_file_rows().values(), strict=True):
            for index in part.find_columns("id") if rows and part.header.field_columns else ():
                kept_rows = np.arange(len(rows)) if self._rows is None else self._rows[rows.start : rows.stop] - start
                with _report_errors(part.file.path):
                    ids = take_rows(part.file.read_text(index), kept_rows)
                    check_background_rows(part.file.columns, index, ids, RowSubset(matrix, kept_rows))
            start += matrix.row_count
        if self.side == "protein":
            self._check_unmeasured_markers()
        elif any(header.is_table for header in self._headers):
            self._check_group_attributes()

    def _check_group_attributes(self) -> None:
        """Raise InputError if a gene has one value for each donor or sample, in whichever order the cells are."""
        stated_names = self._list_feature_names(KEPT_REASON, PANEL_REASON)
        indices = [
            i for i in select_outer_genes(range(len(self.feature_names))) if self.feature_names[i] not in stated_names
        ]
        block_size = min(_MAX_COMPARED_BLOCK_SIZE, 1 + _COMPARED_BLOCK_ENTRIES // len(self.feature_names))
        ranges = list_sample_ranges(self.cell_count, block_size)
        values = np.concatenate([densify(self.read_rows(rows.start, rows.stop))[:, indices] for rows in ranges])
        for name, groups, _ in self._read_groupings():
            is_attribute = find_group_attributes(values, groups.codes[np.concatenate(ranges)])
            if names := [self.feature_names[index] for index in compress(indices, is_attribute)]:
                raise InputError(
                    f"cannot read {self.path}: these columns have one value for each {name}, so they seem to be "
                    f"annotations and not genes: {list_names(names)}. Pass --drop-feature for each, or --keep-feature"
                )

    def _list_feature_names(self, *reasons: str) -> set[str]:
        return {item.name for header in self._headers for item in header.assignments if item.reason in reasons}

    def _check_object_types(self, column_names: Iterable[str]) -> None:
        with _report_errors(self.path):
            for name in column_names:
                check_object_types(name, drop_unused_categories(self.read_column(name)).categories)

    def _read_groupings(self) -> Iterator[Grouping]:
        if len(rows := self.get_file_rows()) > 1:
            codes = np.repeat(np.arange(len(rows), dtype=np.int32), list(map(len, rows.values())))
            yield Grouping("file", pd.Categorical.from_codes(codes, list(rows)), MIN_FILE_SIZE)
        for name in filter(is_batch_name, self.column_names):
            with suppress(InputError):  # An unreadable column is refused only where it is used.
                yield Grouping(name, self.read_column(name))

    def _check_unmeasured_markers(self) -> None:
        kept_names = self._list_feature_names(KEPT_REASON)
        unkept = {
            index: name
            for index, name in enumerate(self.feature_names)
            if kept_names.isdisjoint({name, re.sub(r" \(\d+\)$", "", name)})
        }
        with _report_errors(self.path):
            absences = find_unmeasured_markers(self._matrix, self._read_groupings())
            if found := [item for item in absences if item.markers & unkept.keys()]:
                names = [name for index, name in unkept.items() if any(index in item.markers for item in found)]
                batches = " or ".join(dict.fromkeys(item.batch for item in found))
                raise InputError(
                    f"these markers are zero throughout {batches}, so they seem not measured there: "
                    f"{', '.join(map(repr, names))}. Pass --drop-feature for each, --exclude for the batch, or "
                    "--keep-feature if the zeros are measurements"
                )

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        with _report_errors(self.path):
            return self._matrix.read_rows(start, min(stop, self.cell_count))

    def _read_parts(self, read_part: Callable[[Part, int], _Result]) -> list[_Result]:
        results = []
        for part, matrix in zip(self._parts, self._matrices, strict=True):
            if matrix.row_count:
                with _report_errors(part.file.path):
                    results.append(read_part(part, matrix.row_count))
        return results

    def _read_ids(self, part: Part, id_index: int) -> Text:
        """Return the ids; if they restart in each image, prefix them with the columns that identify the image."""
        prefixes: list[Text] = []
        prefix_names: list[str] = []
        names = join_texts([ids := part.file.read_text(id_index)], self._arrays)
        for index, column in enumerate(part.file.columns):
            if (
                index != id_index
                and (column.content == "index" or column.name in part.header.field_columns)
                and has_duplicates(names)
            ):
                values = MappedText(lambda block: block.fill_null(""), part.file.read_text(index))
                if len({value for block in values for value in pc.unique(block)[:2].to_pylist()}) > 1:
                    prefixes.append(values)
                    prefix_names.append(column.name)
                    names = join_texts([*prefixes, ids], self._arrays)
                    self._details[f"cell id prefix {len(prefixes)}"] = repr(column.name)
        self._id_columns = (*prefix_names, part.file.columns[id_index].name)
        return names

    def _iterate_part_names(self, part: Part, row_count: int) -> Iterator[pa.Array]:
        id_index, start, are_positional = next(iter(part.find_columns("id")), None), 0, True
        for names in part.file.iterate_cell_names() if id_index is None else self._read_ids(part, id_index):
            are_positional = are_positional and are_row_numbers(names, np.arange(start, start + len(names)))
            start += len(names)
            yield names
        if start == 0:
            part.file.details["cell ids"] = "row numbers"
            yield pa.array(part.file.get_row_numbers(row_count)).cast(pa.string())
        if are_positional:
            self.has_positional_names = True
            prefix = f"{part.sample.name}_" if len(self._parts) > 1 else ""
            self._positional_prefixes[prefix] = "" if id_index is None else part.file.columns[id_index].name

    @cached_property
    def _names(self) -> TemporaryText:
        names = TemporaryText(self._arrays)

        def store_names(part: Part, row_count: int) -> None:
            for block in self._iterate_part_names(part, row_count):
                is_prefixed = len(self._parts) > 1
                names.append_values(pc.binary_join_element_wise(part.sample.name, block, "_") if is_prefixed else block)

        self._read_parts(store_names)
        unique_names = make_names_unique(names, self._arrays)
        columns = [item for header in self._headers for item in header.columns]
        if self._stored is None and (unique_names is not names or any(item.is_repeated for item in columns)):
            text_names = {item.name for item in columns if item.content == "text"}
            text_names.update(name for part in self._parts for name in part.file.annotation_names)
            for name in filter(text_names.__contains__, self.column_names):
                with suppress(MissingChunkError):  # Nothing else may use the column, and it may be all zero.
                    self._check_object_types([name])
        if unique_names is not names:
            self._details["duplicate cell names"] = "made unique with the suffixes -1, -2, ..."
            self._warnings.append("several cells have the same name, so the repetitions get the suffixes -1, -2, ...")
            self.has_positional_names, self._positional_prefixes = True, {"": ""}
        return unique_names

    def iterate_cell_names(self) -> Iterator[pa.Array]:
        """Yield unique names; repeated ones get the suffixes that `AnnData.obs_names_make_unique` gives."""
        return take_rows(self._names, self._rows)

    def read_cell_names(self) -> pa.Array:
        return pa.chunked_array(list(self.iterate_cell_names()), pa.string()).combine_chunks()

    def _find_text_column(self, part: Part, name: str) -> int | None:
        """Return the index of the column of `part` whose text is the annotation `name`, if nothing overrides it."""
        is_overridden = name in part.sample.annotations or (self._metadata and name in self._metadata.columns)
        if is_overridden or name in part.file.annotation_names or name not in part.header.keys:
            return None
        return next(iter(np.flatnonzero(part.header_indices == part.header.keys.index(name)).tolist()), None)

    def prefetch_columns(self, names: Sequence[str]) -> None:
        def prefetch_part(part: Part, _: int) -> None:
            indices = (self._find_text_column(part, name) for name in names)
            part.file.prefetch_text([index for index in indices if index is not None])

        self._read_parts(prefetch_part)

    def _mask_texts(self, values: pa.Array) -> pa.Array:
        return mask_missing_texts(values)

    def _mask_numbers(self, values: Array) -> pa.Array:
        return mask_missing_numbers(values)

    def _read_numeric_annotation(self, name: str) -> Array | None:
        """The annotations of several files are compared as text."""
        part, *others = self._parts
        if others or name in part.sample.annotations or (self._metadata and name in self._metadata.columns):
            return None
        with _report_errors(part.file.path):
            return part.file.read_numeric_annotation(name)

    def read_column_values(self, name: str) -> Iterable[pa.Array]:
        def read_part(part: Part, _: int) -> Text:
            return MappedText(self._mask_texts, part.file.read_text(indices[part.file.path]))

        if (numbers := self._read_numeric_annotation(name)) is not None:
            return [self._mask_numbers(numbers if self._rows is None else numbers[self._rows])]
        candidates = ((part.file.path, self._find_text_column(part, name)) for part in self._parts)
        indices = {path: index for path, index in candidates if index is not None}
        if name not in self.column_names or len(indices) < len(self._parts):
            return super().read_column_values(name)
        if len(parts := self._read_parts(read_part)) > 1 and may_respell(parts):
            return super().read_column_values(name)
        return take_rows(chain.from_iterable(parts), self._rows)

    def _read_column_parts(self, name: str) -> list[pd.Categorical]:
        if name not in self.column_names:
            available = ", ".join(map(repr, self.column_names)) or "none"
            raise InputError(f"{self.path} has no annotation column {name!r}; available columns: {available}")

        def read_part(part: Part, row_count: int) -> pd.Categorical:
            if name not in part.sample.annotations and name in part.file.annotation_names:
                return part.file.read_annotation(name)
            if (index := self._find_text_column(part, name)) is not None:
                return encode_text(part.file.read_text(index))
            value = part.sample.annotations.get(name, part.sample.name if name == SAMPLE_COLUMN else "")
            return pd.Categorical.from_codes(np.full(row_count, 0 if value else -1, np.int8), [value])

        if self._metadata and name in self._metadata.columns:
            with _report_errors(self._metadata.path):
                return [self._metadata.read_column(name)]
        return self._read_parts(read_part)

    def _join_column_parts(self, parts: list[pd.Categorical]) -> pd.Categorical:
        parts = list(map(mask_missing_values, parts))
        return parts[0] if len(parts) == 1 else concatenate_annotations(parts)

    def read_column(self, name: str) -> pd.Categorical:
        column = self._join_column_parts(self._read_column_parts(name))
        return column if self._rows is None else drop_unused_categories(column[self._rows])

    def _read_file_coordinates(self) -> Array | None:
        def read_part(part: Part, row_count: int) -> tuple[Array | None, int]:
            axes = [[part.file.read_numbers(index) for index in part.find_columns(axis)] for axis in AXES]
            if not all(axes):
                return part.file.read_coordinates(), row_count
            return combine_coordinates(axes), row_count

        parts = self._read_parts(read_part)
        if all(values is None for values, _ in parts):
            return None
        blocks = [np.full((row_count, 2), np.nan) if values is None else values for values, row_count in parts]
        return (
            blocks[0].astype(np.float32, copy=False) if len(blocks) == 1 else np.concatenate(blocks, dtype=np.float32)
        )

    def _read_metadata_coordinates(self) -> Array | None:
        if self._metadata is None:
            return None
        with _report_errors(self._metadata.path):
            if (coordinates := self._metadata.read_coordinates()) is not None:
                self._details["coordinates"] = "those of the cell metadata"
        return coordinates

    def _read_all_coordinates(self) -> Array | None:
        """The metadata replace only coordinates of the same names, because their x and y may be a plot's axes."""
        coordinates = self._read_file_coordinates()
        if coordinates is None or self._metadata is None:
            return self._read_metadata_coordinates() if coordinates is None else coordinates
        part_names = [part.get_coordinate_names() for part in self._parts]
        for names in dict.fromkeys(part_names):
            with _report_errors(self._metadata.path):
                replacement = self._metadata.read_named_coordinates(names)
            if replacement is not None:
                is_replaced = np.repeat([item == names for item in part_names], [m.row_count for m in self._matrices])
                coordinates = np.where(is_replaced[:, None], replacement, coordinates)
                self._details["coordinates"] = "those of the cell metadata"
        return coordinates

    def read_coordinates(self) -> Array | None:
        coordinates = self._read_all_coordinates()
        return coordinates if coordinates is None or self._rows is None else coordinates[self._rows]
