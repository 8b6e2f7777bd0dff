"""Scores genes that are imputed at full size against each protein cell's own measured RNA. It also runs on 0.4.0.

Usage: fedmatch simulate --cells 1000000 --output DATA; python full_size_imputation.py DATA
"""

import sys
import tempfile
import warnings
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

import fedmatch
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.config import NodeConfig

try:
    from fedmatch.site.commands.prepare import register_dataset
except ImportError:
    from fedmatch.site.storage.catalog import register_dataset

SIDES, SAMPLE_SIZE, GENE_COUNT = ("protein", "rna"), 100_000, 300


def read_measured_genes(directory: Path) -> tuple[pd.DataFrame, pd.DataFrame]:
    """Return random unlinked genes that are detected in 5% of the first cells, and those cells' label and depth."""
    sample = anndata.read_h5ad(directory / "rna.h5ad", backed="r")[:SAMPLE_SIZE].to_memory()
    totals, rates = np.asarray(sample.X.sum(axis=1), float).ravel(), sample.X.getnnz(axis=0) / sample.n_obs
    names = sample.var_names[(rates >= 0.05) & ~sample.var_names.isin(pd.read_csv(directory / "links.csv")["gene"])]
    counts = sample[:, np.random.default_rng(0).choice(names, GENE_COUNT, replace=False)].to_df().astype(float)
    cells = pd.DataFrame({"label": sample.obs["label"].astype(str), "depth": np.log(totals)})
    return np.log1p(2 * counts.div(totals / totals.mean(), axis=0)), cells


def print_scores(method: str, imputed: pd.DataFrame, measured: pd.DataFrame, cells: pd.DataFrame) -> None:
    imputed = imputed.reindex(measured.index)[measured.columns].astype(float)
    is_matched = imputed.notna().any(axis=1)
    imputed, measured, cells = imputed[is_matched].fillna(0), measured[is_matched], cells[is_matched]
    design = pd.get_dummies(cells, dtype=float).to_numpy()
    residuals = [values - design @ np.linalg.lstsq(design, values, rcond=None)[0] for values in (imputed, measured)]
    imputed_means, means = (values.groupby(cells["label"]).mean() for values in (imputed, measured))
    contrasts = [
        (imputed_means.iloc[first] - imputed_means.iloc[second]).corr(means.iloc[first] - means.iloc[second])
        for first, second in zip(*np.triu_indices(len(means), 1), strict=True)
    ]
    overall, within = imputed.corrwith(measured).fillna(0), residuals[0].corrwith(residuals[1]).fillna(0)
    scores = is_matched.mean(), overall.mean(), within.mean(), np.median(contrasts)
    print("{}: scored {:.4f}, overall {:.4f}, within types {:.4f}, contrasts {:.4f}".format(method, *scores))


def score_runs(cluster: LocalCluster, directory: Path) -> None:
    measured, cells = read_measured_genes(directory)
    client, receiver = fedmatch.Client(cluster.directory), get_node_directory(cluster.directory, "protein")
    run_id = client.wait_for_run(client.submit_run(*SIDES, links=directory / "links.csv").run_id).run_id
    genes = measured.columns.tolist()
    if hasattr(client, "impute_proteins"):
        from fedmatch.releases.selection import create_selection

        client.impute_genes(run_id)
        result = load_result(receiver, run_id, selection=create_selection(genes))
        print_scores("profiles", result.obsm["match_imputed"], measured, cells)
    for start in range(0, len(genes), 100):
        client.impute_genes(run_id, genes[start : start + 100])
    print_scores("by name", load_result(receiver, run_id).obsm["match_imputed"], measured, cells)


def main() -> None:
    directory = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as name, warnings.catch_warnings(action="ignore"):
        cluster = LocalCluster.create(Path(name) / "cluster", SIDES, 1, 1, NodeConfig())
        for side in SIDES:
            genes = tuple(pd.read_csv(directory / "links.csv")["gene"])
            options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor", extra_genes=genes)
            layout = load_layout(get_node_directory(cluster.directory, side))
            register_dataset(layout, "cells", str(directory / f"{side}.h5ad"), options, thread_count=4)
        start_cluster(cluster)
        try:
            score_runs(cluster, directory)
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
