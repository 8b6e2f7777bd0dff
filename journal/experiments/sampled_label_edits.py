"""The share of changed labels that are at an edit, as in tests/privacy/test_disclosure.py, with and without a sample.

Usage: python -m journal.experiments.sampled_label_edits
"""

import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import prepare
from fedmatch.releases.columns import label_metacells
from tests.privacy.cohorts import create_rna_cells

EDIT_COUNT, TRIAL_COUNT, COHORT_COUNT = 10, 250, 4
OPTIONS = PrepareOptions("rna", min_metacell_donors=3, donor_column="donor")


def prepare_cohort(directory, seed, cell_count, sample_size):
    create_rna_cells(seed, 8, cell_count // 8).write_h5ad(path := directory / f"{seed}-{cell_count}-{sample_size}.h5ad")
    with patch.object(prepare, "get_sample_size", lambda _: sample_size):
        return prepare.prepare_dataset(path, path.with_suffix(""), OPTIONS, thread_count=1)


def count_changes(dataset, generator):
    """Return the number of changed labels at an edit, and of all."""

    def compute_labels(codes):
        return label_metacells(dataset, "", "ab", codes, dataset.cell_donors, is_cell_column=True).metacell_codes

    metacells = dataset.find_contributing_metacells()[dataset.cell_order]
    before = compute_labels(codes := generator.integers(0, 2, dataset.cell_count))
    is_tied = np.bincount(metacells[metacells >= 0], 2 * codes[metacells >= 0] - 1) == 0
    edited = np.flatnonzero(is_tied & (before == 0))[:EDIT_COUNT]
    codes[[np.flatnonzero((metacells == metacell) & (codes == 0))[0] for metacell in edited]] = 1
    changed = np.flatnonzero((before == 0) & (compute_labels(codes) != 0))
    return np.isin(changed, edited).sum(), len(changed)


with tempfile.TemporaryDirectory() as name:
    for cell_count, sample_size in (3200, 3200), (3200, 2240), (2240, 2240), (4576, 3200), (32_000, 3200):
        datasets = [prepare_cohort(Path(name), seed, cell_count, sample_size) for seed in range(COHORT_COUNT)]
        generator = np.random.default_rng(0)
        at_edits, totals = np.transpose([count_changes(item, generator) for item in datasets * TRIAL_COUNT])
        shares = at_edits / totals
        print(
            f"| {cell_count} | {sample_size} | {np.mean([item.shared_metacell_count for item in datasets]):.0f} | "
            f"{at_edits.mean():.1f} of {totals.mean():.1f} | {shares.mean():.3f} | {np.mean(shares > 1 / 3):.1%} |"
        )
