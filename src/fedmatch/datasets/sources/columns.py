"""The classification of columns, for all formats. Every column gets a role and a reason."""

import re
from collections.abc import Callable, Iterable, Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import Role, SourceOptions
from fedmatch.datasets.sources.cell_file import Column, list_names, number_duplicates
from fedmatch.datasets.sources.feature_types import (
    ANTIBODY_TYPE,
    GENE_TYPE,
    OTHER_TYPES,
    check_genes,
    compare_spellings,
    complete_feature_types,
    find_genes_among_antibodies,
    find_named_hashtags,
    find_sample_tags,
    get_feature_side,
)
from fedmatch.datasets.sources.genes import SPELLING_REASON, check_gene_columns, classify_genes, extract_symbols
from fedmatch.datasets.sources.markers import Assignment, classify_markers
from fedmatch.datasets.sources.row_numbers import ROW_NUMBER_HEADER
from fedmatch.datasets.sources.vocabulary import (
    find_coordinate_columns,
    find_id_columns,
    is_annotation_among_genes,
    is_annotation_name,
    is_cell_id_name,
)
from fedmatch.delimited import NO_BREAK_SPACE
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker, identify_channels
from fedmatch.links.measurements import parse_header
from fedmatch.links.table import (
    get_marker,
    is_ensembl_id,
    is_gene_symbol,
)
from fedmatch.links.tags import has_antibody_tag
from fedmatch.protocol.spec import Side

AXES: tuple[Role, Role] = ("x", "y")
KEPT_REASON = "kept on request"
PANEL_REASON = "panel file"
_STATED_REASONS = (KEPT_REASON, PANEL_REASON)
_DROPPED_REASON = "dropped on request"
_UNTYPED_REASON = "no feature type, and a gene or an antibody"
IMPUTED_REASON = "imputed, not measured"
_MAX_CODE_COUNT = 20
"""The number of distinct numbers that a text column may have without being a measurement with placeholders."""
MAX_USUAL_PANEL_SIZE = 400
_MIN_GENE_PANEL_SIZE = 50
_MIN_SYMBOL_COUNT = 10
_MAX_PANEL_SIZE = 1000
"""More markers than any antibody panel has."""
_FEATURE_TYPES = {"rna": GENE_TYPE, "protein": ANTIBODY_TYPE}

SampleColumns = Callable[[list[int]], Array]


class Classification(NamedTuple):
    side: Side
    assignments: list[Assignment]
    measurement: str = ""
    """The compartments and statistics used, if the header names any."""


def _is_numeric(column: Column) -> bool:
    return column.content in ("numbers", "missing")


def _are_genes(columns: Sequence[Column]) -> bool:
    """Whether `columns` are too many for antibodies or, as in a targeted panel, say MS4A1 rather than CD20."""
    if len(columns) > MAX_USUAL_PANEL_SIZE:
        # Compound names of measurements combine a few words; those of genes (CD3E__chr11) each have their own.
        words = {word for column in columns for word in re.findall(r"[A-Za-z][A-Za-z\d]*", column.name)}
        return len(words) > MAX_USUAL_PANEL_SIZE or _count_compound_names(columns) <= len(columns) / 2
    is_symbol = compare_spellings(column.name for column in columns)
    return len(columns) >= _MIN_GENE_PANEL_SIZE and sum(is_symbol) > max(1, 0.9 * len(is_symbol))


def are_markers(names: Sequence[str]) -> bool:
    """Whether enough of `names` are known markers for an antibody panel, and they are not spelled as genes."""
    if len(names) > MAX_USUAL_PANEL_SIZE or _are_genes(list(map(Column, names))):
        return False
    return sum(bool(channel.marker) for channel in identify_channels(names)) >= max(2, len(names) / 3)


def count_feature_names(names: Iterable[str]) -> int:
    """Return the number of distinct `names` that are gene symbols or known markers."""
    return sum(is_gene_symbol(name) or get_marker(name) is not None for name in set(names))


