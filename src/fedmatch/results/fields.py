"""The exported fields of a stored result and of the releases that the site has received. They stay at the site."""

from collections.abc import Callable, Container, Sequence
from functools import partial
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.composition import describe_local_cells, list_lineage_counts
from fedmatch.errors import InputError
from fedmatch.lineages.names import CALL_NAMES, UNKNOWN_INDEX
from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.reasons import FILTERED, MATCHED, REASON_NAMES
from fedmatch.lineages.unmatched import describe_unmatched_populations
from fedmatch.releases.gene_quality import (
    UNASSESSED,
    GeneQuality,
    describe_unchecked_genes,
    describe_unusable_genes,
    join_names,
)
from fedmatch.releases.interfaces import LabelField, ReceivedRelease
from fedmatch.releases.kinds import apply_releases
from fedmatch.releases.selection import NO_SELECTION, FeatureSelection
from fedmatch.results.cells import Cells, ResultCells
from fedmatch.results.encoding import CELL_PREFIX, METACELL_PREFIX
from fedmatch.results.lookup import POSITIONAL_NAMES_KEY
from fedmatch.results.stored import STATUS_NAMES, StoredResult
from fedmatch.results.table import PAIR_COLUMN, Column
from fedmatch.storage.limits import check_memory

SITE_WARNING_KEYS = "filter_warning", "gene_warning", "earlier_gene_warning", "gene_set_warning"
"""The warnings in `uns["match"]` that the run's record does not hold."""
_MAX_UNMATCHED_SHARE = 0.25
"""A share of the cells that a filter selects. A larger share causes a warning."""
_BASE_BYTES, _CELL_BYTES = 600 * 10**6, 12
"""The memory of an export."""


def _describe_unmatched_selection(side: str, cells: ResultCells) -> str | None:
    reasons = (chunk.arrays["cell_reason"] for chunk in cells.iterate_chunks())
    counts = np.sum([np.bincount(codes, minlength=len(REASON_NAMES)) for codes in reasons], axis=0)
    selected_count = counts.sum() - counts[FILTERED]
    unmatched_count = selected_count - counts[MATCHED]
    if unmatched_count <= _MAX_UNMATCHED_SHARE * selected_count:
        return None
    return (
        f"{unmatched_count:,} of the {selected_count:,} {side} cells that the filter selects "
        f"({unmatched_count / selected_count:.0%}) are unmatched; match_reason has the causes"
    )


def _choose_field_name(column: str, taken_names: Container[str]) -> str:
    """Return a name for the labels of `column` that is free, also with `_score`. A slash would nest h5ad groups."""
    name = f"match_label_{column.replace('/', '_')}"
    while name in taken_names or f"{name}_score" in taken_names:
        name += "_"
    return name


def _tabulate_qualities(qualities: dict[str, GeneQuality]) -> pd.DataFrame:
    return pd.DataFrame(list(qualities.values()), pd.Index(list(qualities), object), GeneQuality._fields)


def _describe_missing_members(members: dict[str, list[str]]) -> str | None:
    if not (genes := list(dict.fromkeys(gene for names in members.values() for gene in names))):
        return None
    return f"the means of the gene sets omit {len(genes)} gene(s) without a profile: {join_names(genes)}"


def _read_cell_values(name: str, cells: Cells) -> Array:
    return cells.arrays[name]


def _read_metacell_values(values: Array, cells: Cells) -> Array:
    return values.take(cells.metacells)


