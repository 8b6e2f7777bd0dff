"""The limits on what shared values disclose also hold if a sample of the cells forms the meta-cells."""

import numpy as np
import pytest

from fedmatch.datasets.preparation import prepare
from fedmatch.datasets.preparation.sampling import plan_sampling
from tests.privacy.cohorts import create_rna_cells, create_tumour_cells, create_unequal_cell_counts, get_donors
from tests.privacy.figures import check_figures
from tests.privacy.test_dataset_differences import GENES, MAX_MEAN_CORRELATION, score_difference
from tests.privacy.test_mixed_lineages import prepare_cells


@pytest.fixture(autouse=True)
def small_sample(monkeypatch):
    monkeypatch.setattr(prepare, "plan_sampling", lambda donor_sizes, _: plan_sampling(donor_sizes, 2400))


def test_withdrawn_donors_are_not_recovered_although_the_sample_changes(tmp_path):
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
    check_figures(mean_correlation=(np.mean(correlations), MAX_MEAN_CORRELATION))


@pytest.mark.parametrize("clone_count", [1, 2])
def test_clones_of_fewer_donors_than_the_floor_stay_local(tmp_path, clone_count):
    dataset = prepare_cells(tmp_path, cells := create_tumour_cells(clone_count, clone_count, GENES))
    assert dataset.is_duplicate.any() and len(set(get_donors(cells))) >= 3
    is_tumour = cells.obs["is_tumour"].to_numpy()[dataset.cell_order]
    assert not is_tumour[: dataset.shared_cell_count].any()
