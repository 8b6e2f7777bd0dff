"""A site's report of a run. Its numbers count every cell, and its maps show a sample of a large dataset."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.sources.vocabulary import is_acquisition_name
from fedmatch.errors import FedmatchError
from fedmatch.pki.signatures import read_identity
from fedmatch.report.cells import (
    MAX_POPULATION_COUNT,
    CellSummary,
    SiteCells,
    index_labels,
    summarize_cells,
    update_populations,
)
from fedmatch.report.fields_of_view import find_collisions, separates_collisions
from fedmatch.report.maps import draw_maps
from fedmatch.report.page import render_report
from fedmatch.report.summary import RunSummary
from fedmatch.report.tabulation import Groups, merge_groups, tabulate_cells
from fedmatch.results.cells import Cells
from fedmatch.results.fields import SITE_WARNING_KEYS, ResultFields
from fedmatch.results.table import ReportProgress, load_fields, read_coordinates
from fedmatch.site.governance.annotations import read_annotations
from fedmatch.storage.limits import check_memory

MAX_DRAWN_CELL_COUNT = 1_000_000
_MAX_CANDIDATE_COLUMN_COUNT = 30
_COUNTED_COLUMNS = "match_status", "match_population", "match_lineage", "match_local", "match_reason", "match_label"
_DRAWN_COLUMNS = "match_status", "match_score", "match_label"
_SOURCE_LABEL = "source_label"
_BASE_BYTES, _CELL_BYTES = 800 * 10**6, 25


class SiteReport(NamedTuple):
    run: RunSummary
    cells: CellSummary | None
    """None if every donor has been withdrawn."""
    page: str


class _Annotations(NamedTuple):
    """Columns of the source, with a row for each exported cell."""

    labels: pd.Series | None
    fields: list[pd.Series]
    field_warning: str | None


def _sample_rows(row_count: int) -> Array:
    """Return a random row of each of `MAX_DRAWN_CELL_COUNT` equal ranges, or all rows."""
    bounds = np.linspace(0, row_count, min(row_count, MAX_DRAWN_CELL_COUNT) + 1).round().astype(np.int64)
    return np.random.default_rng(0).integers(bounds[:-1], bounds[1:])


def _read_annotations(
    directory: Path,
    fields: ResultFields,
    label_column: str | None,
    field_columns: Sequence[str],
    coordinates: Array | None,
    sample: Array,
    report_warning: Callable[[str], None],
) -> _Annotations:
    label_columns = [] if label_column is None else [label_column]
    read_columns = partial(read_annotations, directory, fields.description["run_id"])
    donor_column = fields.dataset.options.donor_column

    def select_fields(names: Iterable[str]) -> Sequence[str]:
        return field_columns or [name for name in names if name == donor_column or is_acquisition_name(name)]

    def select_candidates(names: Iterable[str]) -> list[str]:
        candidates.extend(name for name in names if name not in views)
        return candidates[:_MAX_CANDIDATE_COLUMN_COUNT]

    columns, views, candidates, warning = {}, dict[str, pd.Series](), list[str](), None
    try:
        if label_columns or field_columns or coordinates is not None:
            columns = read_columns(lambda names: [*label_columns, *select_fields(names)])
            views = {name: columns[name] for name in select_fields(columns)}
        if (
            coordinates is not None
            and not field_columns
            and len(collisions := find_collisions(coordinates, list(views.values()), sample))
        ):
            views |= (found := read_columns(select_candidates, partial(separates_collisions, collisions)))
            if not found and len(candidates) > _MAX_CANDIDATE_COLUMN_COUNT:  # Otherwise no column would help.
                warning = (
                    f"Cells overlap, and none of the first {_MAX_CANDIDATE_COLUMN_COUNT} columns separates them. If "
                    "they are of several images, name their column with --field-column."
                )
    except FedmatchError as error:
        if label_columns or field_columns:
            raise
        warning = "The annotations cannot be read, so fields of view that share their coordinates overlap."
        report_warning(f"{warning} Cause: {error}")
    return _Annotations(None if label_column is None else columns[label_column], list(views.values()), warning)


def _count_cells(fields: ResultFields, labels: pd.Series | None, report_progress: Callable[[float], None]) -> Groups:
    columns = {name: fields.columns[name] for name in _COUNTED_COLUMNS if name in fields.columns}
    label_codes = None if labels is None else labels.array.codes

    def count_chunk(cells: Cells) -> Groups:
        values = {name: column.read_values(cells) for name, column in columns.items()}
        if label_codes is not None:
            values[_SOURCE_LABEL] = label_codes.take(cells.rows)
        return tabulate_cells(values, cells.scores)

    return merge_groups(fields.cells.map_chunks(count_chunk, report_progress))


def _create_frame(fields: ResultFields, columns: Arrays) -> pd.DataFrame:
    return pd.DataFrame({name: fields.columns[name].convert_values(values) for name, values in columns.items()})


def create_site_report(
    directory: Path,
    run: RunSummary,
    fields: ResultFields,
    *,
    label_column: str | None = None,
    field_columns: Sequence[str] = (),
    report_warning: Callable[[str], None],
    report_progress: ReportProgress = lambda stage, fraction: None,
) -> SiteReport:
    """`fields` are those of `run` at the site in `directory`."""
    rows = fields.cells.rows
    if not rows.count:
        return SiteReport(run, None, render_report(run))
    check_memory(_BASE_BYTES + _CELL_BYTES * rows.count, f"the report of {rows.count:,} cells")
    report_progress = report_progress if len(rows.blocks) > 1 else lambda stage, fraction: None
    sample, coordinates = _sample_rows(rows.count), read_coordinates(fields) if rows.has_coordinates else None
    source = _read_annotations(directory, fields, label_column, field_columns, coordinates, sample, report_warning)
    coordinates, labels = None if coordinates is None else coordinates[sample], source.labels
    if labels is not None and len(labels.cat.categories) > MAX_POPULATION_COUNT:
        index_labels(labels)  # It refuses too many values.
    groups = _count_cells(fields, labels, partial(report_progress, "Counting"))
    label_codes = groups.columns.pop(_SOURCE_LABEL, None)
    counted = SiteCells(
        site=read_identity(directory).name,
        annotations=_create_frame(fields, groups.columns).assign(match_score=groups.score_sums / groups.cell_counts),
        embedding=np.zeros((len(groups.cell_counts), 0)),
        source_labels=None
        if labels is None
        else pd.Series(pd.Categorical.from_codes(label_codes, dtype=labels.dtype), name=labels.name),
        transferred_column=fields.description.get("label_column"),
        field_warning=source.field_warning,
        side=fields.dataset.side,
        warnings=list_site_warnings(fields),
        imputed_genes=fields.description.get("imputed_genes"),
        cell_counts=groups.cell_counts,
    )
    names = [name for name in _DRAWN_COLUMNS if name in fields.columns]
    table = load_fields(fields, names, sample, partial(report_progress, "Sampling"))
    assert table.embedding is not None
    drawn = counted._replace(
        annotations=_create_frame(fields, table.columns),
        embedding=table.embedding,
        coordinates=coordinates,
        source_labels=None if labels is None else labels.iloc[sample],
        field_columns=tuple(column.iloc[sample] for column in source.fields),
        cell_counts=None,
    )
    run, summary = update_populations(run, counted), summarize_cells(counted)
    return SiteReport(run, summary, render_report(run, summary, draw_maps(drawn)))


def list_site_warnings(fields: ResultFields) -> tuple[str, ...]:
    return tuple(filter(None, map(fields.description.get, (*SITE_WARNING_KEYS, "lost_releases"))))
