"""Scores imputed genes and markers against measurements, on cells that were measured in both modalities.

Each site gets a random half of the cells, with 8 random donors and the default floors.
Usage: python -m benchmarks.imputation [--data DIRECTORY] [--seeds N]
The last line of the output is JSON.
"""

import argparse
import json
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from unittest import mock

import anndata
import numpy as np
import pandas as pd

from benchmarks import DATA_DIRECTORY
from fedmatch import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.links.resolve import read_links
from fedmatch.protocol.releases import MAX_GENE_COUNT
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Side
from fedmatch.releases.selection import create_selection
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.transport.config import NodeConfig

CASES = ("teaseq", "mimitou")
DONOR_COUNT = 8
MIN_DETECTION_RATE = 0.05
MIN_TYPE_SIZE = 30
_Tables = dict[Side, anndata.AnnData]


def read_cells(directory: Path, seed: int) -> _Tables:
    """Return both modalities of all cells, with their `label`, `donor` and `site`."""
    tables = {side: anndata.read_h5ad(directory / f"{side}.h5ad") for side in SIDES}
    tables["rna"], random = tables["rna"][tables["protein"].obs_names].copy(), np.random.default_rng(seed)
    sites = np.where(random.random(tables["rna"].n_obs) < 0.5, *SIDES)
    donors = [f"donor{index}" for index in random.integers(DONOR_COUNT, size=len(sites))]
    for side, table in tables.items():
        labels = pd.read_csv(directory / f"{side}_labels.csv", index_col="cell")["label"]
        table.obs = table.obs[[]].assign(label=labels, donor=donors, site=sites)
    return tables


def normalize_counts(counts: pd.DataFrame, side: Side) -> pd.DataFrame:
    """Approximate the normalisation of docs/preparation.md."""
    if side == "rna":
        sizes = counts.sum(axis=1)
        return np.log1p(2 * counts.div(sizes / sizes.mean(), axis=0))
    signals = (counts - counts.quantile(0.02)).clip(lower=0)
    sizes = np.sqrt(signals := signals / signals.mean()).sum(axis=1)
    return np.log1p(2.5 * signals.div(np.sqrt(sizes / sizes.mean()), axis=0))


@contextmanager
def start_sites(tables: _Tables, linked_genes: tuple[str, ...], seed: int) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as name:
        cluster = LocalCluster.create(Path(name) / "cluster", SIDES, 1, 1, NodeConfig())
        for side, table in tables.items():
            table[table.obs["site"] == side].copy().write_h5ad(path := Path(name) / f"{side}.h5ad")
            options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor", extra_genes=linked_genes)
            layout = load_layout(get_node_directory(cluster.directory, side))
            with mock.patch("secrets.token_bytes", Random(f"{side} {seed}").randbytes):  # The secret seeds the noise.
                load_site_secret(layout)
            register_dataset(layout, "cells", str(path), options, thread_count=1)
        start_cluster(cluster)
        try:
            yield cluster
        finally:
            cluster.stop_processes()


def score_values(imputed: pd.DataFrame, measured: pd.DataFrame, cells: pd.DataFrame) -> dict[str, float]:
    """Return mean correlations over the features. A withheld one scores 0. `cells` has `label` and `depth`."""
    imputed, design = imputed[measured.columns].fillna(0), pd.get_dummies(cells, dtype=float).to_numpy()
    residuals = [values - design @ np.linalg.lstsq(design, values)[0] for values in (imputed, measured)]
    labels = cells["label"].where(cells["label"].map(cells["label"].value_counts()) >= MIN_TYPE_SIZE)
    imputed_means, means = (values.groupby(labels).mean() for values in (imputed, measured))
    contrasts = [
        (imputed_means.iloc[first] - imputed_means.iloc[second]).corr(means.iloc[first] - means.iloc[second])
        for first, second in zip(*np.triu_indices(len(means), 1), strict=True)
    ]
    return {
        "overall": imputed.corrwith(measured).fillna(0).mean(),
        "within_types": residuals[0].corrwith(residuals[1]).fillna(0).mean(),
        "median_contrast": float(np.median(contrasts)),
    }


def score_case(directory: Path, seed: int) -> Iterator[dict[str, object]]:
    tables, linked_genes = read_cells(directory, seed), tuple(gene for _, gene in read_links(directory / "links.csv"))
    with start_sites(tables, linked_genes, seed) as cluster:
        client = Client(cluster.directory)
        run_id = client.wait_for_run(client.submit_run(*SIDES, links=directory / "links.csv").run_id).run_id
        client.impute_genes(run_id)
        client.impute_proteins(run_id)
        for sender, table in tables.items():
            client.transfer_labels(run_id, "label", sender=sender)
            counts, is_sent = table.to_df().astype(float), table.obs["site"] == sender
            names = counts.columns
            if sender == "rna":
                names = names[((counts[~is_sent] > 0).mean() >= MIN_DETECTION_RATE) & ~names.isin(linked_genes)]
            receiver = get_node_directory(cluster.directory, PARTNER_SIDES[sender])
            selection = create_selection(names) if sender == "rna" else create_selection(markers=names)
            result = load_result(receiver, run_id, selection=selection)
            labels = result.obs["match_label"].dropna().astype(str)
            label_means = normalize_counts(counts[is_sent], sender).groupby(table.obs["label"][is_sent]).mean()
            predictions = {
                "profiles": result.obsm["match_imputed"].set_axis(names, axis=1),
                "label mean": label_means.loc[labels].set_axis(labels.index),
            }
            if sender == "rna":
                for start in range(0, len(names), MAX_GENE_COUNT):
                    client.impute_genes(run_id, names[start : start + MAX_GENE_COUNT])
                predictions["by name"] = load_result(receiver, run_id).obsm["match_imputed"].set_axis(names, axis=1)
            measured = normalize_counts(counts[~is_sent], sender).loc[labels.index, names]
            cells = pd.DataFrame({"label": table.obs["label"].astype(str), "depth": np.log(counts.sum(axis=1))})
            for method, values in predictions.items():
                scores = score_values(values.loc[labels.index], measured, cells.loc[labels.index])
                yield {"sender": sender, "case": directory.name, "method": method, "features": len(names), **scores}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, default=DATA_DIRECTORY)
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    rows = [row for case in CASES for seed in range(arguments.seeds) for row in score_case(arguments.data / case, seed)]
    table = pd.DataFrame(rows).groupby(["sender", "case", "method"]).mean().round(4)
    print(table.to_string())
    print(json.dumps(table.reset_index().to_dict("records")))


if __name__ == "__main__":
    main()
