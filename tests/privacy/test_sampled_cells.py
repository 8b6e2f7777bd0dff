"""The limits on what shared values disclose also hold if a sample of the cells forms the meta-cells."""

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import prepare, sampling
from fedmatch.datasets.preparation.sampling import plan_sampling
from fedmatch.releases.columns import label_metacells
from tests.privacy.cohorts import create_rna_cells, create_tumour_cells, create_unequal_cell_counts, get_donors
from tests.privacy.figures import check_figures
from tests.privacy.planted_donors import MAX_CORRELATION
from tests.privacy.test_dataset_differences import GENES, score_difference
from tests.privacy.test_mixed_lineages import prepare_cells


@pytest.fixture
def small_sample(monkeypatch):
    monkeypatch.setattr(prepare, "plan_sampling", lambda donor_sizes, _: plan_sampling(donor_sizes, 2400))


def test_withdrawn_donors_are_not_recovered_although_the_sample_changes(tmp_path, small_sample):
    def compute_means(cells):
        dataset = prepare_cells(tmp_path, cells, GENES)
        assert dataset.is_duplicate.mean() > 0.5
        rows = list(map(dataset.linkable_features.index, GENES))
        return dataset.linkable_values[rows, : dataset.shared_metacell_count].mean(axis=1)

    cells, correlations = create_rna_cells(21, 12, create_unequal_cell_counts(12, 12_000)), []
    previous_means = compute_means(cells)
    for donor in cells.obs["donor"].unique()[:4]:
        means = compute_means(remaining := cells[cells.obs["donor"] != donor].copy())
        correlations.append(score_difference(cells, donor, previous_means, means))
        cells, previous_means = remaining, means
    check_figures(max_correlation=(max(correlations), MAX_CORRELATION))


def count_changed_labels(dataset, generator):
    """Break ten ties as `test_disclosure.py` does. Return the number of changed labels at an edit, and of all."""

    def compute_labels():
        return label_metacells(dataset, "", "ab", codes, dataset.cell_donors, is_cell_column=True).metacell_codes

    metacells = dataset.find_contributing_metacells()[dataset.cell_order]
    codes = generator.integers(0, 2, dataset.cell_count)
    is_first, is_tied = compute_labels() == 0, np.bincount(metacells + 1, 2 * codes - 1)[1:] == 0
    edited = np.flatnonzero(is_tied & is_first)[:10]
    codes[[np.flatnonzero((metacells == metacell) & (codes == 0))[0] for metacell in edited]] = 1
    changed = np.flatnonzero(is_first & (compute_labels() != 0))
    return np.isin(changed, edited).sum(), len(changed)


def test_sample_leaves_as_many_metacells_to_hide_an_edited_label(tmp_path, monkeypatch):
    """The share falls with the number of meta-cells, and `test_disclosure.py` has 320. The sample must not lower it."""
    monkeypatch.setattr(sampling, "_MIN_SAMPLE_SIZE", 0)
    create_rna_cells(2, cells_per_donor=2000).write_h5ad(path := tmp_path / "cells.h5ad")
    options = PrepareOptions("rna", 320, min_metacell_donors=3, donor_column="donor")
    dataset = prepare.prepare_dataset(path, tmp_path / "dataset", options, thread_count=1)
    assert dataset.is_duplicate.mean() > 0.5 and dataset.shared_metacell_count == 320
    generator = np.random.default_rng(0)
    edit_count, change_count = np.sum([count_changed_labels(dataset, generator) for _ in range(100)], axis=0)
    check_figures(share_of_changes_at_edits=(edit_count / change_count, 1 / 3))


@pytest.mark.parametrize("clone_count", [1, 2])
def test_clones_of_fewer_donors_than_the_floor_stay_local(tmp_path, small_sample, clone_count):
    dataset = prepare_cells(tmp_path, cells := create_tumour_cells(clone_count, clone_count, GENES))
    assert dataset.is_duplicate.any() and len(set(get_donors(cells))) >= 3
    is_tumour = cells.obs["is_tumour"].to_numpy()[dataset.cell_order]
    assert not is_tumour[: dataset.shared_cell_count].any()
