"""Compare matchings of sampled and of full preparations, under the default floor. See prepare-sampling.md.

Run it from the repository as `python -m journal.experiments.sampled_accuracy DIRECTORY`. It reuses the datasets there.
The cohort `donors` is `balanced` with 200 donors, and `rare` is `balanced` with six types of 0.01 to 0.1%.
`unsampled` is the accuracy among the cells outside both samples, which are 96% of a site of 30 million.
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.sparse import csr_array

from benchmarks.accuracy.runs import match_datasets
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import denoising, fitting, model, prepare, sampling
from fedmatch.datasets.prepared import load_dataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.links.resolve import resolve_links
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Parameters, Spec
from fedmatch.synthetic import biology, cohort, measurement, paired, truth
from fedmatch.synthetic.scoring import score_cells
from fedmatch.synthetic.sites import SyntheticSite, get_panel

RARE_SHARES = [1e-4, 2e-4, 3e-4, 5e-4, 7e-4, 1e-3]
COMPARED_COLUMNS = "accuracy", "unsampled", "balanced", "rare", "rare_unsampled"
generate_proportions = biology.generate_proportions
has_local_population = fitting._has_local_population


def generate_rare_proportions(seed, panel):
    shares = generate_proportions(seed, panel)
    shares[np.argsort(shares)[: len(RARE_SHARES)]] = RARE_SHARES
    return shares / shares.sum()


def describe_site(name, side, cell_count, seed):
    for module in (cohort, measurement, paired):
        module.DONOR_COUNT = 200 if name == "donors" else 8
    paired.generate_proportions = generate_rare_proportions if name == "rare" else generate_proportions
    return SyntheticSite(side, cell_count, seed, seed, "balanced" if name in ("donors", "rare") else name)


class GeneratedCells(CellSource):
    def __init__(self, site):
        super().__init__()
        self.side, self.cell_count, self.column_names = site.side, site.cell_count, ("donor",)
        self._cohort, self._blocks = truth.create_cohort(site), {}
        self._biology = biology.generate_biology(site.biology_seed, site.scenario)
        is_protein = site.side == "protein"
        self.feature_names = tuple(get_panel(site.scenario).marker_names if is_protein else self._biology.gene_names)

    def read_rows(self, start, stop):
        if (start, stop) not in self._blocks:
            measure = measurement.measure_markers if self.side == "protein" else measurement.measure_transcripts
            cells = self._cohort.generate_cells(start, min(stop, self.cell_count))
            counts = measure(self._biology, self._cohort, cells)
            shape = len(cells.ids), len(self.feature_names)
            self._blocks[start, stop] = counts if self.side == "protein" else csr_array(counts, shape)
        return self._blocks[start, stop].astype(np.float32)

    def read_cell_names(self):
        return pa.array(np.arange(self.cell_count)).cast(pa.string())

    def read_column(self, name):
        return pd.Categorical(self._cohort.generate_cells(0, self.cell_count).donors)

    def read_coordinates(self):
        return None


def prepare_site(arguments, item):
    """A variant is `full`, `all` cells with approximate landmarks, or the sampled cells for each meta-cell.

    `refit` is 20 of those. Like `full`, it fits again for any local cell.
    """
    name, seed, side = item
    site = describe_site(name, side, arguments.cells, seed)
    source = GeneratedCells(site)
    options = PrepareOptions(
        side, arguments.metacells, 10, 3, "donor", "counts", mixes_lineages=True, lineages=truth.list_lineages(site)
    )
    for variant in arguments.variants:
        sampling._MIN_SAMPLE_SIZE = 0
        sampling._SAMPLED_CELLS_PER_FLOOR = int({"full": 10**7, "all": 10**7, "refit": 20}.get(variant, variant)) / 10
        fitting._has_local_population = (lambda *_: True) if variant in ("full", "refit") else has_local_population
        model.denoise_cells = lambda *items, is_exact, variant=variant: denoising.denoise_cells(
            *items, is_exact=variant == "full"
        )
        if not (directory := arguments.directory / f"{name}-{seed}-{side}-{variant}").exists():
            prepare.prepare_dataset(
                source, directory, options, thread_count=arguments.threads, site_secret=bytes([seed])
            )


def select_partners(matching, is_selected):
    """The last cell stays, so that `score_cells` knows every meta-cell."""
    labels, metacells, pair_metacells = matching
    rows = np.append(np.flatnonzero(is_selected[:-1]), len(labels) - 1)
    return labels[rows], metacells[rows], pair_metacells


def score_pair(arguments, item):
    name, seed, variant = item
    datasets = {side: load_dataset(arguments.directory / f"{name}-{seed}-{side}-{variant}") for side in SIDES}
    sites = {side: describe_site(name, side, arguments.cells, seed) for side in SIDES}
    labels = {side: truth.generate_labels(sites[side])[datasets[side].cell_order] for side in SIDES}
    features = (datasets[side].linkable_features for side in SIDES)
    links, records = resolve_links(*features, truth.get_links(sites["rna"].scenario)).links, []
    for run_seed in range(arguments.runs):
        results = match_datasets(
            datasets,
            Spec(
                *(datasets[side].digest for side in SIDES), links, Parameters(seed=run_seed, accept_inconclusive=True)
            ),
        )
        if isinstance(results, str):
            print("failed:", *item, results[:200])
            continue
        for side, partner in PARTNER_SIDES.items():
            sizes = np.diff(datasets[partner].metacell_offsets)
            matching = labels[partner], np.repeat(np.arange(len(sizes)), sizes), results[partner]["pair_metacells"]
            scores, counts = score_cells(labels[side], results[side]["pair"], *matching), np.bincount(labels[side])
            recalls = np.bincount(labels[side], scores) / np.maximum(counts, 1)
            is_rare = (counts > 0) & (counts < 0.001 * len(scores))
            own, others = (datasets[item].is_duplicate | (variant in ("full", "all")) for item in (side, partner))
            unsampled = score_cells(labels[side][own], results[side]["pair"][own], *select_partners(matching, others))
            unsampled_labels = labels[side][own]
            unsampled_sums = np.bincount(unsampled_labels, np.nan_to_num(unsampled), len(counts))
            unsampled_recalls = unsampled_sums / np.maximum(np.bincount(unsampled_labels, minlength=len(counts)), 1)
            records.append(
                {
                    "cohort": name,
                    "side": side,
                    "seed": seed,
                    "variant": variant,
                    "accuracy": scores.mean(),
                    "unsampled": np.nanmean(unsampled),
                    "wrong": ((results[side]["pair"] >= 0) * (1 - scores)).mean(),
                    "balanced": recalls[counts > 0].mean(),
                    "rare": recalls[is_rare].mean() if is_rare.any() else np.nan,
                    "rare_unsampled": unsampled_recalls[is_rare].mean() if is_rare.any() else np.nan,
                    "local": 1 - datasets[side].shared_cell_count / len(scores),
                    "largest": np.diff(datasets[side].metacell_offsets).max(),
                }
            )
    return records


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cohorts", nargs="+", default=["balanced", "tumour", "donors", "rare"])
    parser.add_argument("--variants", nargs="+", default=["full", "20"])
    for name, default in {
        "cells": 3_000_000,
        "metacells": 60_000,
        "seeds": 1,
        "runs": 4,
        "processes": 4,
        "threads": 2,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    cohorts = arguments.cohorts, range(1, arguments.seeds + 1)
    with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
        list(
            executor.map(
                partial(prepare_site, arguments), sorted(product(*cohorts, SIDES), key=lambda item: item[2] != "rna")
            )
        )
        parts = executor.map(partial(score_pair, arguments), product(*cohorts, arguments.variants))
        table = pd.DataFrame([record for part in parts for record in part])
    print(table.drop(columns="seed").groupby(["cohort", "side", "variant"]).mean().round(4).to_string())
    means = table.groupby(["variant", "cohort", "side", "seed"])[list(COMPARED_COLUMNS)].mean()
    print(means.round(3).to_string())
    for reference in arguments.variants[:-1]:
        differences = (means.loc[arguments.variants[-1]] - means.loc[reference]).groupby(["cohort", "side"])
        print(f"{arguments.variants[-1]} minus {reference}\n", differences.agg(["mean", "sem"]).round(4).to_string())


if __name__ == "__main__":
    main()
