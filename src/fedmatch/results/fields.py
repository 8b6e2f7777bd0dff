"""The exported fields of a stored result and of the releases that the site has received. They stay at the site."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy as np
import pandas as pd

from fedmatch.arrays import Array, decode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.releases import MAX_GENE_COUNT, ReleaseContent, ReleaseRequest
from fedmatch.releases.transfer import assign_labels, impute_genes
from fedmatch.results.encoding import CELL_PREFIX, METACELL_PREFIX
from fedmatch.results.stored import STATUS_NAMES, StoredResult
from fedmatch.system import get_default_thread_count

_TILE_BYTES = 2**26


class Tile(NamedTuple):
    """A rectangle of the imputed values: float32[cell, gene]."""

    rows: slice
    columns: slice
    values: Array


class ReceivedRelease(Protocol):
    @property
    def request(self) -> ReleaseRequest: ...
    @property
    def content(self) -> ReleaseContent: ...


def _select_labels(releases: Sequence[ReceivedRelease], column: str | None) -> ReceivedRelease | None:
    """Return the label release of `column`, or by default the newest."""
    columns = {release.request.names[0]: release for release in releases if release.request.kind == "labels"}
    if column is not None and column not in columns:
        raise InputError(f"this site has received no labels of column {column!r}; it has: {list(columns)}")
    return next(iter(columns.values()), None) if column is None else columns[column]


def _collect_genes(releases: Sequence[ReceivedRelease]) -> dict[str, Array]:
    """Return each received gene's value for each pair. A slash would nest groups in an h5ad file."""
    genes: dict[str, Array] = {}
    for release in reversed(releases):
        if release.request.kind == "genes":
            names = (name.replace("/", "_") for name in release.request.names)
            genes.update(zip(names, decode_arrays(release.content.arrays)["values"].T, strict=True))
    return genes


class ResultFields:
    """The fields of docs/results.md, in input order. The expensive ones are computed on first use."""

    def __init__(self, result: StoredResult, releases: Sequence[ReceivedRelease], label_column: str | None) -> None:
        """`releases` are ordered newest first."""
        self._result = result
        record, dataset, cells = result.record, result.dataset, result.arrays
        self._genes = _collect_genes(releases)
        self.imputed_names = list(self._genes)
        indices = np.empty(dataset.cell_count, np.intp)
        indices[dataset.cell_order] = np.arange(dataset.cell_count)
        indices = result.drop_withdrawn_rows(indices)
        pairs = cells["pair"][indices]
        scores = np.where(pairs < 0, np.float32("nan"), cells["score"][indices].astype(np.float32))
        self.cell_names = dataset.read_cell_names()
        if len(result.withdrawn_rows):
            self.cell_names = self.cell_names.take(dataset.cell_order[indices])
        coordinates = dataset.read_coordinates()
        self.coordinates = None if coordinates is None else result.drop_withdrawn_rows(coordinates)
        self.columns: dict[str, Any] = {
            "match_pair": pairs,
            "match_status": pd.Categorical.from_codes(cells["status"][indices], STATUS_NAMES),
            "match_score": scores,
            "match_metacell": result.get_cell_metacells()[indices],
        }
        for prefix, rows in ((CELL_PREFIX, indices), (METACELL_PREFIX, self.columns["match_metacell"])):
            names = sorted(name for name in cells if name.startswith(prefix))
            self.columns |= {f"match_{name.removeprefix(prefix)}": cells[name][rows] for name in names}
        self.description = {
            "run_id": record.run_id,
            "round": len(record.commits) - 1,
            "version": record.commits[-1].version,
            # As it was signed, so that the fields that later releases add to `Spec` do not change an export.
            "spec": msgspec.json.encode(msgspec.msgpack.decode(record.signed_request.body)["spec"]).decode(),
            "pair_metacells": result.get_pair_metacells(),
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
        with ThreadPoolExecutor(get_default_thread_count()) as executor:
            return self._result.drop_withdrawn_rows(self._result.embed_cells(executor))

    def generate_imputed_tiles(self) -> Iterator[Tile]:
        """Yield tiles that cover the matrix of cells by `imputed_names` once, each of about `_TILE_BYTES` at most."""
        pairs, metacells = self.columns["match_pair"], self.columns["match_metacell"]
        genes, width = list(self._genes.values()), min(max(_TILE_BYTES // (4 * len(pairs)), 1), MAX_GENE_COUNT)
        for start in range(0, len(genes), width):
            values = impute_genes(np.column_stack(genes[start : start + width]), pairs, metacells, self.embedding)
            yield Tile(slice(0, len(pairs)), slice(start, start + values.shape[1]), values)
