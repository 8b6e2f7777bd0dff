"""Small labelled count matrices, and shortcuts that prepare them."""

import uuid

import anndata
import numpy as np
import pandas as pd

from fedmatch.datasets.floors import PooledFeatures
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.released_means import map_pooled_features
from fedmatch.datasets.preparation.workers import Workers

TYPE_COUNT = 5
LINKABLE_GENES = ["CD4", "CD8A", "CD14", "CD19"]


def generate_counts(cell_count=1000, feature_count=30, seed=0):
    """Return float32 counts of separable cell types with varying size factors, and each cell's type."""
    generator = np.random.default_rng(seed)
    labels = generator.integers(TYPE_COUNT, size=cell_count)
    profiles = generator.lognormal(0, 1, (TYPE_COUNT, feature_count))
    rates = profiles[labels] * generator.lognormal(0, 0.3, (cell_count, 1)) * 300 / feature_count
    return generator.poisson(rates).astype(np.float32), labels


def get_feature_names(feature_count):
    return [*LINKABLE_GENES, *(f"FEATURE{index}" for index in range(feature_count))][:feature_count]


def write_matrix(directory, matrix, cell_names=None, **columns):
    path = directory / f"{uuid.uuid4().hex}.h5ad"
    cell_names = cell_names or [f"cell-{index}" for index in range(matrix.shape[0])]
    observations = pd.DataFrame(columns, index=pd.Index(cell_names, dtype=object))
    features = pd.DataFrame(index=pd.Index(get_feature_names(matrix.shape[1]), dtype=object))
    anndata.AnnData(matrix, observations, features).write_h5ad(path)
    return path


def prepare_file(path, side="protein", thread_count=1, **options):
    output_directory = path.with_name(uuid.uuid4().hex)
    return prepare_dataset(path, output_directory, PrepareOptions(side, **options), thread_count=thread_count)


def prepare_matrix(directory, matrix, side="protein", **options):
    return prepare_file(write_matrix(directory, matrix), side, **options)


def get_members(dataset):
    """Return the input rows of each meta-cell."""
    return np.split(dataset.cell_order, dataset.metacell_offsets[1:-1])


def cap_values(values):
    """Return the `values` of one pool's cells, capped at the third largest along the first axis."""
    return np.minimum(values, np.sort(values, axis=0)[-3])


def compute_purity(dataset, labels):
    """Return the mean share of a cell's meta-cell that has the cell's label."""
    return sum(np.square(np.bincount(labels[rows])).sum() / len(rows) for rows in get_members(dataset)) / len(labels)


def pool_features(dataset, source, feature_indices, thread_count=1):
    features = map_pooled_features(lambda feature: feature, dataset, source, feature_indices, Workers(thread_count))
    return PooledFeatures(*map(np.concatenate, zip(*features, strict=True)))