def rank_name_column(names: Sequence[str]) -> tuple[int, int]:
    """Return the numbers of symbols and of Ensembl ids in `names`, or 0 for so few as chance gives (biotype TEC)."""
    min_count = min(_MIN_SYMBOL_COUNT, len(names) / 2)
    symbol_count, id_count = count_feature_names(names), sum(map(is_ensembl_id, set(names)))
    return symbol_count if symbol_count >= min_count else 0, id_count if id_count >= min_count else 0


def may_be_genes(names: Sequence[str]) -> bool:
    return len(names) >= _MIN_GENE_PANEL_SIZE and not are_markers(names)


def _is_tagged_gene(name: str) -> bool:
    """Seurat prefixes its assay's name to genes (rna_CD3E), but also to results (RNA_snn_res.1)."""
    return name.lower().startswith("rna_") and not is_annotation_name(name)


def _find_column_sides(columns: Sequence[Column]) -> list[Side | None] | None:
    """Return the side of each column, if feature types or names distinguish antibodies from genes."""
    sides = [get_feature_side(column.feature_type) for column in columns]
    if any(sides):
        return sides
    is_antibody = [has_antibody_tag(column.name) and not is_annotation_name(column.name) for column in columns]
    if sum(is_antibody) > 1 and (
        _are_genes([column for column, value in zip(columns, is_antibody, strict=True) if not value])
        or any(column.name.endswith("pAbO") or _is_tagged_gene(column.name) for column in columns)
    ):
        return ["protein" if value else "rna" for value in is_antibody]
    return None


def _count_compound_names(columns: Sequence[Column]) -> int:
    """Segmentation software writes dozens of columns for each marker, under names that no gene has."""
    return sum(re.search(r"[\s:]|[._][A-Za-z][a-z]{2}", column.name) is not None for column in columns)


def _select_side(columns: Sequence[Column], column_sides: list[Side | None] | None, side: Side | None) -> Side:
    if column_sides is None:
        return side or ("rna" if _are_genes(list(filter(_is_numeric, columns))) else "protein")
    # An id or an annotation beside tagged antibodies does not make a table one of genes.
    has_genes = any(
        column_side == "rna" and _is_numeric(column) and (column.feature_type or not is_annotation_name(column.name))
        for column, column_side in zip(columns, column_sides, strict=True)
    )
    side = side or ("rna" if has_genes else "protein")
    if side not in column_sides:
        feature_types = sorted({column.feature_type for column in columns})
        raise InputError(
            f"the {side} side requires features of type {_FEATURE_TYPES[side]!r}, "
            f"but the file has only {', '.join(map(repr, feature_types))}"
        )
    return side


def _find_id_column(columns: Sequence[Column], id_column: str | None, sample_columns: SampleColumns) -> int | None:
    names = [column.name for column in columns]
    if id_column is not None:
        if id_column not in names:
            raise InputError(f"it has no id column {id_column!r}")
        return names.index(id_column)

    def is_candidate(index: int) -> bool:
        """A "label" is a cell's number in a mask, or else its class."""
        content = columns[index].content
        if not names[index].lower().endswith("label") or content in ("keys", "index"):
            return content != "missing"
        return content == "numbers" and bool(np.median(np.diff(sample_columns([index])[:, 0], prepend=0)) > 0)

    levels = [index for index, column in enumerate(columns) if column.content == "index"][::-1]
    candidates = list(filter(is_candidate, [*levels, *find_id_columns(names)])) + [0] * (columns[0].content == "keys")
    if candidates and columns[first := candidates[0]].is_repeated and is_cell_id_name(names[first]):
        # The row numbers of a data frame identify the cells less well than the ids, even if those repeat.
        candidates = [index for index in candidates if index == first or not _is_numeric_index(columns[index])]
    return min(candidates, key=lambda index: columns[index].is_repeated, default=None)


def _is_numeric_index(column: Column) -> bool:
    return column.content == "numbers" and ROW_NUMBER_HEADER.fullmatch(column.name) is not None


def _check_panel_size(marker_count: int) -> None:
    if marker_count > _MAX_PANEL_SIZE:
        raise InputError(
            f"its {marker_count:,} numeric columns are genes rather than the markers of an antibody panel; "
            "are the protein and RNA files swapped?"
        )


