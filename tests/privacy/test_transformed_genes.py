"""Genes below the floors, in sources that were z-scored or corrected for batches before they were prepared."""

from functools import cache
from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.datasets.floors import MAX_SHIFTED_BACKGROUND
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.preparation.fixtures import generate_counts, pool_features, prepare_file, write_matrix
from tests.privacy.figures import get_contributors

CELL_COUNT, GENE_COUNT, DONOR_COUNT = 3000, 300, 8
COUNTS, TYPES = generate_counts(CELL_COUNT, GENE_COUNT)
DONORS = np.arange(CELL_COUNT) % DONOR_COUNT
ABSENT, ONE_CELL, ONE_DONOR, ONE_TYPE, WHOLE_DONOR, TYPE_AND_DONOR, UNLINKED_DONOR = range(7)
"""The first four genes are linkable."""


def generate_logarithms():
    """All donors express `ONE_TYPE` in type 0, and donor 1 expresses `ONE_DONOR` in type 1."""
    values, levels = np.log1p(COUNTS), np.random.default_rng(0).uniform(2, 3, (CELL_COUNT, 1))
    indices, is_private = np.arange(CELL_COUNT), (DONORS == 1) & (TYPES == 1)
    masks = [indices < 0, indices == 1, is_private, TYPES == 0, DONORS == 1, (TYPES == 0) | is_private, is_private]
    values[:, : len(masks)] = levels * np.column_stack(masks)
    return values


def standardize_genes(values):
    return (values - values.mean(axis=0)) / np.maximum(values.std(axis=0), 1e-9)


def correct_batches(values, batches=DONORS):
    means = np.array([values[batches == batch].mean(axis=0) for batch in range(batches.max() + 1)])
    return values - means[batches] + values.mean(axis=0)


TRANSFORMATIONS = {
    "z-scored": ("scaled", standardize_genes),
    "corrected": ("log", correct_batches),
    "corrected in pairs of donors": ("log", lambda values: correct_batches(values, DONORS // 2)),
    "corrected and z-scored": ("scaled", lambda values: standardize_genes(correct_batches(values))),
    "corrected and clipped": ("log", lambda values: np.maximum(correct_batches(values), 0)),
    "corrected within donors": ("log", lambda values: correct_batches(values, np.arange(CELL_COUNT) // 1000)),
}
SHIFTS = list(TRANSFORMATIONS)[:4]


@pytest.fixture(scope="module")
def prepare_case(tmp_path_factory):
    @cache
    def prepare_case(name):
        value_scale, transform = TRANSFORMATIONS[name]
        path = write_matrix(
            tmp_path_factory.mktemp("genes"), transform(generate_logarithms()), donor=DONORS.astype(str)
        )
        options = {"donor_column": "donor", "min_metacell_donors": 3, "is_uncorrected": True}
        dataset = prepare_file(path, "rna", value_scale=value_scale, **options)
        with open_source(path, "rna") as source:
            means = pool_features(dataset, source, np.arange(GENE_COUNT)[::-1]).values[::-1]
        members = get_contributors(dataset)[: dataset.shared_metacell_count]
        types = np.array([np.bincount(TYPES[rows]).argmax() for rows in members])
        return SimpleNamespace(dataset=dataset, means=means, types=types, sizes=list(map(len, members)))

    return prepare_case


@pytest.mark.parametrize("name", SHIFTS)
def test_gene_of_one_cell_or_one_donor_is_released_like_an_absent_gene(prepare_case, name):
    np.testing.assert_array_equal(prepare_case(name).means[[ABSENT, ONE_CELL, ONE_DONOR, WHOLE_DONOR]], 0)


def test_gene_of_one_donor_is_not_released_after_a_clipped_correction(prepare_case):
    np.testing.assert_array_equal(prepare_case("corrected and clipped").means[UNLINKED_DONOR], 0)


@pytest.mark.parametrize("transform", [TRANSFORMATIONS["corrected within donors"][1], standardize_genes, np.exp])
def test_signed_or_dense_genes_need_a_declaration_under_a_donor_floor(tmp_path, transform):
    path = write_matrix(tmp_path, transform(generate_logarithms()), donor=DONORS.astype(str))
    with pytest.raises(InputError, match="--not-batch-corrected"):
        prepare_file(path, "rna", donor_column="donor", min_metacell_donors=3, value_scale="log")


@pytest.mark.parametrize("name", SHIFTS)
def test_shared_gene_is_released_without_the_type_in_which_one_donor_has_it(prepare_case, name):
    case = prepare_case(name)
    means = case.means[TYPE_AND_DONOR]
    assert np.median(means[case.types == 0]) > means.min() + 2
    assert np.quantile(means[case.types == 1], 0.9) == means.min()
    expected_zero = np.average(means, weights=case.sizes) if case.dataset.value_scale == "scaled" else means.min()
    assert expected_zero == pytest.approx(0, abs=1e-6)


@pytest.mark.parametrize("name", TRANSFORMATIONS)
def test_linked_means_give_no_second_value(prepare_case, name):
    """A release differs from a link only in a gene whose background is not 0: by its deficits or its centre."""
    dataset = (case := prepare_case(name)).dataset
    for index, linked in enumerate(dataset.linkable_values[:, : dataset.shared_metacell_count]):
        background = dataset.feature_backgrounds[index]
        may_differ = background != 0 and (background < MAX_SHIFTED_BACKGROUND or background in linked)
        assert may_differ or np.array_equal(linked, case.means[index])


@pytest.mark.parametrize("name", [*SHIFTS, "corrected and clipped"])
def test_corrected_gene_of_one_donor_is_linked_like_an_absent_gene(prepare_case, name):
    dataset = prepare_case(name).dataset
    assert np.ptp(dataset.linkable_values[ONE_DONOR, : dataset.shared_metacell_count]) == 0


def test_background_of_a_ubiquitous_gene_is_not_the_value_of_a_cell(tmp_path):
    """A meta-cell without a valid pool is released with the background."""
    values = np.log1p(COUNTS).astype(np.float32)
    values[:, :10] = np.random.default_rng(0).uniform(2, 6, (CELL_COUNT, 10))
    path = write_matrix(tmp_path, values, donor=DONORS.astype(str))
    dataset = prepare_file(path, "rna", donor_column="donor", min_metacell_donors=3, value_scale="log")
    backgrounds = dataset.feature_backgrounds[:10]
    np.testing.assert_allclose(backgrounds, 2.2, atol=0.1)
    assert not (values[:, :10] == backgrounds).any()
