"""The cell-level numbers of a run report. They are computed at a site, from that site's result."""

from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.errors import InputError
from fedmatch.protocol.spec import Side
from fedmatch.report.summary import PopulationSupport, RunSummary

MAX_POPULATION_COUNT = 1000


class SiteCells(NamedTuple):
    """One row for each cell of a site, or for each group of cells that differ only in their score."""

    site: str
    annotations: pd.DataFrame
    """The columns of an export. Only match_status and match_score are required."""
    embedding: Array
    coordinates: Array | None = None
    source_labels: pd.Series | None = None
    """A column of the site's source file, named as in that file."""
    transferred_column: str | None = None
    """The partner's column that match_label comes from."""
    field_columns: tuple[pd.Series, ...] = ()
    """The columns of the source file that may identify a field of view."""
    field_warning: str | None = None
    """Why `field_columns` may be incomplete."""
    side: Side = "protein"
    warnings: tuple[str, ...] = ()
    """The warnings of the site's export that the run record does not hold."""
    imputed_genes: pd.DataFrame | None = None
    """The table of imputed genes, as in the export."""
    cell_counts: Array | None = None
    """The size of each group, whose match_score is a mean."""

    @property
    def transferred_labels(self) -> pd.Series | None:
        return self.annotations.get("match_label")


class Population(msgspec.Struct, frozen=True):
    name: str | None
    """None for the cells without a label, and for the total."""
    cell_count: int
    pivot_count: int
    propagated_count: int
    unmatched_count: int
    mean_score: float | None
    """The mean over the matched cells; None if there are none."""
    top_label: str | None = None
    """In a population of the source file, the most frequent transferred label."""
    top_label_count: int = 0
    local_count: int = 0


class ImputedGene(msgspec.Struct, frozen=True):
    name: str
    status: str
    predictability: float | None


class CellSummary(msgspec.Struct, frozen=True):
    site: str
    total: Population
    label_column: str | None
    source_populations: list[Population]
    transferred_column: str | None
    transferred_populations: list[Population]
    field_warning: str | None
    lineages: list[Population]
    unmatched_reasons: dict[str, int]
    """The number of unmatched cells with each value of match_reason."""
    side: Side
    warnings: tuple[str, ...]
    imputed_genes: list[ImputedGene]


def update_populations(run: RunSummary, cells: SiteCells) -> RunSummary:
    """Return `run` with the results of the site's populations taken from its cells instead of its meta-cells."""
    annotations = cells.annotations
    if "match_population" not in annotations:
        return run
    populations = annotations["match_population"]
    matched = set(populations[annotations["match_status"] != "unmatched"].unique())
    if "match_reason" in annotations:
        populations = populations[annotations["match_reason"] != "filtered"]
    selected, has_filter = set(populations.unique()), run.spec.get_filter(cells.side) is not None

    def update_row(row: PopulationSupport) -> PopulationSupport:
        is_selected = row.population in selected or not has_filter
        return msgspec.structs.replace(row, is_matched=row.population in matched, is_selected=is_selected)

    rows = [update_row(row) if row.side == cells.side else row for row in run.populations]
    return msgspec.structs.replace(run, populations=rows)


def summarize_cells(cells: SiteCells) -> CellSummary:
    unlabelled = pd.Series(pd.Categorical.from_codes(np.full(len(cells.annotations), -1), []))
    source, transferred = cells.source_labels, cells.transferred_labels
    lineages, reasons = cells.annotations.get("match_lineage"), cells.annotations.get("match_reason")
    counts = np.ones(len(unlabelled), np.int64) if cells.cell_counts is None else cells.cell_counts
    reason_counts = pd.Series() if reasons is None else pd.Series(counts).groupby(reasons.array, observed=True).sum()
    reason_counts = reason_counts.drop("matched", errors="ignore").sort_values(ascending=False, kind="stable")
    list_populations = partial(_list_populations, cells.annotations, counts)
    genes = () if cells.imputed_genes is None else cells.imputed_genes.itertuples()
    return CellSummary(
        site=cells.site,
        total=list_populations(unlabelled)[0],
        label_column=None if source is None else str(source.name),
        source_populations=[] if source is None else list_populations(source, transferred),
        transferred_column=cells.transferred_column,
        transferred_populations=[] if transferred is None else list_populations(transferred),
        field_warning=cells.field_warning,
        lineages=[] if lineages is None else list_populations(lineages, transferred),
        unmatched_reasons={str(reason): int(count) for reason, count in reason_counts.items()},
        side=cells.side,
        warnings=cells.warnings,
        imputed_genes=[ImputedGene(name, status, None if np.isnan(value) else value) for name, status, value in genes],
    )


def index_labels(labels: pd.Series, cell_counts: Array | None = None) -> tuple[list[str], Array]:
    """Return the labels that occur, most frequent first, and each cell's index; a missing label gets the next index."""
    codes = labels.cat.codes.to_numpy()
    counts = np.bincount(codes.astype(np.intp) + 1, cell_counts, len(labels.cat.categories) + 1)[1:]
    order = np.argsort(-counts, kind="stable")[: np.count_nonzero(counts)]
    if len(order) > MAX_POPULATION_COUNT:
        raise InputError(
            f"column {labels.name} has {len(order):,} distinct values; a report lists at most {MAX_POPULATION_COUNT:,}"
        )
    indices = np.full(len(counts) + 1, len(order), np.int32)  # Code -1 selects the last element.
    indices[order] = np.arange(len(order))
    return [str(name) for name in labels.cat.categories[order]], indices[codes]


def _list_populations(
    annotations: pd.DataFrame, cell_counts: Array, labels: pd.Series, transferred_labels: pd.Series | None = None
) -> list[Population]:
    names, indices = index_labels(labels, cell_counts)
    row_count = len(names) + 1

    def count_cells(is_counted: pd.Series) -> list[int]:
        return list(map(int, np.bincount(indices, cell_counts * is_counted.to_numpy(), row_count)))

    statuses, scores = annotations["match_status"], annotations["match_score"].to_numpy()
    pivots, propagated, unmatched = (count_cells(statuses == name) for name in ("pivot", "propagated", "unmatched"))
    is_matched = (statuses != "unmatched").to_numpy()
    score_sums = np.bincount(indices[is_matched], (scores * cell_counts)[is_matched], row_count).tolist()
    top_labels = _find_top_labels(indices, row_count, transferred_labels, cell_counts)
    local_counts = count_cells(annotations["match_local"]) if "match_local" in annotations else [0] * row_count
    populations = []
    for index, name in enumerate([*names, None]):
        matched_count = pivots[index] + propagated[index]
        mean_score = round(score_sums[index] / matched_count, 4) if matched_count else None
        counts = matched_count + unmatched[index], pivots[index], propagated[index], unmatched[index]
        populations.append(Population(name, *counts, mean_score, *top_labels[index], local_counts[index]))
    return [population for population in populations if population.cell_count]


def _find_top_labels(
    rows: Array, row_count: int, labels: pd.Series | None, cell_counts: Array
) -> list[tuple[str | None, int]]:
    """Return the most frequent of `labels`, and its count, among the cells of each value of `rows`."""
    names, columns = ([], rows) if labels is None else index_labels(labels, cell_counts)
    if not names:
        return [(None, 0)] * row_count
    column_count = len(names) + 1
    table = np.bincount(rows * column_count + columns, cell_counts, row_count * column_count).reshape(row_count, -1)
    return [(names[row.argmax()] if row.any() else None, int(row.max())) for row in table[:, :-1]]