def _reveal_numeric_columns(columns: Sequence[Column], sample_columns: SampleColumns) -> list[Column]:
    """Return `columns` with those numeric that have numbers after a placeholder, so that no marker is lost silently."""
    columns = list(columns)
    indices = [
        index
        for index, column in enumerate(columns)
        if column.content == "text" and not is_annotation_name(column.label)
    ]
    for index, values in zip(indices, sample_columns(indices).T if indices else (), strict=True):
        if len(np.unique(values[np.isfinite(values)])) > _MAX_CODE_COUNT:
            columns[index] = columns[index]._replace(content="numbers")
    return columns


def describe_unused_markers(columns: Sequence[Column], assignments: Sequence[Assignment], side: Side) -> list[str]:
    """Return warnings if the rules leave a known marker or a possible gene without any column."""
    if side == "protein" and len(columns) <= 10 * _MAX_PANEL_SIZE:
        channels = identify_channels([item.channel for item in parse_header([column.label for column in columns])])
        markers = [channel.marker for channel in channels]
    else:
        markers = list(map(get_marker, extract_symbols([column.name for column in columns])))
    decided_markers = {
        marker
        for marker, item in zip(markers, assignments, strict=True)
        if item.role == "feature" or item.reason in (PANEL_REASON, _DROPPED_REASON)
    }
    unused = {
        marker: f"{column.label!r} ({item.reason})"
        for marker, column, item in zip(markers, columns, assignments, strict=True)
        if marker and marker not in decided_markers and not item.reason.startswith("feature type")
    }
    warnings = []
    if unused:
        warnings.append(f"these columns are named like known markers, but are not used: {', '.join(unused.values())}")
    if names := [item.name for item in assignments if item.reason == SPELLING_REASON]:
        warnings.append(
            f"these columns are {SPELLING_REASON}, and are read as annotations: {list_names(names)}; pass "
            "--keep-feature for a gene"
        )
    return warnings


def find_columns(pattern: str, columns: Sequence[Column], assignments: Sequence[Assignment]) -> list[int]:
    names = [{column.name, assignment.name} for column, assignment in zip(columns, assignments, strict=True)]
    indices = [index for index, spellings in enumerate(names) if pattern in spellings]
    return indices or [i for i, spellings in enumerate(names) if any(fnmatchcase(n, pattern) for n in spellings)]


def index_panel_names(keys: Sequence[str]) -> dict[str, int]:
    """Return the index of each of `keys` by its spelling in a panel file, which keeps only inner, plain spaces."""
    indices = {key: index for index, key in enumerate(keys)}
    return {key.replace(NO_BREAK_SPACE, " ").strip(): index for key, index in indices.items()} | indices


def _apply_options(columns: Sequence[Column], assignments: list[Assignment], options: SourceOptions) -> None:
    """Options for absent columns are skipped, because another file of the source may have them."""
    indices = index_panel_names(number_duplicates([column.name for column in columns]))
    panel = [row for row in options.panel if row.column in indices]
    if len(id_names := [row.column for row in panel if row.role == "id"]) > 1:
        raise InputError(f"the panel must give the role id to at most one column of a file: {list_names(id_names)}")
    stated_roles = {row.role for row in panel} & {"id", "x", "y"}
    for index, assignment in enumerate(assignments):
        if assignment.role in stated_roles:
            assignments[index] = assignment._replace(role="annotation")
    for row in panel:
        assignments[indices[row.column]] = Assignment(row.role, row.marker or row.column, PANEL_REASON)
    for exclusion in options.exclusions:
        if (found := indices.get(exclusion.column)) is not None and assignments[found].role in ("unknown", "ignore"):
            assignments[found] = Assignment("annotation", exclusion.column, "used to exclude cells")
    for pattern in options.keep_features:
        for index in find_columns(pattern, columns, assignments):
            assignments[index] = Assignment("feature", assignments[index].name, KEPT_REASON)
    for pattern in options.drop_features:
        for index in find_columns(pattern, columns, assignments):
            if assignments[index].role in ("feature", "unknown"):
                assignments[index] = Assignment("ignore", assignments[index].name, _DROPPED_REASON)


