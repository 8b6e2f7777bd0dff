"""Scores variants of gene imputation and label transfer. Run: python -m journal.experiments.release_variants"""

import numpy as np
import pandas as pd
from fedmatch.cluster.nodes import get_node_directory
from fedmatch.site.aggregation import Aggregator
from fedmatch.site.annotations import open_verified_source
from fedmatch.site.layout import load_layout
from fedmatch.site.pooling import smooth_values
from fedmatch.site.transfer import impute_genes

from benchmarks.imputation import CASES, DATA_DIRECTORY, read_labels, read_measured_genes, run_releases, start_sites
from fedmatch.site.storage.results import load_stored_result


def compare_variants(case, measured):
    directory, genes = DATA_DIRECTORY / case, measured.columns.tolist()
    with start_sites(directory) as cluster:
        result = run_releases(cluster, directory, genes[:1], 0)
        run_id, rna_directory = result.uns["match"]["run_id"], get_node_directory(cluster.directory, "rna")
        rna, protein = (
            load_stored_result(rna_directory, run_id),
            load_stored_result(rna_directory.parent / "protein", run_id),
        )
        with open_verified_source(load_layout(rna_directory), rna.dataset) as source:
            pooled = Aggregator(rna.dataset, source).pool_genes(genes)
        rna_names = np.array(rna.dataset.read_cell_names())[rna.dataset.cell_order]
        unpooled = measured.loc[rna_names].groupby(rna.get_cell_metacells()).mean().to_numpy()
        neighbors, own_neighbors = np.array(rna.dataset.neighbors), np.array(protein.dataset.neighbors)
        pair_metacells = rna.get_pair_metacells()
    cells = result.obs[result.obs["match_pair"] >= 0]
    partners, metacells = pair_metacells[cells["match_pair"]], cells["match_metacell"].to_numpy()
    is_scored = cells["match_label"].notna().to_numpy()
    expected = measured.loc[cells.index].reset_index(drop=True)[is_scored]

    def print_score(name, values):
        predicted = pd.DataFrame(np.nan_to_num(values), columns=genes)[is_scored]
        print(f"{case:15} {name:50} {predicted.corrwith(expected).fillna(0).mean():.4f}")

    def average_own_metacell(values, smoothing_count=0):
        means = pd.DataFrame(values).groupby(metacells).mean().reindex(range(len(own_neighbors))).to_numpy()
        for _ in range(smoothing_count):
            means = smooth_values(means, own_neighbors)
        return means[metacells]

    rna_labels = read_labels(directory, "rna")
    label_means = measured.loc[rna_labels.index].groupby(rna_labels).mean()
    print_score("mean of the transferred label", label_means.reindex(cells["match_label"]).to_numpy())
    print_score(
        "mean of the true label", label_means.reindex(read_labels(directory, "protein")[cells.index]).to_numpy()
    )
    print_score("meta-cell mean, no floor", unpooled[partners])
    print_score("meta-cell mean, no floor, smoothed", smooth_values(unpooled, neighbors)[partners])
    embedding = result.obsm["X_match"][result.obs["match_pair"] >= 0]
    for count in range(4):
        print_score(f"pool mean, smoothed {count} times", pooled[partners])
        print_score("  half from the own meta-cell", pooled[partners] + average_own_metacell(pooled[partners]))
        print_score("  half from the own neighbourhood", pooled[partners] + average_own_metacell(pooled[partners], 1))
        centered = embedding - embedding.mean(axis=0)
        gram, values = centered.T @ centered, np.nan_to_num(pooled[partners])
        slopes = np.linalg.solve(gram + 0.1 * gram.trace() / len(gram) * np.eye(len(gram)), centered.T @ values)
        print_score("  half from a ridge regression on the embedding", values + centered @ slopes)
        print_score("  with landmarks (chosen)", impute_genes(pooled, partners, metacells, embedding))
        pooled = smooth_values(pooled, neighbors)

    true_labels = read_labels(directory, "protein")[cells.index].to_numpy()
    votes = pd.get_dummies(cells["match_label"]).astype(float)
    for name, values in {
        "label of the pair": votes.to_numpy(),
        "label with half from the own meta-cell": 0.99 * votes.to_numpy() + average_own_metacell(votes.to_numpy()),
        "label of the own meta-cell": average_own_metacell(votes.to_numpy()),
    }.items():
        is_correct = (votes.columns[values.argmax(axis=1)] == true_labels) & (values.max(axis=1) > 0)
        print(
            f"{case:15} {name:50} accuracy {is_correct.mean():.4f}, unassigned {(values.max(axis=1) == 0).mean():.4f}"
        )
    is_correct = (cells["match_label"].astype(str) == true_labels)[is_scored]
    for name in ("match_score", "match_label_score"):
        scores = cells[name][is_scored]
        print(f"{case:15} accuracy of the top half by {name}: {is_correct[scores >= scores.median()].mean():.4f}")


if __name__ == "__main__":
    for case_name in CASES:
        compare_variants(case_name, read_measured_genes(DATA_DIRECTORY))
