"""Prototypes against the limits of the floors. Run `python -m journal.experiments.threshold_limits`."""

import tempfile
from pathlib import Path

import numpy as np
from scipy.spatial.distance import cdist

from tests.privacy.cohorts import MARKER_GENES, create_rna_cells, get_donors
from tests.privacy.figures import correlate
from tests.privacy.test_threshold_limits import (
    count_types,
    create_bright_cells,
    get_shared_means,
    measure_located_share,
    prepare_cells,
)

RANDOM = np.random.default_rng(0)


def print_withheld_rows(directory):
    """Each dataset withholds a random share of each type's meta-cells."""
    cases = [count_types(directory, seed) for seed in range(50, 56)]
    print("donor's cells, and 10 times the lost rows:", [(int(c.sum()), int(10 * (a - b).sum())) for a, b, c in cases])
    for limit in (0, 0.1, 0.2, 0.4):
        for count in (1, 10):
            scores = []
            for before, after, composition in cases * 100:
                first, second = 1 - RANDOM.uniform(0, limit, (2, count, len(before))).mean(axis=1)
                scores.append(correlate(before * first - after * second, composition))
            print(f"up to {limit:.0%} withheld, mean of {count} preparations: r = {np.mean(scores):.2f}")


def print_content_keys(directory):
    """The smallest hash of a donor's cells replaces its id as the key of the noise."""

    def get_keys(cells):
        dataset = prepare_cells(directory, cells)
        return {dataset.cell_hashes[dataset.cell_donors == donor].min() for donor in range(8)}

    cells = create_rna_cells(51)
    renamed, keys = cells.copy(), get_keys(cells)
    renamed.obs["donor"] = np.char.add("patient-", get_donors(cells).astype(str))
    variants = {
        "renamed": renamed,
        "half of the cells": cells[:1600],
        "one gene less": cells[:, cells.var_names != MARKER_GENES[0]],
    }
    print("keys kept of 8:", {name: len(keys & get_keys(variant)) for name, variant in variants.items()})


def print_larger_metacells(directory):
    cells, bright_rows = create_bright_cells(30)
    for size in (10, 20, 40):
        shares = measure_located_share(prepare_cells(directory, cells, min_metacell_size=size), bright_rows)
        print(f"meta-cells of {size}: located and chance", np.round(shares, 2))
    cells.X = np.minimum(cells.X, np.quantile(cells.X, 0.9, axis=0, method="lower"))
    print(
        "clipped at the 90th percentile:",
        np.round(measure_located_share(prepare_cells(directory, cells), bright_rows), 2),
    )


def print_row_noise(directory):
    """Each run adds noise to 40 links, in units of a link's deviation."""
    links = get_shared_means(prepare_cells(directory, create_rna_cells(54)))[:40].T
    links = links / links.std(axis=0)
    for deviation in (0, 0.5, 1, 2):
        first, second = links + RANDOM.normal(0, deviation, (2, *links.shape))
        print(
            f"noise of {deviation}: {np.mean(cdist(first, second).argmin(axis=1) == np.arange(len(links))):.0%} linked"
        )


with tempfile.TemporaryDirectory() as name:
    for experiment in (print_withheld_rows, print_content_keys, print_larger_metacells, print_row_noise):
        experiment(Path(name))
