"""Prepares edited copies of the public datasets, and matches them in this process."""

from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.links.resolve import read_links, resolve_links
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES, CellFilter, Parameters, Spec
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.filters import select_cells
from tests.method.harness import InProcessRun

BLOOD = ("T", "NK", "B", "myeloid")
STROMA = ("endothelial", "stromal")
TUMOUR = (*BLOOD, "epithelial", *STROMA)


class Tissue(NamedTuple):
    dataset: object
    labels: np.ndarray
    """In stored order."""


class Tissues:
    def __init__(self, data_directory, tmp_path_factory):
        self._data_directory, self._tmp_path_factory = data_directory, tmp_path_factory

    def read_links(self, name):
        return read_links(self._data_directory / name / "links.csv")

    def prepare_tissue(self, name, side, lineages=None, edit_cells=lambda cells: cells):
        directory, output_directory = self._data_directory / name, self._tmp_path_factory.mktemp(name)
        cells = anndata.read_h5ad(directory / f"{side}.h5ad")
        cells.obs["label"] = pd.read_csv(directory / f"{side}_labels.csv", dtype=str).set_index("cell")["label"]
        cells = edit_cells(cells).copy()
        cells.write_h5ad(path := output_directory / "source.h5ad")
        options = PrepareOptions(side, lineages=lineages, extra_genes=tuple(gene for _, gene in self.read_links(name)))
        dataset = prepare_dataset(path, output_directory / "dataset", options, thread_count=1)
        path.unlink()
        return Tissue(dataset, cells.obs["label"].to_numpy(str)[dataset.cell_order])


def _select_cells(dataset, is_selected):
    column = label_metacells(dataset, "group", ["other", "selected"], is_selected.astype(int), None)
    return Selection(*select_cells(CellFilter("group", ("selected",)), column, dataset.metacell_count))


def match_tissues(protein, rna, /, links=None, values=(("a",), ("b",)), **masks):
    """`masks` has, by side, the cells that a filter selects, and `values` the names under which the filters do so."""
    datasets = dict(zip(SIDES, (protein.dataset, rna.dataset), strict=True))
    links = resolve_links(protein.dataset.linkable_features, rna.dataset.linkable_features, links).links
    filters = {f"{side}_where": CellFilter("group", values[SIDES.index(side)]) for side in masks}
    spec = Spec("", "", links, Parameters(), **filters)
    selections = {side: _select_cells(datasets[side], mask) for side, mask in masks.items()}
    models = {side: SiteModel(datasets[side], side, spec, selection=selections.get(side)) for side in SIDES}
    return InProcessRun(models, *run_rounds(models, spec.parameters), {}, 0)
