import dataclasses

import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sharing import create_record, decode_record, encode_record
from fedmatch.errors import InputError
from tests.datasets.preparation.fixtures import generate_counts, get_feature_names, write_matrix

CELL_COUNT, DONOR_COUNT, FEATURE_COUNT = 4000, 10, 100
COUNTS, LABELS = generate_counts(CELL_COUNT, FEATURE_COUNT)
DONORS = np.random.default_rng(5).integers(DONOR_COUNT, size=CELL_COUNT)
EFFECTS = np.random.default_rng(6).normal(0, 0.3, (DONOR_COUNT, FEATURE_COUNT))
VALUES = (2 + np.log1p(COUNTS) + EFFECTS[DONORS]).astype(np.float32)


class Site:
    """Prepares subsets of one cohort, each with the records of all earlier ones."""

    def __init__(self, directory):
        self.directory, self.history = directory, []

    def prepare(self, is_included, values=VALUES, has_stable_names=True, **options):
        """Return the dataset, and which cells of the cohort it shares."""
        rows = np.flatnonzero(is_included)
        names = [f"cell-{row}" for row in rows] if has_stable_names else None
        path = write_matrix(self.directory, values[rows], names, donor=DONORS[rows].astype(str))
        options |= {"extra_genes": tuple(get_feature_names(values.shape[1]))}
        options = PrepareOptions("rna", donor_column="donor", min_metacell_donors=3, value_scale="log", **options)
        dataset = prepare_dataset(path, path.with_suffix(""), options, thread_count=1, history=self.history)
        self.history.append(decode_record(encode_record(create_record(dataset))))
        return dataset, np.isin(np.arange(CELL_COUNT), rows[dataset.find_contributing_metacells() >= 0])


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def compute_largest_share(is_member):
    return np.bincount(DONORS[is_member]).max() / np.count_nonzero(is_member)


def correlate_difference(old, new, donor):
    """Return the correlation of the difference of two datasets' means with the deviation of `donor` from the cohort."""
    means = [dataset.linkable_values[:, : dataset.shared_metacell_count].mean(axis=1) for dataset in (old, new)]
    return np.corrcoef(means[0] - means[1], EFFECTS[donor] - EFFECTS.mean(axis=0))[0, 1]


def test_difference_describes_a_removed_donor_no_better_than_a_mean_of_three_donors(site):
    old, _ = site.prepare(DONORS >= 0)
    protected, is_shared = site.prepare(DONORS != 0)
    site.history.clear()
    assert correlate_difference(old, site.prepare(DONORS != 0)[0], 0) > 0.9
    assert correlate_difference(old, protected, 0) < 0.65  # Three independent donors give 1 / sqrt(3).
    assert np.count_nonzero(is_shared) > 0.65 * CELL_COUNT
    assert protected.cell_count == np.count_nonzero(DONORS != 0)


@pytest.mark.parametrize("change", ["none", "names", "values", "version 1"])
def test_removed_cells_are_covered_in_every_population(site, change):
    old, was_shared = site.prepare(DONORS >= 0)
    if change == "version 1":
        site.history = [create_record(dataclasses.replace(old, cell_hashes=None, cell_donors=None, donor_names=()))]
    values = VALUES[:, :-1] if change == "values" else VALUES
    _, is_shared = site.prepare(DONORS != 4, values, has_stable_names=change != "names")
    for label in np.unique(LABELS):
        assert compute_largest_share(was_shared & ~is_shared & (label == LABELS)) < 0.45


def test_single_removed_cell_is_covered_by_few_cells(site):
    _, was_shared = site.prepare(DONORS >= 0)
    dataset, _ = site.prepare(np.arange(CELL_COUNT) != np.flatnonzero(was_shared)[0])
    assert 9 <= np.count_nonzero(dataset.is_withheld) <= 12
    assert len(set(dataset.cell_donors[dataset.is_withheld])) >= 2


def test_added_donors_stay_local_until_there_are_three(site):
    site.prepare(DONORS < 6)
    for donor_count in (7, 8):
        assert not site.prepare(donor_count > DONORS)[1][DONORS >= 6].any()
    assert site.prepare(DONORS < 9)[1][(DONORS >= 6) & (DONORS < 9)].mean() > 0.9


def test_donor_outside_two_earlier_batches_stays_local(site):
    site.prepare(DONORS < 3)
    site.prepare((DONORS >= 3) & (DONORS < 6))
    _, is_shared = site.prepare(DONORS < 7)
    assert not is_shared[DONORS == 6].any()
    assert is_shared[DONORS < 6].mean() > 0.9


def test_donor_in_both_of_two_batches_is_shared_once(site):
    site.prepare(DONORS <= 4)
    _, is_shared = site.prepare(DONORS >= 4)
    assert not is_shared[DONORS == 4].any()
    assert is_shared[DONORS > 4].mean() > 0.9


def test_donor_removed_along_with_an_earlier_batch_is_covered(site):
    _, was_shared = site.prepare(DONORS >= 0)
    site.prepare(DONORS < 3)
    _, is_shared = site.prepare(DONORS > 3)
    assert compute_largest_share(was_shared & ~is_shared & (DONORS >= 3)) < 0.45


def test_no_pair_of_successive_withdrawals_isolates_a_donor(site):
    shared = [site.prepare(first <= DONORS)[1] for first in range(3)]
    for old, new in ((0, 1), (0, 2), (1, 2)):
        assert compute_largest_share(shared[old] & ~shared[new]) < 0.45
    assert np.count_nonzero(shared[2]) > 0.3 * CELL_COUNT


def test_cohort_too_small_for_a_cover_is_refused(site):
    site.prepare(DONORS < 4)
    with pytest.raises(InputError, match="differ from an earlier dataset"):
        site.prepare(DONORS < 3)


def test_repeated_preparation_gives_the_same_dataset_after_later_ones(site):
    masks = [DONORS >= 0, DONORS != 0, DONORS > 1]
    expected = [site.prepare(mask)[0].digest for mask in masks]
    assert [site.prepare(mask)[0].digest for mask in masks] == expected


def test_other_options_and_unrelated_cells_withhold_nothing(site):
    site.prepare(DONORS < 5, has_stable_names=False)
    assert site.prepare(DONORS < 5, metacell_count=50)[0].is_withheld is None
    assert site.prepare(DONORS >= 5, has_stable_names=False)[0].is_withheld is None


def test_damaged_record_is_refused(site):
    site.prepare(DONORS < 3)
    data = encode_record(site.history[0])
    with pytest.raises(ValueError, match="checksum"):
        decode_record(data[:-1] + bytes([data[-1] ^ 1]))
