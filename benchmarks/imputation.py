"""Compares imputed genes with the mean of the transferred label, on cells that were measured in both modalities.

Usage: python -m benchmarks.imputation [--data DIRECTORY] [--seeds N]
The last line of the output is JSON.
"""

import argparse
import json
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

from benchmarks import DATA_DIRECTORY
from fedmatch import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory, write_open_policy
from fedmatch.links.resolve import read_links
from fedmatch.protocol.releases import MAX_GENE_COUNT
from fedmatch.protocol.spec import SIDES
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.config import NodeConfig

CASES = ("teaseq", "teaseq_shifted")
"""In the second case no cell is at both sites, so a cell's own measurement cannot be in its pool."""
MIN_DETECTION_RATE = 0.05


def read_measured_genes(data_directory: Path) -> pd.DataFrame:
    """Return the log-normalised unlinked genes that are detected in at least `MIN_DETECTION_RATE` of the cells."""
    counts = anndata.read_h5ad(data_directory / "teaseq" / "rna.h5ad").to_df().astype(float)
    totals = counts.sum(axis=1)
    values = np.log1p(counts.div(totals / totals.mean(), axis=0))
    linked_genes = [gene for _, gene in read_links(data_directory / "teaseq" / "links.csv")]
    return values.loc[:, (counts > 0).mean() >= MIN_DETECTION_RATE].drop(columns=linked_genes, errors="ignore")


def read_labels(case_directory: Path, side: str) -> pd.Series:
    return pd.read_csv(case_directory / f"{side}_labels.csv", index_col="cell")["label"]


@contextmanager
def start_sites(case_directory: Path) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as name:
        paths = {"protein": case_directory / "protein.h5ad", "rna": Path(name) / "rna.h5ad"}
        rna = anndata.read_h5ad(case_directory / "rna.h5ad")
        rna.obs["label"] = read_labels(case_directory, "rna")
        rna.write_h5ad(paths["rna"])
        cluster = LocalCluster.create(Path(name) / "cluster", SIDES, 1, 1, NodeConfig())
        genes = tuple(gene for _, gene in read_links(case_directory / "links.csv"))
        for side in SIDES:
            layout, options = (
                load_layout(get_node_directory(cluster.directory, side)),
                PrepareOptions(side, extra_genes=genes),
            )
            write_open_policy(layout.directory, min_metacell_donors=1)
            register_dataset(layout, "cells", str(paths[side].absolute()), options, thread_count=1)
        start_cluster(cluster)
        try:
            yield cluster
        finally:
            cluster.stop_processes()


def run_releases(cluster: LocalCluster, case_directory: Path, genes: list[str], seed: int) -> anndata.AnnData:
    client = Client(cluster.directory)
    run_id = client.wait_for_run(client.submit_run(*SIDES, links=case_directory / "links.csv", seed=seed).run_id).run_id
    client.transfer_labels(run_id, "label")
    for start in range(0, len(genes), MAX_GENE_COUNT):
        client.impute_genes(run_id, genes[start : start + MAX_GENE_COUNT])
    return load_result(get_node_directory(cluster.directory, "protein"), run_id)


def score_result(result: anndata.AnnData, measured: pd.DataFrame, case_directory: Path) -> dict[str, float]:
    """Score both predictions on the labelled cells. A suppressed value counts as 0."""
    labels, rna_labels = result.obs["match_label"].dropna().astype(str), read_labels(case_directory, "rna")
    label_means = measured.loc[rna_labels.index].groupby(rna_labels).mean().loc[labels].set_axis(labels.index)
    imputed, expected = result.obsm["match_imputed"].loc[labels.index].fillna(0), measured.loc[labels.index]
    correlations, label_correlations = imputed.corrwith(expected).fillna(0), label_means.corrwith(expected).fillna(0)
    is_correct = result.obs["match_label"].astype(str) == read_labels(case_directory, "protein")[result.obs_names]
    return {
        "imputed_correlation": correlations.mean(),
        "label_mean_correlation": label_correlations.mean(),
        "better_gene_share": (correlations > label_correlations).mean(),
        "labelled_cell_share": len(labels) / result.n_obs,
        "label_accuracy": is_correct.mean(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=DATA_DIRECTORY)
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    measured = read_measured_genes(arguments.data)
    report: dict[str, object] = {"gene_count": measured.shape[1]}
    for case in CASES:
        directory, genes = arguments.data / case, measured.columns.tolist()
        with start_sites(directory) as cluster:
            results = [run_releases(cluster, directory, genes, seed) for seed in range(arguments.seeds)]
        scores = pd.DataFrame([score_result(result, measured, directory) for result in results])
        print(f"{case}, one row for each seed\n{scores.round(4).to_string()}")
        report[case] = scores.mean().round(4).to_dict()
    print(json.dumps(report))


if __name__ == "__main__":
    main()
