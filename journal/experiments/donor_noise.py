"""Measures what the noise and the caps hide, and what they cost. See journal/prepare-noise.md.

Run it from the repository's root: PYTHONPATH=. python journal/experiments/donor_noise.py
"""

import tempfile
import uuid
from pathlib import Path
from unittest.mock import patch

import numpy as np

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import expand_block
from fedmatch.datasets.preparation.normalization import get_normalization, read_normalized_blocks
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.formats import open_source
from fedmatch.numerics.vectors import average_groups
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.writer import write_site
from tests.privacy.cohorts import COMMON_GENES, TYPE_COUNT, create_rna_cells, get_expression


def prepare_file(path, genes=(), secret=b"site", metacell_count=60_000):
    options = PrepareOptions("rna", metacell_count, min_metacell_donors=3, donor_column="donor", extra_genes=genes)
    return prepare_dataset(path, path.with_name(uuid.uuid4().hex), options, thread_count=1, site_secret=secret)


def disable_noise():
    return patch("fedmatch.datasets.preparation.pooling.compute_noise", lambda *arguments: np.zeros(len(arguments[2])))


def pool_genes(directory, cells, genes, secret, metacell_count=60_000):
    cells.copy().write_h5ad(directory / "cells.h5ad")
    dataset = prepare_file(directory / "cells.h5ad", tuple(genes), secret, metacell_count)
    rows = [dataset.linkable_features.index(gene) for gene in genes]
    return dataset, dataset.linkable_values[rows, : dataset.shared_metacell_count]


def measure_differences(directory, donor_count, size_factor):
    """Add and withdraw five donors in turn. They have `size_factor` times the others' mean number of cells."""
    cells = create_rna_cells(donor_count, donor_count + 5, 400 * size_factor + 200)
    donors, random = np.arange(len(cells)) % (donor_count + 5), np.random.default_rng(0)
    sizes = np.r_[random.integers(200, 600, donor_count), [400 * size_factor] * 5]
    is_kept = np.arange(len(cells)) // (donor_count + 5) < sizes[donors]
    cells, donors, secret = cells[is_kept].copy(), donors[is_kept], bytes([donor_count, size_factor])
    expression, correlations = get_expression(cells, COMMON_GENES), []
    dataset, before = pool_genes(directory, cells[donors < donor_count], COMMON_GENES, secret)
    for donor in range(donor_count, donor_count + 5):
        after = pool_genes(directory, cells[(donors < donor_count) | (donors == donor)], COMMON_GENES, secret)[1]
        deviation = expression[donors == donor].mean(axis=0) - expression[donors < donor_count].mean(axis=0)
        correlations.append(np.corrcoef(after.mean(axis=1) - before.mean(axis=1), deviation)[0, 1])
    share = dataset.shared_cell_count / dataset.cell_count
    print(f"{donor_count} donors, x{size_factor}: r {np.mean(correlations):.2f}, shared {share:.3f}")


def measure_types(directory, donor_count, cells_per_donor, metacell_size):
    """Recover three added donors' means in each type, given every meta-cell's composition. Donors differ little."""
    cells, random = create_rna_cells(donor_count, donor_count + 3, cells_per_donor), np.random.default_rng(1)
    donors, types = np.arange(len(cells)) % (donor_count + 3), cells.obs["label"].cat.codes.to_numpy()
    gains = random.lognormal(0, 0.15, (donor_count + 3, len(COMMON_GENES)))
    cells.X[:, -len(COMMON_GENES) :] = random.poisson(np.resize([0.3, 1, 3, 10], len(COMMON_GENES)) * gains[donors])
    expression, metacell_count = get_expression(cells, COMMON_GENES), donor_count * cells_per_donor // metacell_size

    def average_types(values, cell_types):
        return np.array([values[cell_types == index].mean(axis=0) for index in range(TYPE_COUNT)])

    def release_types(rows):
        dataset, means = pool_genes(directory, cells[rows], COMMON_GENES, b"x", metacell_count)
        metacells = dataset.find_contributing_metacells()
        is_shared = (metacells >= 0) & (metacells < means.shape[1])
        return average_types(means.T[metacells[is_shared]], types[rows][is_shared])

    others, correlations = donors < donor_count, []
    before, reference = release_types(others), average_types(expression[others], types[others])
    for rows in (donors == donor for donor in range(donor_count, donor_count + 3)):
        pair = np.array(
            [release_types(others | rows) - before, average_types(expression[rows], types[rows]) - reference]
        )
        residuals = pair - pair.mean(axis=1, keepdims=True)
        correlations.append([np.corrcoef(values.reshape(2, -1))[0, 1] for values in (pair, residuals)])
    type_mean, residual_mean = np.mean(correlations, axis=0)
    print(f"{donor_count} donors, size {metacell_size}: r {type_mean:.2f} by type, {residual_mean:.2f} between types")


