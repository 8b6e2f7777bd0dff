"""Prepares edited copies of the public datasets, and matches them in this process."""

from typing import NamedTuple

import anndata
import numpy as np
import pandas as pd
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.links.resolve import read_links, resolve_links
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.dataset import Selection
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES, CellFilter, Parameters, Spec
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.filters import select_cells
from tests.method.harness import InProcessRun, compute_result

BLOOD = ("T", "NK", "B", "myeloid")
STROMA = ("endothelial", "stromal")
TUMOUR = (*BLOOD, "epithelial", *STROMA)
STATED_SCALES = {
    ("mibi_breast", "protein"): "intensities",
    ("mibi_dcis", "protein"): "log",
    ("codex_pancreas", "protein"): "intensities",
    ("codex_pancreas", "rna"): "log",
    ("cytof_blood", "protein"): "scaled",
}


class Tissue(NamedTuple):
    dataset: object
    labels: np.ndarray
    """The labels in stored order."""


class Tissues:
    def __init__(self, data_directory, tmp_path_factory):
        self._data_directory, self._tmp_path_factory = data_directory, tmp_path_factory

    def read_links(self, name):
        return read_links(self._data_directory / name / "links.csv")

    def read_donors(self, name, side):
        return anndata.read_h5ad(self._data_directory / name / f"{side}.h5ad").obs["donor"].to_numpy(str)

    def prepare_tissue(
        self, name, side, lineages=None, edit_cells=lambda cells: cells, site_secret=None, mixes_lineages=True
    ):
        """With a `site_secret`, the dataset has a floor of 3 donors."""
        directory, output_directory = self._data_directory / name, self._tmp_path_factory.mktemp(name)
        cells = anndata.read_h5ad(directory / f"{side}.h5ad")
        cells.obs["label"] = pd.read_csv(directory / f"{side}_labels.csv", dtype=str).set_index("cell")["label"]
        cells = edit_cells(cells).copy()
        cells.write_h5ad(path := output_directory / "source.h5ad")
        options = PrepareOptions(side, lineages=lineages, extra_genes=tuple(gene for _, gene in self.read_links(name)))
        options = replace(options, value_scale=STATED_SCALES.get((name, side)))
        if site_secret:
            options = replace(options, donor_column="donor", min_metacell_donors=3, mixes_lineages=mixes_lineages)
        dataset = prepare_dataset(path, output_directory / "dataset", options, thread_count=1, site_secret=site_secret)
        path.unlink()
        return Tissue(dataset, cells.obs["label"].to_numpy(str)[dataset.cell_order])


def _select_cells(dataset, is_selected):
    column = label_metacells(dataset, "group", ["other", "selected"], is_selected.astype(int), None)
    return Selection(*select_cells(CellFilter("group", ("selected",)), column, dataset.metacell_count))


def match_tissues(
    protein, rna, /, links=None, values=(("a",), ("b",)), is_region=False, accept_inconclusive=False, **masks
):
    """`masks` has, by side, the cells that a filter selects, and `values` the names under which the filters do so."""
    datasets = dict(zip(SIDES, (protein.dataset, rna.dataset), strict=True))
    links = resolve_links(protein.dataset.linkable_features, rna.dataset.linkable_features, links).links
    filters = {f"{side}_where": CellFilter("group", values[SIDES.index(side)], is_region) for side in masks}
    spec = Spec("", "", links, Parameters(accept_inconclusive=accept_inconclusive), **filters)
    selections = {side: _select_cells(datasets[side], mask) for side, mask in masks.items()}
    models = {side: SiteModel(datasets[side], side, spec, selection=selections.get(side)) for side in SIDES}
    return InProcessRun(models, *run_rounds(models, spec.parameters), {}, 0, spec)


def compute_partner_shares(run, side, partner, is_counted):
    """Return, for each cell of `side`, the share of `is_counted` cells in its meta-cell of `partner`, or 0."""
    offsets = partner.dataset.metacell_offsets
    shares = np.add.reduceat(is_counted.astype(float), offsets[:-1]) / np.diff(offsets)
    metacells = compute_result(run, partner.dataset.side)["pair_metacells"]
    return np.append(shares[metacells], 0)[compute_result(run, side)["pair"]]
