"""Further prototypes for journal/bug-threshold-limits.md. Run it from the repository's root with PYTHONPATH=."""

import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from fedmatch.datasets.sources.formats import open_source
from tests.datasets.preparation.fixtures import pool_features
from tests.privacy.cohorts import create_rna_cells, get_donors, get_expression
from tests.privacy.figures import correlate
from tests.privacy.test_threshold_limits import GENES, count_types, get_shared_means, prepare_cells


def print_rounded_compositions(directory):
    counts = [count_types(directory, seed) for seed in range(50, 56)]
    for step in (1.1, 1.25, 2):
        changes, correlations, shares = [], [], []
        for before, after, composition in counts:
            rounded = step ** np.floor(np.log([before, after]) / np.log(step))
            changes.append(np.any(rounded[0] != rounded[1]))
            correlations.append(correlate(rounded[0] - rounded[1], composition))
            shares.append(1 - rounded[0].sum() / before.sum())
        print(f"step {step}: {np.mean(shares):.0%} withheld, {sum(changes)} of 6 change, r <= {max(correlations):.2f}")


def print_renamed_donors(directory):
    cells = create_rna_cells(51, cells_per_donor=200)
    is_donor, expression = get_donors(cells) == 0, get_expression(cells, GENES)
    deviation = expression[is_donor].mean(axis=0) - expression[~is_donor].mean(axis=0)
    other_means, means = get_shared_means(prepare_cells(directory, cells[~is_donor])).mean(axis=1), []
    hashes = prepare_cells(directory, cells).cell_hashes
    for index in range(12):
        cells.obs["donor"] = cells.obs["donor"].cat.rename_categories({cells.obs["donor"].iloc[0]: f"alias-{index}"})
        means.append(get_shared_means(prepare_cells(directory, cells)).mean(axis=1))
    for count in (1, 2, 3, 6, 12):
        estimates = np.reshape(means, (-1, count, len(GENES))).mean(axis=1) - other_means
        print(f"{count} ids: r = {np.mean([correlate(estimate, deviation) for estimate in estimates]):.2f}")
    for name, variant in (("renamed", cells), ("renamed, without the first gene", cells[:, 1:])):
        print(f"{name}: {np.isin(prepare_cells(directory, variant).cell_hashes, hashes).mean():.0%} recognized")


def print_component_regression(directory):
    """With under 256 features, estimate the noise of the means from the components, which have none."""
    dataset = prepare_cells(directory, create_rna_cells(53)[:, :138])
    indices = np.array([dataset.feature_names.index(gene) for gene in GENES])
    with open_source(dataset.source_path, "rna") as source:
        plain = pool_features(replace(dataset, metacell_clusters=None), source, indices).values.T
    noisy = get_shared_means(dataset).T
    design = np.column_stack([dataset.metacell_components[: len(noisy)], np.ones(len(noisy))])
    residuals = noisy - design @ np.linalg.lstsq(design, noisy, rcond=None)[0]
    weights = np.equal.outer(np.unique(dataset.metacell_clusters), dataset.metacell_clusters)
    offsets, estimates = weights @ (noisy - plain), weights @ residuals
    print(f"regression explains {correlate(offsets.ravel(), estimates.ravel()) ** 2:.1%} of the clusters' noise")


with tempfile.TemporaryDirectory() as name:
    for print_figures in (print_rounded_compositions, print_renamed_donors, print_component_regression):
        print_figures(Path(name))
