"""Compares each released gene's status and predictability with the quality of its imputation, under the default floor.

Usage: PYTHONPATH=. python journal/experiments/gene_quality.py DATASET
The sites of a paired dataset get disjoint halves of its cells, with 8 random donors. `mibi_dcis` is unpaired: its
correlations are those of the RNA cells with their own imputation, and its levels are relative to a run without a floor.
"""

import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import anndata
import numpy as np
import pandas as pd

from benchmarks import DATA_DIRECTORY
from benchmarks.accuracy.datasets import STATED_SCALES, list_declared_lineages
from benchmarks.accuracy.inputs import read_labels
from benchmarks.accuracy.runs import match_datasets
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.links.resolve import read_links, resolve_links
from fedmatch.protocol.spec import SIDES, Parameters, Spec
from fedmatch.releases import genes
from fedmatch.releases.interfaces import ReceivedRelease, ReleasedFields
from fedmatch.results.cells import ResultCells
from fedmatch.results.stored import StoredResult
from tests.datasets.preparation.fixtures import pool_features


def impute_all_genes(name, tables, floor, directory):
    """Return the genes' qualities, and their imputed values at each site."""
    links, datasets = read_links(DATA_DIRECTORY / name / "links.csv"), {}
    for side in SIDES:
        tables[side].write_h5ad(directory / f"{side}.h5ad")
        options = PrepareOptions(
            side,
            extra_genes=tuple(gene for _, gene in links) if side == "rna" else (),
            donor_column="donor",
            min_metacell_donors=floor,
            mixes_lineages=floor > 1,
            value_scale=STATED_SCALES.get((name, side)),
            lineages=tuple(list_declared_lineages(name, read_labels(DATA_DIRECTORY, name, side))),
        )
        datasets[side] = prepare_dataset(
            directory / f"{side}.h5ad", directory / f"{side}{floor}", options, thread_count=1
        )
    protein, rna = datasets.values()
    resolved = resolve_links(protein.linkable_features, rna.linkable_features, links).links
    results = match_datasets(datasets, Spec(protein.digest, rna.digest, resolved, Parameters()))
    with open_source(directory / "rna.h5ad", "rna") as source:
        pooled = pool_features(rna, source, np.arange(len(rna.feature_names)))
    request, sender = type("Request", (), {"names": rna.feature_names}), SimpleNamespace(pool_genes=lambda _: pooled)
    content, imputed = genes.compute_release(request, sender, rna, results["rna"]), {}
    for side, dataset in datasets.items():
        result, fields = StoredResult(None, dataset, results[side]), ReleasedFields()
        cells = ResultCells(result)
        genes.apply_releases([ReceivedRelease(request, lambda: content)], cells, fields)
        pairs, embedding = result.read_pairs(), cells.embedder.embed_cells(np.arange(dataset.cell_count))
        values = dataset.restore_input_order(np.hstack([item.impute(pairs, embedding) for item in fields.imputers]))
        imputed[side] = pd.DataFrame(values, tables[side].obs_names, rna.feature_names)
    return pd.DataFrame(list(fields.gene_qualities.values()), rna.feature_names), imputed


def main(name, directory):
    tables = {side: anndata.read_h5ad(DATA_DIRECTORY / name / f"{side}.h5ad") for side in SIDES}
    counts = tables["rna"].to_df().astype(np.float32)
    measured = np.log1p(2 * counts.div(counts.sum(axis=1) / counts.sum(axis=1).mean(), axis=0))
    if is_paired := "donor" not in tables["rna"].obs:
        random, names = np.random.default_rng(0), tables["protein"].obs_names
        is_protein, donors = random.random(len(names)) < 0.5, random.integers(8, size=len(names)).astype(str)
        for side, rows in (("protein", is_protein), ("rna", ~is_protein)):
            tables[side] = tables[side][names[rows]].copy()
            tables[side].obs["donor"] = donors[rows]
    table, imputed = impute_all_genes(name, tables, 3, directory)
    scored = imputed["protein" if is_paired else "rna"]
    table["correlation"] = scored.corrwith(measured.loc[scored.index])
    reference = measured.loc[scored.index] if is_paired else impute_all_genes(name, tables, 1, directory)[1]["protein"]
    table["level"] = imputed["protein"].mean() / reference.mean()
    print(table.groupby("status").median().join(table["status"].value_counts()).round(2))
    print(table.groupby("predictability")["correlation"].agg(["size", "mean"]).round(2).T)
    print("Spearman:", round(table["predictability"].corr(table["correlation"], method="spearman"), 3))
    for label, rows in (
        ("level < 0.25", table["level"] < 0.25),
        ("correlation < 0.1", table["correlation"] < 0.1),
        ("correlation > 0.3 and level > 0.5", (table["correlation"] > 0.3) & (table["level"] > 0.5)),
    ):
        print(f"{label}: {rows.sum()} genes, {(table['status'][rows] != 'usable').mean():.2f} flagged")
    print(table.reindex(["PDCD1", "CXCL13", "LAG3", "KRT5", "CD3E", "MS4A1", "KRT19"]).dropna().round(2))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        main(sys.argv[1], Path(directory_name))
