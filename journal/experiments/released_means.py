"""Counts the usable features of the tumour datasets under the default floor, and their distorted population means.

Usage: PYTHONPATH=. python journal/experiments/released_means.py
The rules were chosen on the even genes and the markers of `mibi_dcis`. Each seed is another site secret. A mean is
distorted if it is over twice or under half the plain mean of the population's cells, and one of them exceeds a limit.
"""

import hashlib
import itertools
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks import DATA_DIRECTORY
from benchmarks.accuracy.datasets import STATED_SCALES
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import expand_block
from fedmatch.datasets.preparation.normalization import get_normalization, read_normalized_blocks
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.formats import open_source
from fedmatch.releases.gene_quality import SharedPopulations, compute_predictabilities
from tests.datasets.preparation.fixtures import pool_features

SOURCES = [("mibi_dcis", "rna"), ("mibi_dcis", "protein"), ("mibi_breast", "protein")]
LINEAGES = ("T", "B", "myeloid", "epithelial", "endothelial", "stromal")


def score_flags(flags, values, metacells, shared, dataset):
    """Return the best correlation of a donor's deviation with a population's flags, and with their counts."""
    is_shared, is_partial = metacells >= 0, ~flags.all(axis=1)
    values, donors = values[is_shared][:, is_partial], dataset.restore_input_order(dataset.cell_donors)[is_shared]
    flags, populations = flags[is_partial].astype(int), shared.indices[metacells[is_shared]]

    def score_estimate(estimate, rows):
        own_rows = (rows & (donors == donor) for donor in np.flatnonzero(np.bincount(donors[rows]) >= 5))
        deviations = [values[own].mean(axis=0) - values[rows & ~own].mean(axis=0) for own in own_rows]
        table = np.vstack([estimate, *deviations, *np.abs(deviations)])
        return np.abs(np.corrcoef(table)[0, 1:]).max(initial=0) if np.ptp(estimate) and deviations else 0

    scores = [score_estimate(column, populations == index) for index, column in enumerate(flags.T)]
    return np.round([np.median(scores), max(scores), score_estimate(flags.sum(axis=1), donors >= 0)], 2)


def measure_features(name, side, seed, donor_floor):
    path, scale = DATA_DIRECTORY / name / f"{side}.h5ad", STATED_SCALES.get((name, side))
    options = PrepareOptions(
        side,
        donor_column="donor",
        min_metacell_donors=donor_floor,
        mixes_lineages=donor_floor > 1,
        value_scale=scale,
        lineages=LINEAGES + ("NK",) * (side == "rna"),
    )
    with tempfile.TemporaryDirectory() as directory, open_source(path, side, value_scale=scale) as source:
        secret, features = hashlib.sha256(bytes([seed])).digest(), np.arange(len(source.feature_names))
        dataset = prepare_dataset(path, Path(directory) / "dataset", options, thread_count=1, site_secret=secret)
        pooled, shared = pool_features(dataset, source, features), SharedPopulations.read_dataset(dataset)
        blocks = read_normalized_blocks(source, get_normalization(dataset), features, Workers())
        values = np.vstack([expand_block(block, len(features)) for _, block in blocks])
        metacells = dataset.find_contributing_metacells()
    measured = pd.DataFrame(values[metacells >= 0]).groupby(shared.indices[metacells[metacells >= 0]]).mean().values.T
    released, sums = map(np.array, zip(*map(shared.sum_values, pooled.values), strict=True))
    upper, has_value = np.maximum(measured, released), ~pooled.is_omitted & (np.ptp(released, axis=1) > 0)[:, None]
    is_distorted, is_unflagged = (
        (upper > 2 * np.minimum(measured, released)) & has_value,
        ~pooled.is_suppressed & (np.ptp(released, axis=1) > 0),
    )
    if donor_floor > 1:
        print(name, side, seed, score_flags(pooled.is_omitted, values, metacells, shared, dataset))
    columns = {
        "features": True,
        "unflagged": is_unflagged,
        "usable": is_unflagged & (compute_predictabilities(sums, pooled.deviations, shared) >= 2),
        "their distorted over 0.5": ((upper > 2 * np.minimum(measured, released)) & (upper > 0.5)).sum(axis=1)
        * is_unflagged,
        "in the map": has_value.any(axis=1),
        "values": has_value.sum(axis=1),
        "distorted over 0.5": (is_distorted & (upper > 0.5)).sum(axis=1),
        "distorted over 1": (is_distorted & (upper > 1)).sum(axis=1),
    }
    is_held_out = features % 2 == 1 if side == "rna" else np.full(len(features), name == "mibi_breast")
    return pd.DataFrame(columns).assign(floor=donor_floor, source=f"{name} {side}", held_out=is_held_out, seed=seed)


if __name__ == "__main__":
    cases = [(*source, *rest) for source, rest in itertools.product(SOURCES, [(0, 1), (0, 3), (1, 3), (2, 3)])]
    with ProcessPoolExecutor(4) as pool:
        table = pd.concat(pool.map(measure_features, *zip(*cases, strict=True)))
    print(table.groupby(["floor", "source", "held_out", "seed"]).sum().to_string())
