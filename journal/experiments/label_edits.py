"""Measures the labels of `mibi_breast`: their agreement with the cells, refusals, and where an edit shows.

Usage: python -m journal.experiments.label_edits DATA_DIRECTORY
"""

import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pandas as pd

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.releases import columns
from fedmatch.releases.interfaces import ReleaseError

TRIAL_COUNT = 200


def compute_labels(dataset, codes):
    """Return the code of each meta-cell's label, or None if the column is refused."""
    try:
        column = columns.label_metacells(dataset, "", range(codes.max() + 1), codes, dataset.cell_donors)
    except ReleaseError:
        return None
    return np.array([*map(int, column.values), -1, -1])[column.metacell_codes]


def measure_edits(dataset, metacells, generator):
    codes = generator.integers(0, 2, dataset.cell_count)
    labels, is_at_edit = compute_labels(dataset, codes), []
    for cell in generator.choice(np.flatnonzero(metacells >= 0), TRIAL_COUNT):
        edited_labels = compute_labels(dataset, codes ^ (np.arange(len(codes)) == cell))
        is_at_edit += (np.flatnonzero(edited_labels != labels) == metacells[cell]).tolist()
    return f"{sum(is_at_edit)} of {len(is_at_edit)} changed labels are at the edit, among {len(labels)} meta-cells"


with tempfile.TemporaryDirectory() as name:
    directory, generator = Path(sys.argv[1]) / "mibi_breast", np.random.default_rng(0)
    options = PrepareOptions(
        "protein", min_metacell_donors=3, donor_column="donor", value_scale="intensities", mixes_lineages=True
    )
    dataset = prepare_dataset(directory / "protein.h5ad", Path(name) / "dataset", options, thread_count=2)
    cell_labels = pd.read_csv(directory / "protein_labels.csv", index_col="cell")["label"]
    types = cell_labels[dataset.read_cell_names().to_pylist()].factorize()[0][dataset.cell_order]
    metacells = dataset.find_contributing_metacells()[dataset.cell_order]
    for fraction in (1.0, 0.8):
        with patch.object(columns, "_VOTER_FRACTION", fraction):
            agreement = (compute_labels(dataset, types)[metacells] == types)[metacells >= 0].mean()
            print(f"voter fraction {fraction}: agreement {agreement:.3f}", measure_edits(dataset, metacells, generator))
    for error_rate in (0, 0.05, 0.1, 0.2):
        attributes = generator.integers(0, 2, (TRIAL_COUNT, len(dataset.donor_names)))
        noisy = (row[dataset.cell_donors] ^ (generator.random(len(types)) < error_rate) for row in attributes)
        refused_count = sum(compute_labels(dataset, codes) is None for codes in noisy)
        print(f"attributes with error rate {error_rate}: {refused_count} of {TRIAL_COUNT} refused")
