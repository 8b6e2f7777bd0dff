"""Compares ways to label a cell from the pairs' labels, on the real datasets in both directions.

"pair auroc" ranks the errors of the pair's label by `match_score` times that label's share of the vote.

Usage: python -m journal.experiments.label_vote DATA_DIRECTORY CACHE_DIRECTORY [SEED]
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.spatial import cKDTree

from benchmarks.accuracy.datasets import REAL_DATASETS
from benchmarks.accuracy.inputs import Input, InputCache
from benchmarks.accuracy.metrics import compute_auroc
from fedmatch.links.resolve import resolve_links
from fedmatch.method.in_process import run_rounds
from fedmatch.method.site.model import SiteModel
from fedmatch.numerics.embedding import CellEmbedder
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, Spec
from fedmatch.releases.columns import label_metacells


def normalize_rows(rows):
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-9)


def convert_to_shares(votes):
    return votes / np.maximum(votes.sum(1, keepdims=True), 1e-9)


def sum_groups(groups, values, count):
    return np.stack([np.bincount(groups, column, count) for column in values.T], 1)


def generate_votes(own, scores, embedding, metacells, neighbors):
    """Yield each variant's name and votes. `own` has a one-hot row for each cell's pair label."""
    directions, weighted = normalize_rows(embedding), own * scores[:, None]
    yield "pair", own
    nearest = cKDTree(directions).query(directions, 50, workers=4)[1]
    for count in (15, 50):
        yield f"{count} nearest cells", own[nearest[:, :count]].sum(1)
    totals = sum_groups(metacells, weighted, len(neighbors))
    yield "own meta-cell", totals[metacells]
    for count in (4, 15):
        shares = convert_to_shares(totals + totals[neighbors[:, :count]].sum(1))[metacells]
        yield f"{count} graph neighbours", shares
        yield f"{count} graph neighbours, own 0.25", 0.75 * shares + 0.25 * own
    counts = sum_groups(metacells, own, len(neighbors))
    yield "15 graph neighbours, unweighted", (counts + counts[neighbors].sum(1))[metacells]
    centres = normalize_rows(sum_groups(metacells, directions, len(neighbors)))
    candidates = np.column_stack([np.arange(len(neighbors)), neighbors])[metacells]
    cosines = np.maximum(np.einsum("cd,cnd->cn", directions, centres[candidates]), 0)
    for power in (4, 16):
        shares = convert_to_shares(np.einsum("cn,cnl->cl", cosines**power, totals[candidates]))
        yield f"graph, cosine^{power}", shares
        yield f"graph, cosine^{power}, own 0.25", 0.75 * shares + 0.25 * own
    groups = metacells * 256 // len(neighbors)
    cosines = np.maximum(directions @ normalize_rows(sum_groups(groups, directions, 256)).T, 0).astype(float)
    for power in (8, 16, 32):
        shares = convert_to_shares(cosines**power @ sum_groups(groups, weighted, 256) * 1e30)
        yield f"landmarks, cosine^{power}", shares
        yield f"landmarks, cosine^{power}, own 0.25", 0.75 * shares + 0.25 * own


def score_dataset(name, cache, seed):
    for side in SIDES:
        if not cache.has_input(Input(name, side)):
            cache.prepare_input(Input(name, side), 3)
    inputs = {side: cache.load_input(Input(name, side)) for side in SIDES}
    protein, rna = (inputs[side].dataset for side in SIDES)
    links = resolve_links(protein.linkable_features, rna.linkable_features, inputs["rna"].links).links
    spec = Spec(protein.digest, rna.digest, links, Parameters(seed=seed))
    models = {side: SiteModel(inputs[side].dataset, side, spec) for side in SIDES}
    states, reports = run_rounds(models, spec.parameters)
    if reports[-1].failure:
        print(f"{name} is left out: {reports[-1].failure}")
        return
    results = {side: models[side].compute_result(states[side]) for side in SIDES}
    for side in REAL_DATASETS[name].scored_sides:
        sender, (dataset, truth, _), result = inputs[PARTNER_SIDES[side]], inputs[side], results[side]
        codes, names = pd.factorize(sender.labels)
        column = label_metacells(sender.dataset, "label", names, codes, None)
        values, labels = column.values, column.metacell_codes[results[PARTNER_SIDES[side]]["pair_metacells"]]
        own = np.eye(len(values) + 1)[np.append(labels, -1)[result["pair"]], :-1]
        scores, is_shared = result["score"].astype(float), np.isin(truth, sender.labels) & (truth != "unlabelled")
        metacells = np.repeat(np.arange(dataset.metacell_count), np.diff(dataset.metacell_offsets))
        embedding, is_labelled = CellEmbedder(dataset, result).embed_cells(np.arange(dataset.cell_count)), own.any(1)
        for variant, votes in generate_votes(own, scores, embedding, metacells, np.array(dataset.neighbors)):
            is_correct, is_ranked = is_labelled & (np.array(values)[votes.argmax(1)] == truth), is_shared & is_labelled
            agreements, is_pair_correct = (
                (convert_to_shares(votes) * own).sum(1),
                np.array(values)[own.argmax(1)] == truth,
            )
            yield {
                "dataset": name,
                "side": side,
                "variant": variant,
                "accuracy": is_correct[is_shared].mean(),
                "recall": pd.Series(is_correct[is_shared]).groupby(truth[is_shared]).mean().mean(),
                "pair auroc": compute_auroc((agreements * scores)[is_ranked], is_pair_correct[is_ranked]),
            }


if __name__ == "__main__":
    cache, seed = InputCache(Path(sys.argv[1]), Path(sys.argv[2])), int((sys.argv[3:] or [0])[0])
    table = pd.DataFrame(row for name in REAL_DATASETS for row in score_dataset(name, cache, seed))
    metrics = ["accuracy", "recall", "pair auroc"]
    print(table.pivot_table(metrics, "variant", "side", sort=False).round(3).to_string())
    print(table[table.side == "protein"].pivot_table("accuracy", "variant", "dataset", sort=False).round(3).to_string())