def classify_columns(
    columns: Sequence[Column], side: Side | None, options: SourceOptions, is_table: bool, sample_columns: SampleColumns
) -> Classification:
    """Assign a role to each of `columns`. If `side` is None, it is inferred."""
    if is_table:
        columns = _reveal_numeric_columns(columns, sample_columns)
    else:
        columns = complete_feature_types(columns, _are_genes)
    column_sides = _find_column_sides(columns)
    side = _select_side(columns, column_sides, side)
    assigned: dict[int, Assignment] = {}
    for index, column in enumerate(columns):
        if not _is_numeric(column):
            assigned[index] = Assignment("annotation", column.name, "text")
        elif side == "protein" and column.name.startswith("imputed_") and not column.feature_type:
            # An export has a column imputed_GENE for each gene that the partner has released.
            assigned[index] = Assignment("ignore", column.name, IMPUTED_REASON)
        elif column.feature_type in OTHER_TYPES or (
            column.feature_type and column_sides and column_sides[index] != side
        ):
            assigned[index] = Assignment("ignore", column.name, f"feature type {column.feature_type}")
        elif side == "rna" and not column_sides and has_antibody_tag(column.name) and find_marker(column.name):
            assigned[index] = Assignment("ignore", column.name, f"feature type {ANTIBODY_TYPE}")
        elif column_sides and (column_side := column_sides[index]) != side:
            if is_annotation_among_genes(column.name):
                assigned[index] = Assignment("annotation", column.name, "named like an annotation")
            elif column_side is None:
                assigned[index] = Assignment("unknown", column.name, _UNTYPED_REASON)
            else:
                assigned[index] = Assignment("ignore", column.name, f"feature type {_FEATURE_TYPES[column_side]}")
    numeric_names = [column.name if _is_numeric(column) and not column.feature_type else "" for column in columns]
    for role, axis in zip(AXES, find_coordinate_columns(numeric_names), strict=False):
        assigned |= {index: Assignment(role, columns[index].name, "coordinate") for index in axis}
    if is_table and (id_index := _find_id_column(columns, options.id_column, sample_columns)) is not None:
        assigned[id_index] = Assignment("id", columns[id_index].name, "cell id")

    indices = [index for index in range(len(columns)) if index not in assigned]
    candidates, measurement = [columns[index] for index in indices], ""
    if side == "rna":
        assigned |= zip(indices, classify_genes(candidates, is_table), strict=True)
    elif indices:
        _check_panel_size(len(candidates) - _count_compound_names(candidates))
        # Cytometry files, like tables, hold instrument parameters and results beside the markers.
        is_table = is_table or any(item.role in AXES for item in assigned.values()) or bool(columns[0].detector)
        assignments, measurement = classify_markers(candidates, sample_columns(indices), is_table, options.compartment)
        assigned |= zip(indices, assignments, strict=True)
        _check_panel_size(sum(assignment.role in ("feature", "unknown") for assignment in assignments))
    assignments = [assigned[index] for index in range(len(columns))]
    antibodies = {i: item.name for i, item in enumerate(assignments) if item.role == "feature" and side == "protein"}
    tags = find_sample_tags([name for index, name in antibodies.items() if columns[index].feature_type])
    for index in (index for index, name in antibodies.items() if name in tags):
        assignments[index] = Assignment("unknown", antibodies[index], "numbered like sample tags")
    typed = {index: name for index, name in antibodies.items() if columns[index].feature_type and name not in tags}
    for index in find_named_hashtags(typed, sample_columns):
        assignments[index] = Assignment("unknown", antibodies[index], "unknown and exclusive, like sample tags")
    if not (column_sides or columns[0].detector):
        for index in find_genes_among_antibodies({index: columns[index].name for index in antibodies}):
            assignments[index] = Assignment("unknown", antibodies[index], _UNTYPED_REASON)
    if side == "rna" and is_table:
        check_gene_columns(assignments, sample_columns)
    _apply_options(columns, assignments, options)
    if side == "rna":
        check_genes([name for role, name, why in assignments if role == "feature" and why not in _STATED_REASONS])
    return Classification(side, assignments, measurement)
