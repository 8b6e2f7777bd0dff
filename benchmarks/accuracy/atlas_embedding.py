"""Scores the common axes of an atlas by the neighbours of its shared meta-cells."""

from collections.abc import Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np
import pandas as pd
from anndata import AnnData

from benchmarks.accuracy.metrics import UNLABELLED, Metrics
from fedmatch.arrays import Array
from fedmatch.atlas.alignment.shard import align_datasets
from fedmatch.atlas.alignment.site import Embedding, RunAxes, get_shared_populations, summarize_dataset
from fedmatch.atlas.comparison import compare_labels
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.vectors import normalize_rows

MIN_SWAPPED_SHARE = 0.05
"""Two labels are swapped if each has this share of the site's cells."""
_SAMPLE_SIZE = 500
_NEIGHBOR_COUNT, _VOTER_COUNT = 15, 5
Runs = Mapping[tuple[str, str], Mapping[str, RunAxes]]
"""The axes of each run, by the names of the protein and the RNA site, and then by the name of one of them."""


class Site(NamedTuple):
    dataset: PreparedDataset
    labels: Array
    """The labels by cell, in stored order."""

    def label_metacells(self) -> Array:
        metacells = np.repeat(np.arange(self.dataset.metacell_count), np.diff(self.dataset.metacell_offsets))
        return pd.crosstab(metacells, self.labels).idxmax(axis=1).to_numpy(str)[: self.dataset.shared_metacell_count]

    def get_components(self) -> Array:
        return np.array(self.dataset.metacell_components[: self.dataset.shared_metacell_count])


def fit_embeddings(
    sites: Mapping[str, Site], runs: Runs, references: Mapping[str, Embedding]
) -> tuple[dict[str, Embedding], float]:
    """Return the embedding of each site that has a run, and the `axis_shift` from the earlier `references`."""
    axes = {name: [runs[pair][name] for pair in sorted(runs) if name in pair] for name in set().union(*runs)}
    positions = {name: embedding.embed_populations() for name, embedding in references.items()}
    summaries = {name: summarize_dataset(sites[name].dataset, axes[name], positions.get(name)) for name in axes}
    alignments = align_datasets(summaries, list(runs))
    embeddings = {name: Embedding(sites[name].dataset, axes[name], alignments[name]) for name in sorted(axes)}
    return embeddings, float(alignments[min(axes)]["axis_shift"][0])


def _score_neighbors(sites: Sequence[Site], positions: Sequence[Array]) -> Metrics:
    """A mixing of 1 is that of random neighbours of the same type."""
    generator, size = np.random.default_rng(0), min(_SAMPLE_SIZE, int(np.median(list(map(len, positions)))))
    samples = [generator.permutation(len(rows))[:size] for rows in positions]
    points = normalize_rows(np.vstack([rows[sample] for rows, sample in zip(positions, samples, strict=True)]))
    labels = np.concatenate([site.label_metacells()[sample] for site, sample in zip(sites, samples, strict=True)])
    owners = np.repeat(np.arange(len(sites)), list(map(len, samples)))
    sides = np.array([site.dataset.side for site in sites])[owners]
    similarities, is_same, is_labelled = points @ points.T, labels[:, None] == labels, labels != UNLABELLED
    np.fill_diagonal(similarities, -np.inf)
    neighbors = np.argsort(-similarities, axis=1)[:, :_NEIGHBOR_COUNT]
    metrics = {"purity": (labels[neighbors] == labels[:, None])[is_labelled].mean()}
    for name, groups in (("modality mixing", sides), ("site mixing", owners)):
        expected = (is_same & (groups[:, None] != groups)).sum(axis=1) / is_same.sum(axis=1)
        metrics[name] = (groups[neighbors] != groups[:, None]).mean() / expected.mean()
    if (is_voter := (sides[:, None] == sides) & (owners[:, None] != owners)).any():
        voters = labels[np.argsort(-np.where(is_voter, similarities, -np.inf), axis=1)[:, :_VOTER_COUNT]]
        votes = np.array([max(row, key=row.count) for row in voters.tolist()])
        metrics["transfer"] = (votes == labels)[is_labelled & (is_same & is_voter).any(axis=1)].mean()
    return metrics


def _count_outliers(sites: Mapping[str, Site], embeddings: Mapping[str, Embedding]) -> Metrics:
    """Swap two frequent labels of one dataset in the researcher's map, and count how often the report names them."""
    frames = []
    for name in embeddings:
        populations = get_shared_populations(sites[name].dataset)
        counts = pd.crosstab(populations, sites[name].label_metacells())
        labels = counts.idxmax(axis=1).where(2 * counts.max(axis=1) > counts.sum(axis=1))
        shares = counts.sum(axis=1) / len(populations)
        frames.append(pd.DataFrame({"dataset": name, "label": labels.where(labels != UNLABELLED), "share": shares}))
    rows = pd.concat(frames, ignore_index=True).rename(index=str)
    positions = {"X_atlas": np.vstack([embedding.embed_populations() for embedding in embeddings.values()])}

    def list_outliers(labels: pd.Series) -> list[list[str]]:
        return compare_labels(AnnData(obs=rows.assign(label=labels), obsm=positions)).outliers.to_numpy().tolist()

    are_flagged = []
    for name, own in rows.groupby("dataset"):
        shares = own.groupby("label")["share"].sum()
        for first, second in combinations(shares.index[shares >= MIN_SWAPPED_SHARE], 2):
            swapped = (
                rows["label"].replace({first: second, second: first}).where(rows["dataset"] == name, rows["label"])
            )
            are_flagged.append([name, first, second] in list_outliers(swapped))
    false_alarm_count = len({name for name, *_ in list_outliers(rows["label"])})
    counts = len(embeddings), false_alarm_count, len(are_flagged), sum(are_flagged)
    return dict(zip(("datasets", "false alarms", "swaps", "flagged swaps"), counts, strict=True))


def score_embedding(sites: Mapping[str, Site], runs: Runs) -> Metrics:
    """`transfer` is between sites of one modality. The update adds the last RNA site to an atlas of the others."""
    pairwise = pd.DataFrame(
        _score_neighbors(
            [sites[name] for name in axes],
            [(sites[name].get_components() - run.mean) @ run.loadings for name, run in axes.items()],
        )
        for axes in runs.values()
    )
    joining_site = max(rna for _, rna in runs)
    earlier, _ = fit_embeddings(sites, {pair: run for pair, run in runs.items() if joining_site not in pair}, {})
    embeddings, axis_shift = fit_embeddings(sites, runs, earlier)
    positions = [embedding.embed_components(sites[name].get_components()) for name, embedding in embeddings.items()]
    metrics = _score_neighbors([sites[name] for name in embeddings], positions)
    outliers = _count_outliers(sites, embeddings)
    return {"pairwise purity": pairwise["purity"].mean(), **metrics, "axis shift": axis_shift, **outliers}