def measure_bright_cells(directory):
    """A bright cell is located if its meta-cell has one of the gene's five highest means."""
    cells, genes, random = create_rna_cells(3), COMMON_GENES[:100], np.random.default_rng(0)
    rows = random.permutation(len(cells))[:500].reshape(100, 5)
    cells.X[rows, cells.var_names.get_indexer(genes)[:, None]] = 200
    dataset, means = pool_genes(directory, cells, genes, b"site")
    metacells = dataset.find_contributing_metacells()
    plain = average_groups(get_expression(cells, genes)[metacells >= 0], metacells[metacells >= 0], means.shape[1]).T
    for name, values in (("plain", plain), ("released", means)):
        highest = np.argsort(-values, axis=1)[:, :5]
        print(f"{name} means locate {(metacells[rows][:, :, None] == highest[:, None]).sum()} of 500 bright cells")


def measure_errors(path, metacell_count):
    """Compare the means of genes in at least 5% of the cells with plain means."""
    dataset = prepare_file(path, metacell_count=metacell_count)
    count, metacells = dataset.shared_metacell_count, dataset.find_contributing_metacells()
    with disable_noise():
        capped = prepare_file(path, metacell_count=metacell_count).linkable_values[:, :count]
    features = np.flatnonzero(np.isin(dataset.feature_names, dataset.linkable_features))
    with open_source(path, "rna") as source:
        blocks = read_normalized_blocks(source, get_normalization(dataset), features, Workers())
        values = np.vstack([expand_block(block, len(features)) for _, block in blocks])[metacells >= 0]
    is_common = (values > 0).mean(axis=0) > 0.05
    bias = capped.mean(axis=1)[is_common] / values.mean(axis=0)[is_common] - 1
    expected, actual = (
        average_groups(means[is_common, :count].T, dataset.metacell_clusters, 16)
        for means in (capped, dataset.linkable_values)
    )
    errors = np.abs(actual - expected)[expected > 0.1] / expected[expected > 0.1]
    print(f"{len(values) // count} cells per meta-cell: bias at 10%, 50%, 90% {np.quantile(bias, [0.1, 0.5, 0.9])}")
    print(f"  noise of clusters at 50%, 90% {np.quantile(errors, [0.5, 0.9])}, {len(dataset.donor_names)} donors")


with tempfile.TemporaryDirectory() as name:
    cohorts = [(donor_count, size_factor) for donor_count in (6, 8, 20) for size_factor in (1, 8)]
    for donor_count, size_factor in cohorts:
        measure_differences(Path(name), donor_count, size_factor)
    print("Without noise:")
    with disable_noise():
        for donor_count, size_factor in cohorts:
            measure_differences(Path(name), donor_count, size_factor)
    for cohort in ((5, 400, 50), (8, 400, 10), (8, 400, 50), (20, 150, 50)):
        measure_types(Path(name), *cohort)
    measure_bright_cells(Path(name))
    write_site(SyntheticSite("rna", 20_000, 1, 1, "balanced"), Path(name, "rna.h5ad"), thread_count=1)
    for metacell_count in (2000, 400):
        measure_errors(Path(name, "rna.h5ad"), metacell_count)
