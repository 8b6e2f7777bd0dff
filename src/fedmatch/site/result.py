"""A site's half of a succeeded run, cell by cell, with the releases that it has received. It stays at the site."""

from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array, decode_arrays
from fedmatch.errors import InputError
from fedmatch.releases.transfer import assign_labels, impute_genes
from fedmatch.site.half import load_half
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.releases import StoredRelease, read_releases

_STATUS_NAMES = ("unmatched", "propagated", "pivot")


def _select_labels(releases: list[StoredRelease], column: str | None) -> StoredRelease | None:
    """Return the label release of `column`, or by default the newest."""
    columns = {release.request.names[0]: release for release in releases if release.request.kind == "labels"}
    if column is not None and column not in columns:
        raise InputError(f"this site has received no labels of column {column!r}; it has: {list(columns)}")
    return next(iter(columns.values()), None) if column is None else columns[column]


def _collect_genes(releases: list[StoredRelease]) -> dict[str, Array]:
    """Return each received gene's value for each pair. A slash would nest groups in an h5ad file."""
    genes: dict[str, Array] = {}
    for release in reversed(releases):
        if release.request.kind == "genes":
            names = (name.replace("/", "_") for name in release.request.names)
            genes.update(zip(names, decode_arrays(release.content.arrays)["values"].T, strict=True))
    return genes


class Result:
    """The fields of docs/results.md, in input order. The expensive ones are computed on first use."""

    def __init__(self, directory: Path, run_id: str, label_column: str | None) -> None:
        self._half = half = load_half(directory, run_id)
        record, dataset, cells = half.record, half.dataset, half.get_cells()
        releases = read_releases(load_layout(directory), run_id, record.commits[-1].version)
        self._genes = _collect_genes(releases)
        indices = np.empty(dataset.cell_count, np.intp)
        indices[dataset.cell_order] = np.arange(dataset.cell_count)
        pairs = cells["pair"][indices]
        scores = np.where(pairs < 0, np.float32("nan"), cells["score"][indices].astype(np.float32))
        self.cell_names = dataset.read_cell_names()
        self.coordinates = dataset.read_coordinates()
        self.columns: dict[str, Any] = {
            "match_pair": pairs,
            "match_status": pd.Categorical.from_codes(cells["status"][indices], _STATUS_NAMES),
            "match_score": scores,
            "match_metacell": half.get_cell_metacells()[indices],
        }
        self.description = {
            "run_id": run_id,
            "round": len(record.commits) - 1,
            "version": record.commits[-1].version,
            "spec": msgspec.json.encode(record.request.spec).decode(),
            "pair_metacells": half.get_pair_metacells(),
        }
        if record.warning:
            self.description["warning"] = record.warning
        if release := _select_labels(releases, label_column):
            labels, label_scores = assign_labels(release.content, pairs, scores)
            self.columns["match_label"] = pd.Categorical.from_codes(labels, release.content.label_names)
            self.columns["match_label_score"] = label_scores
            self.description["label_column"] = release.request.names[0]

    @cached_property
    def embedding(self) -> Array:
        return self._half.model.embed_cells(self._half.final_state, self._half.dataset.cell_order)

    @cached_property
    def imputed_genes(self) -> dict[str, Array]:
        if not self._genes:
            return {}
        pairs, metacells = self.columns["match_pair"], self.columns["match_metacell"]
        values = impute_genes(np.column_stack(list(self._genes.values())), pairs, metacells, self.embedding)
        return dict(zip(self._genes, values.T, strict=True))
