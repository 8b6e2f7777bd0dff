"""Compares defences against differencing on simulated cohorts. See journal/prepare-differencing.md."""

import tempfile
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import anndata
import numpy as np
import pandas as pd
from scipy.sparse import csr_array, csr_matrix
from sharing_records import create_record

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.writer import write_site
from tests.datasets.preparation.fixtures import pool_features

GENE_COUNT = 98


def simulate_cohort(directory, donor_count, seed, generator):
    write_site(SyntheticSite("rna", 1000 * donor_count, seed, seed), directory / "site.h5ad", thread_count=1)
    cells = anndata.read_h5ad(directory / "site.h5ad")
    counts = csr_matrix(cells.X).astype(np.float32)
    donors = generator.choice(donor_count, len(cells), p=generator.dirichlet([10] * donor_count))
    effects = generator.lognormal(0, 0.6, (donor_count, counts.shape[1]))
    factors = effects[np.repeat(donors, np.diff(counts.indptr)), counts.indices]
    counts.data = np.floor(counts.data * factors + generator.random(counts.nnz)).astype(np.float32)
    cells.X, cells.obs["donor"] = counts, pd.Categorical(donors.astype(str))
    return cells, donors


def compute_near_copy_share(old_metacells, new_metacells):
    """Return the share of the new meta-cells that differ from an old one by one or two cells."""
    is_common = (old_metacells >= 0) & (new_metacells >= 0)
    overlaps = csr_array((np.ones(is_common.sum()), (new_metacells[is_common], old_metacells[is_common]))).tocoo()
    old_sizes, new_sizes = (np.bincount(metacells[metacells >= 0]) for metacells in (old_metacells, new_metacells))
    distances = new_sizes[overlaps.row] + old_sizes[overlaps.col] - 2 * overlaps.data
    return len(set(overlaps.row[(distances > 0) & (distances < 3)])) / len(new_sizes)


def measure_designs(directory, donor_count, seed):
    generator = np.random.default_rng(seed)
    cells, donors = simulate_cohort(directory, donor_count, seed, generator)
    genes = np.sort(np.argsort(-np.asarray((cells.X > 0).sum(axis=0)).ravel())[:GENE_COUNT])

    def prepare_cells(is_included, history=()):
        path = directory / f"{uuid.uuid4().hex}.h5ad"
        cells[is_included].copy().write_h5ad(path)
        options = PrepareOptions("rna", donor_column="donor", min_metacell_donors=3)
        dataset = prepare_dataset(path, path.with_suffix(""), options, thread_count=1, history=history)
        metacells = np.full(len(cells), -1)
        metacells[is_included] = dataset.find_contributing_metacells()
        with open_source(path, "rna") as source:
            return dataset, pool_features(dataset, source, genes).values, metacells

    old, old_values, old_metacells = prepare_cells(donors >= 0)
    sizes = cells.X @ old.size_weights
    values = np.log1p(cells.X[:, genes].toarray() * old.feature_factors[genes] / sizes[:, None])
    deviations = np.array([values[donors == donor].mean(axis=0) for donor in range(donor_count)]) - values.mean(axis=0)
    old_means, history = old_values.mean(axis=1), [create_record(old)]

    def correlate_difference(new_means):
        return np.corrcoef(old_means - new_means, deviations[0])[0, 1]

    plain_means = prepare_cells(donors != 0)[1].mean(axis=1)
    is_kept = ~np.isin(np.arange(old_values.shape[1]), old_metacells[donors == 0])
    is_sampled = generator.random(len(donors)) < generator.uniform(0.3, 1, donor_count)[donors]
    noise_scales = 3 * deviations.std(axis=0) / (donor_count - 1)
    noise = generator.normal(size=GENE_COUNT) * noise_scales
    triples = [[0, *generator.permutation(np.arange(1, donor_count))[:2]] for _ in range(20)]
    triple_deviations = [values[np.isin(donors, triple)].mean(axis=0) - values.mean(axis=0) for triple in triples]
    new, new_values, new_metacells = prepare_cells(donors != 0, history)
    without_one_cell = prepare_cells(np.arange(len(donors)) != np.argmax(old_metacells >= 0), history)[2]
    results = {
        "unprotected": correlate_difference(plain_means),
        "three donors": np.mean([correlate_difference(old_means - deviation) for deviation in triple_deviations]),
        "dropped meta-cells": correlate_difference(old_values[:, is_kept].mean(axis=1)),
        "dropped meta-cells, share kept": is_kept.mean(),
        "subsample": correlate_difference(prepare_cells((donors != 0) & is_sampled)[1].mean(axis=1)),
        "noise": correlate_difference(plain_means - noise),
        "noise, relative size": np.median(noise_scales / old_means),
        "cover": correlate_difference(new_values.mean(axis=1)),
        "cover, share kept": (new_metacells >= 0).sum() / (donors != 0).sum(),
        "near copies after a withdrawal": compute_near_copy_share(old_metacells, new_metacells),
        "near copies without one cell": compute_near_copy_share(old_metacells, without_one_cell),
    }
    try:
        metacells = prepare_cells(donors > 1, [*history, create_record(new)])[2]
    except InputError:
        return results | {"second cover, refused": 1}
    return results | {"second cover, refused": 0, "second cover, share kept": (metacells >= 0)[donors > 1].mean()}


def run_trial(donor_count, seed):
    with tempfile.TemporaryDirectory() as name:
        return measure_designs(Path(name), donor_count, seed)


if __name__ == "__main__":
    donor_counts, seeds = np.repeat([6, 8, 20], 4).tolist(), list(range(4)) * 3
    with ProcessPoolExecutor(12) as executor:
        print(
            pd.DataFrame(executor.map(run_trial, donor_counts, seeds), donor_counts).groupby(level=0).mean().T.round(2)
        )
