"""An attribute of the donors that is part of one cell type's label."""

import numpy as np
import pytest

from fedmatch.releases.attributes import count_cells, describes_donors
from tests.releases.test_columns import DONORS, TRUE_TYPES, assert_refused, label_column

UNDETECTED = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="wrong values lower the donors' tau in each pair of subtypes"
)


@pytest.mark.parametrize(
    ("subtype_count", "error_rate", "cell_count"),
    [
        (2, 0, 500),
        (3, 0, 500),
        (3, 0.05, 500),
        (2, 0, 250),
        pytest.param(2, 0.1, 250, marks=UNDETECTED),
        pytest.param(2, 0.15, 500, marks=UNDETECTED),
        pytest.param(3, 0.2, 250, marks=UNDETECTED),
    ],
)
def test_diagnosis_in_the_label_of_one_type_is_refused(subtype_count, error_rate, cell_count):
    """The first `cell_count` of 2,000 cells have a diagnosis."""
    donors = 2 * DONORS + np.arange(len(DONORS), dtype=np.int32) % 2
    is_wrong = np.random.default_rng(0).random(len(donors)) < error_rate
    diagnoses = np.array(["tumour ER+", "tumour HER2+", "tumour TNBC"], object)[(donors + is_wrong) % subtype_count]
    assert_refused(np.where(np.arange(len(donors)) < cell_count, diagnoses, TRUE_TYPES), donors=donors)


def test_diagnosis_of_a_large_type_also_keeps_that_of_a_small_type_from_leaving():
    """The 40 plasma cells alone are too few to show that the donor determines their label."""
    indices = np.arange(len(DONORS))
    is_wrong = np.random.default_rng(0).random(len(DONORS)) < 0.05
    suffixes = np.array([" stable", " relapse"], object)[(DONORS + is_wrong) % 2]
    types = np.where(indices < 40, "plasma", TRUE_TYPES)
    assert_refused(np.where(TRUE_TYPES == "B", types + suffixes, types))


@pytest.mark.parametrize(("donor_count", "expected"), [(20, True), (12, False)])
def test_subtypes_that_partition_the_donors_describe_them_whatever_their_metacells(donor_count, expected):
    """A quarter of the cells of the first `donor_count` of 20 donors have one of four subtypes."""
    donors = np.arange(4000) % 20
    codes = np.where((np.arange(4000) < 1000) & (donors < donor_count), 1 + donors % 4, 0)
    assert describes_donors(count_cells(codes, donors), np.ones(5, bool)) == expected


def test_column_with_two_clusters_that_are_frequent_in_different_donors_is_accepted_once_it_is_declared():
    is_other_cluster = np.random.default_rng(0).random(len(DONORS)) < 0.03
    clusters = np.array(["cluster 1", "cluster 2"], object)[(DONORS + is_other_cluster) % 2]
    assert_refused(cells := np.where(TRUE_TYPES == "B", clusters, TRUE_TYPES))
    assert {"NK", "T", "monocyte"} <= set(label_column(cells, is_cell_column=True).values)


@pytest.mark.parametrize("min_donor_count", [1, 3])
def test_declared_copy_of_the_donor_column_is_refused(min_donor_count):
    assert_refused(DONORS, min_donor_count=min_donor_count, is_cell_column=True)
