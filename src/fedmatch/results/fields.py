"""The exported fields of a stored result and of the releases that the site has received. They stay at the site."""

from collections.abc import Container, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array
from fedmatch.datasets.composition import count_lineages, describe_local_cells, get_cell_lineages
from fedmatch.datasets.sources.row_numbers import are_row_numbers
from fedmatch.errors import InputError
from fedmatch.lineages.names import CALL_NAMES
from fedmatch.lineages.overlap import read_overlap
from fedmatch.lineages.reasons import FILTERED, MATCHED, REASON_NAMES
from fedmatch.lineages.unmatched import describe_unmatched_populations
from fedmatch.releases.gene_quality import UNASSESSED, GeneQuality, describe_unusable_genes
from fedmatch.releases.interfaces import LabelField, ReceivedRelease, Tile
from fedmatch.releases.kinds import apply_releases
from fedmatch.results.annotate import POSITIONAL_NAMES_KEY
from fedmatch.results.encoding import CELL_PREFIX, METACELL_PREFIX
from fedmatch.results.receiver import MAX_THREAD_COUNT, create_receiver_cells
from fedmatch.results.stored import STATUS_NAMES, StoredResult
from fedmatch.system import count_cores

SITE_WARNING_KEYS = "filter_warning", "gene_warning"
"""The warnings in `uns["match"]` that the run's record does not hold."""
_MAX_UNMATCHED_SHARE = 0.25
"""Of the cells that a filter selects. A larger share causes a warning."""


def _describe_unmatched_selection(side: str, reasons: Array) -> str | None:
    selected_count = np.count_nonzero(reasons != FILTERED)
    unmatched_count = selected_count - np.count_nonzero(reasons == MATCHED)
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


class ResultFields:
    """The fields of docs/results.md, in input order. The expensive ones are computed on first use."""

    prefix = "match"

    def __init__(
        self,
        result: StoredResult,
        releases: Sequence[ReceivedRelease],
        label_column: str | None,
        has_positional_names: bool = False,
    ) -> None:
        """`releases` are ordered newest first. Names that equal their row numbers need no `has_positional_names`."""
        self._result = result
        record, dataset, cells = result.record, result.dataset, result.arrays
        indices = np.empty(dataset.cell_count, np.intp)
        indices[dataset.cell_order] = np.arange(dataset.cell_count)
        indices = result.drop_withdrawn_rows(indices)
        receiver = create_receiver_cells(result, indices, lambda: self.embedding)
        self.cell_names = dataset.read_cell_names()
        if len(result.withdrawn_rows):
            self.cell_names = self.cell_names.take(dataset.cell_order[indices])
        coordinates = dataset.read_coordinates()
        self.coordinates = None if coordinates is None else result.drop_withdrawn_rows(coordinates)
        self.columns: dict[str, Any] = {
            "match_pair": receiver.pairs,
            "match_status": pd.Categorical.from_codes(cells["status"][indices], STATUS_NAMES),
            "match_score": receiver.scores,
            "match_metacell": receiver.metacells,
        }
        for prefix, rows in ((CELL_PREFIX, indices), (METACELL_PREFIX, self.columns["match_metacell"])):
            names = sorted(name for name in cells if name.startswith(prefix))
            self.columns |= {f"match_{name.removeprefix(prefix)}": cells[name][rows] for name in names}
        self.description: dict[str, Any] = {
            "run_id": record.run_id,
            "round": len(record.commits) - 1,
            "version": record.commits[-1].version,
            # As it was signed, so that the fields that later releases add to `Spec` do not change an export.
            "spec": msgspec.json.encode(msgspec.msgpack.decode(record.signed_request.body)["spec"]).decode(),
            "pair_metacells": result.get_pair_metacells(),
        }
        if has_positional_names or are_row_numbers(
            self.cell_names, dataset.cell_order[indices] if len(result.withdrawn_rows) else None
        ):
            self.description[POSITIONAL_NAMES_KEY] = True
        self.warning = record.warning
        if self.warning:
            self.description["warning"] = self.warning
        if record.notice_text:
            self.description["notice"] = record.notice_text
        if dataset.lineages is not None:
            self._add_lineages(indices)
        self._released = apply_releases(releases, receiver)
        self.imputed_names = self._released.imputed_names
        self._add_labels(label_column)
        self._add_gene_qualities()

    def get_labels(self, column: str) -> LabelField | None:
        return self._released.labels.get(column)

    def _add_lineages(self, indices: Array) -> None:
        """`indices` has the index in stored order of each exported cell."""
        dataset = self._result.dataset
        lineages, is_local = get_cell_lineages(dataset)[indices], indices >= dataset.shared_cell_count
        if "match_reason" in self.columns:
            reasons, cell_filter = (
                self.columns["match_reason"],
                self._result.record.request.spec.get_filter(dataset.side),
            )
            if cell_filter and (warning := _describe_unmatched_selection(dataset.side, reasons)):
                self.description["filter_warning"] = warning
            self.columns["match_reason"] = pd.Categorical.from_codes(reasons, REASON_NAMES)
        self.columns["match_lineage"] = pd.Categorical.from_codes(lineages, CALL_NAMES).remove_unused_categories()
        self.columns["match_local"] = is_local
        if local_cells := describe_local_cells(count_lineages(lineages, is_local)):
            self.description["local_cells"] = local_cells
        record = self._result.record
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
            column: (pd.Categorical.from_codes(item.codes, item.names), item.scores) for column, item in labels.items()
        }
        self.columns["match_label"], self.columns["match_label_score"] = fields[default_column]
        for column in sorted(labels):
            if not labels[column].is_version_1:
                name = _choose_field_name(column, self.columns)
                self.columns[name], self.columns[f"{name}_score"] = fields[column]

    def _add_gene_qualities(self) -> None:
        """An export with only the genes of earlier versions stays as it was."""
        qualities = self._released.gene_qualities
        if any(quality.status != UNASSESSED for quality in qualities):
            self.description["imputed_genes"] = pd.DataFrame(
                qualities, pd.Index(self.imputed_names, object), GeneQuality._fields
            )
            if warning := describe_unusable_genes(dict(zip(self.imputed_names, qualities, strict=True))):
                self.description["gene_warning"] = warning

    @cached_property
    def embedding(self) -> Array:
        with ThreadPoolExecutor(min(count_cores(), MAX_THREAD_COUNT)) as executor:
            return self._result.drop_withdrawn_rows(self._result.embed_cells(executor))

    def generate_imputed_tiles(self) -> Iterator[Tile]:
        """Yield tiles that cover the matrix of cells by `imputed_names` once, each of a few megabytes."""
        return self._released.generate_imputed_tiles()
