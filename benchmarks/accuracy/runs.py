"""One run of the production method in this process."""

import time
import zlib
from dataclasses import dataclass, field

import numpy as np
import pandas as pd
from msgspec.structs import replace

from benchmarks.accuracy.datasets import REAL_DATASETS, get_lineages
from benchmarks.accuracy.inputs import Input, InputCache, PreparedInput, Subset
from benchmarks.accuracy.label_scores import rank_labels
from benchmarks.accuracy.metrics import SiteOutcome, compute_foscttm, score_labels, score_lineages
from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.links.resolve import resolve_links
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics.embedding import CellEmbedder
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, CellFilter, Parameters, Side, Spec
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.filters import select_cells
from fedmatch.results.encoding import expand_cells
from fedmatch.synthetic.panel import TISSUE_PANEL, get_lineage

_SIMULATED_LINEAGES = {cell_type.name: get_lineage(cell_type) for cell_type in TISSUE_PANEL.cell_types}
_CLONAL_TYPES = tuple(cell_type.name for cell_type in TISSUE_PANEL.cell_types if cell_type.is_clonal)


@dataclass(frozen=True)
class Run:
    protein: Input
    rna: Input
    seed: int = 0
    """The seed of the run, and of the draw of its links."""
    link_count: int | None = None
    """The size of a random subset of the links; None uses all."""
    has_shuffled_links: bool = False
    protein_filter: Subset | None = None
    rna_filter: Subset | None = None
    ranks_labels: bool = field(default=False, repr=False)
    """Whether to measure `match_label_score` too. The representation seeds the draw of the links."""

    def get_input(self, side: Side) -> Input:
        return self.protein if side == "protein" else self.rna

    def get_filter(self, side: Side) -> Subset | None:
        return self.protein_filter if side == "protein" else self.rna_filter


def draw_links(links: list[tuple[str, str]], run: Run) -> list[tuple[str, str]]:
    """Return the links of `run`. In shuffled links, no marker keeps a gene of its own."""
    generator = np.random.default_rng([run.seed, zlib.crc32(repr(run).encode())])
    drawn = links
    while run.has_shuffled_links and not set(drawn).isdisjoint(links):
        order = generator.permutation(len(links))
        drawn = [(marker, links[index][1]) for (marker, _), index in zip(links, order, strict=True)]
    markers = set(generator.permutation(list(dict(links)))[: run.link_count])
    return [(marker, gene) for marker, gene in drawn if marker in markers]


def _get_metacells(prepared: PreparedInput) -> Array:
    sizes = np.diff(prepared.dataset.metacell_offsets)
    return np.repeat(np.arange(len(sizes)), sizes)


def _get_lineages(run: Run, side: Side, prepared: PreparedInput) -> Array:
    source = run.get_input(side).source
    lineages = get_lineages(source, side) if source in REAL_DATASETS else _SIMULATED_LINEAGES
    return pd.Series(prepared.labels).map(lineages).fillna("").to_numpy(str)


def _resolve_filter(run: Run, side: Side, prepared: PreparedInput) -> Selection | None:
    """Return what a site selects for `--protein-where lineage=...` or `--rna-where lineage=...`."""
    if (subset := run.get_filter(side)) is None:
        return None
    dataset, (codes, names) = prepared.dataset, pd.factorize(_get_lineages(run, side, prepared))
    column = label_metacells(dataset, "lineage", names, codes, dataset.cell_donors)
    cell_filter = CellFilter("lineage", tuple(name for name in subset.lineages if name in column.values))
    return Selection(*select_cells(cell_filter, column, dataset.metacell_count))


def match_datasets(
    datasets: dict[Side, PreparedDataset], spec: Spec, selections: dict[Side, Selection | None] | None = None
) -> dict[Side, Arrays] | str:
    """Return each site's cell-level result, or the reason of the failure."""
    models = {side: SiteModel(datasets[side], side, spec, selection=(selections or {}).get(side)) for side in SIDES}
    states, reports = run_rounds(models, spec.parameters)
    pivot_count = {"pivot_count": np.array([reports[-1].pivot_count])}
    return reports[-1].failure or {
        side: expand_cells(models[side].compute_result(states[side])) | pivot_count for side in SIDES
    }


def execute_run(run: Run, cache: InputCache) -> dict[str, object]:
    """Return the metrics of `run`, prefixed by side. A run that fails or is refused has none."""
    try:
        inputs = {side: cache.load_input(run.get_input(side)) for side in SIDES}
        selections = {side: _resolve_filter(run, side, inputs[side]) for side in SIDES}
    except InputError as error:
        return {"failed": True, "failure": f"refused: {error}"}
    protein, rna = (inputs[side].dataset for side in SIDES)
    features, requested = (protein.linkable_features, rna.linkable_features), draw_links(inputs["rna"].links, run)
    links = resolve_links(*features, requested, accept_conflicts=run.has_shuffled_links).links
    filters = {
        f"{side}_where": CellFilter("lineage", subset.lineages) for side in SIDES if (subset := run.get_filter(side))
    }
    spec = replace(Spec(protein.digest, rna.digest, links, Parameters(seed=run.seed)), **filters)

    start_seconds = time.process_time()
    results = match_datasets({"protein": protein, "rna": rna}, spec, selections)
    if isinstance(results, str):
        return {"failed": True, "failure": results}
    record: dict[str, object] = {"failed": False, "cpu_seconds": time.process_time() - start_seconds}

    source, outcomes, embeddings = run.protein.source, {}, []
    for side, prepared in inputs.items():
        outcomes[side] = SiteOutcome(
            labels=prepared.labels,
            lineages=_get_lineages(run, side, prepared),
            is_selected=selections[side].cells if selections[side] else np.ones(len(prepared.labels), bool),
            pairs=results[side]["pair"],
            confidences=results[side]["score"],
            metacells=_get_metacells(prepared),
            pair_metacells=results[side]["pair_metacells"],
        )
        stored = CellEmbedder(prepared.dataset, results[side]).embed_cells(np.arange(prepared.dataset.cell_count))
        embedding = prepared.dataset.restore_input_order(stored)
        embeddings.append(pd.DataFrame(embedding, prepared.dataset.read_cell_names().to_pandas()))
    exempt_labels = REAL_DATASETS[source].patient_specific_labels if source in REAL_DATASETS else _CLONAL_TYPES
    for side in SIDES:
        own, partner = outcomes[side], outcomes[PARTNER_SIDES[side]]
        dataset = inputs[side].dataset
        metrics = score_lineages(own, partner) | {"local_cells": 1 - dataset.shared_cell_count / dataset.cell_count}
        if source not in REAL_DATASETS or side in REAL_DATASETS[source].scored_sides:
            metrics |= score_labels(own, partner, exempt_labels)
            if run.ranks_labels:
                metrics |= rank_labels(inputs[side], results[side], inputs[PARTNER_SIDES[side]], partner.pair_metacells)
        record |= {f"{side}_{name}": value for name, value in metrics.items()}
    return record | {"foscttm": compute_foscttm(*embeddings)}