class ResultFields:
    """The fields of docs/results.md. Their values are computed for one chunk of cells at a time."""

    prefix = "match"

    def __init__(
        self,
        result: StoredResult,
        releases: Sequence[ReceivedRelease],
        label_column: str | None,
        has_positional_names: bool = False,
        selection: FeatureSelection = NO_SELECTION,
    ) -> None:
        """`releases` are ordered newest first. Names that equal their row numbers need no `has_positional_names`."""
        self._result = result
        record, dataset = result.record, result.dataset
        check_memory(_BASE_BYTES + _CELL_BYTES * dataset.cell_count, f"a result of {dataset.cell_count:,} cells")
        self.dataset, self.cells = dataset, ResultCells(result)
        self.embed_cells: Callable[[Cells], Array] | None = attrgetter("embedding")
        self.columns = {
            PAIR_COLUMN: Column(np.dtype(np.int32), attrgetter("pairs")),
            "match_status": Column.create_categorical(STATUS_NAMES, partial(_read_cell_values, "status")),
            "match_score": Column(np.dtype(np.float32), attrgetter("scores")),
            "match_metacell": Column(np.dtype(np.int32), attrgetter("metacells")),
        }
        self._add_further_arrays()
        self.description: dict[str, Any] = {
            "run_id": record.run_id,
            "round": len(record.commits) - 1,
            "version": record.commits[-1].version,
            # As it was signed, so that the fields that later releases add to `Spec` do not change an export.
            "spec": msgspec.json.encode(msgspec.msgpack.decode(record.signed_request.body)["spec"]).decode(),
            "pair_metacells": result.get_pair_metacells(),
        }
        if has_positional_names or self.cells.rows.are_names_row_numbers():
            self.description[POSITIONAL_NAMES_KEY] = True
        self.warning = record.warning
        if self.warning:
            self.description["warning"] = self.warning
        if record.notice_text:
            self.description["notice"] = record.notice_text
        if dataset.lineages is not None:
            self._add_lineages()
        self._released = apply_releases(releases, self.cells, selection)
        self.imputers = self._released.imputers
        self._add_labels(label_column)
        self._add_gene_qualities()

    def get_labels(self, column: str) -> LabelField | None:
        return self._released.labels.get(column)

    def _add_further_arrays(self) -> None:
        for name, values in sorted(self.cells.reader.read_cells(slice(0, 1)).items()):
            if name.startswith(CELL_PREFIX):
                column = Column(values.dtype, partial(_read_cell_values, name))
                self.columns[f"match_{name.removeprefix(CELL_PREFIX)}"] = column
        for name, values in sorted(self._result.arrays.items()):
            if name.startswith(METACELL_PREFIX):
                column = Column(values.dtype, partial(_read_metacell_values, values))
                self.columns[f"match_{name.removeprefix(METACELL_PREFIX)}"] = column

    def _add_lineage_columns(self) -> None:
        dataset, metacell_lineages = self._result.dataset, self._result.dataset.metacell_lineages
        assert metacell_lineages is not None
        nonempty_count, shared_count = dataset.cell_count - dataset.empty_cell_count, dataset.shared_cell_count

        def read_lineages(cells: Cells) -> Array:
            lineages = metacell_lineages.take(cells.metacells)
            lineages[np.searchsorted(cells.indices, nonempty_count) :] = UNKNOWN_INDEX
            return lineages

        totals, local_counts = np.zeros((2, len(CALL_NAMES)), np.int64)
        for cells in self.cells.iterate_chunks():
            totals += np.bincount(lineages := read_lineages(cells), minlength=len(totals))
            local_counts += np.bincount(lineages[np.searchsorted(cells.indices, shared_count) :], minlength=len(totals))
        codes, names = np.cumsum(totals > 0) - 1, pd.Index(CALL_NAMES)[totals > 0]
        self.columns["match_lineage"] = Column.create_categorical(names, lambda cells: codes.take(read_lineages(cells)))
        self.columns["match_local"] = Column(np.dtype(bool), lambda cells: cells.indices >= shared_count)
        if local_cells := describe_local_cells(list_lineage_counts(totals, local_counts)):
            self.description["local_cells"] = local_cells

    def _add_lineages(self) -> None:
        record, side = self._result.record, self._result.dataset.side
        if reasons := self.columns.get("match_reason"):
            if record.request.spec.get_filter(side) and (warning := _describe_unmatched_selection(side, self.cells)):
                self.description["filter_warning"] = warning
            self.columns["match_reason"] = Column.create_categorical(REASON_NAMES, reasons.read_values)
        self._add_lineage_columns()
        overlap = read_overlap(record.commits[0].report.metrics)
        if overlap and (exclusions := overlap.describe_exclusions(record.request.spec)):
            self.description["unmatched_lineages"] = "; ".join(exclusions)
        if phrases := describe_unmatched_populations(record.request.spec, [record.commits[-1].report]):
            self.description["unmatched_populations"] = "; ".join(phrases)

    def _add_labels(self, label_column: str | None) -> None:
        """`match_label` is `label_column`, or by default the newest one. Every column also has its own fields."""
        labels = self._released.labels
        if label_column is not None and label_column not in labels:
            raise InputError(f"this site has received no labels of column {label_column!r}; it has: {list(labels)}")
        if not labels:
            return
        default_column = self.description["label_column"] = label_column or next(iter(labels))
        fields = {
            column: (
                Column.create_categorical(item.names, item.read_codes),
                Column(np.dtype(np.float32), item.compute_scores),
            )
            for column, item in labels.items()
        }
        self.columns["match_label"], self.columns["match_label_score"] = fields[default_column]
        for column in sorted(labels):
            if not labels[column].is_version_1:
                name = _choose_field_name(column, self.columns)
                self.columns[name], self.columns[f"{name}_score"] = fields[column]

    def _add_gene_qualities(self) -> None:
        """An export with only the genes of earlier versions stays as it was."""
        qualities, profile_qualities = self._released.gene_qualities, self._released.profile_qualities
        noun = "genes" if self._result.dataset.side == "protein" else "markers"
        if any(quality.status != UNASSESSED for quality in qualities.values()):
            self.description[f"imputed_{noun}"] = _tabulate_qualities(qualities)
            if warning := describe_unusable_genes(qualities, noun):
                self.description["gene_warning"] = warning
        if self._released.unchecked_names:
            self.description["earlier_gene_warning"] = describe_unchecked_genes(self._released.unchecked_names, noun)
        if profile_qualities:
            self.description["profiles"] = _tabulate_qualities(profile_qualities)
        if warning := _describe_missing_members(self._released.missing_set_members):
            self.description["gene_set_warning"] = warning
