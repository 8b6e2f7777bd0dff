"""Recovers a changed donor from the difference of two datasets, over cohorts and site secrets. See ../cohort-noise.md.

Usage, in the repository: PYTHONPATH=. python journal/experiments/cohort_noise.py [FIRST_SEED COHORT_COUNT]
"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from unittest import mock

import pandas as pd

from fedmatch.datasets.preparation import noise
from fedmatch.system import count_cores
from tests.privacy.cohorts import create_rna_cells, create_unequal_cell_counts
from tests.privacy.test_dataset_differences import score_secrets

SECRET_COUNT = 4
CELL_COUNTS = {
    "4 donors": create_unequal_cell_counts(4, 1600),
    "6 donors": create_unequal_cell_counts(6, 1600),
    "9 donors": create_unequal_cell_counts(9, 1800),
    "20 donors": create_unequal_cell_counts(20, 3000),
    "eightfold donor": [640, *create_unequal_cell_counts(25, 2000)],
}


def measure_cohort(name, seed, multiple):
    cell_counts = CELL_COUNTS[name]
    cells = create_rna_cells(seed, len(cell_counts), cell_counts)
    donor = cells.obs["donor"].iloc[0 if name == "eightfold donor" else seed % len(cell_counts)]
    secrets = [f"{seed} {index}".encode() for index in range(SECRET_COUNT)]
    with tempfile.TemporaryDirectory() as directory, mock.patch.object(noise, "_COHORT_MULTIPLE", multiple):
        return [(name, multiple, score) for score in score_secrets(Path(directory), cells, donor, secrets)]


if __name__ == "__main__":
    first_seed, count = map(int, sys.argv[1:] or (2000, 32))
    cases = product(CELL_COUNTS, range(first_seed, first_seed + count), (0, noise._COHORT_MULTIPLE))
    with ProcessPoolExecutor(count_cores()) as executor:
        rows = [row for rows in executor.map(measure_cohort, *zip(*cases, strict=True)) for row in rows]
    scores = pd.DataFrame(rows, columns=["cohort", "multiple", "r"]).groupby(["cohort", "multiple"], sort=False)["r"]
    print(scores.agg(["size", "mean", "max"]).round(2).assign(above_limit=scores.agg(lambda r: (r > 0.6).sum())))
