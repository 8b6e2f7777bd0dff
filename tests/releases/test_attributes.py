"""An attribute of the donors that is part of one cell type's label."""

import numpy as np
import pytest

from fedmatch.releases.attributes import count_cells, describes_donors
from tests.releases.test_columns import (
    DONORS,
    SIZE,
    TRUE_TYPES,
    assert_refused,
    get_labels,
    label_column,
)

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
    """The first `cell_count` of 2,000 cells have a diagnosis. With wrong values, the other types may leave."""
    donors = 2 * DONORS + np.arange(len(DONORS), dtype=np.int32) % 2
    is_wrong = np.random.default_rng(0).random(len(donors)) < error_rate
    diagnoses = np.array(["tumour ER+", "tumour HER2+", "tumour TNBC"], object)[(donors + is_wrong) % subtype_count]
    cells = np.where(np.arange(len(donors)) < cell_count, diagnoses, TRUE_TYPES)
    assert_refused(cells, donors=donors, min_donor_count=1)
    for diagnosis in set(diagnoses):
        assert_refused(cells, "T", diagnosis, donors=donors)
    if error_rate:
        expected = np.where(np.arange(len(donors)) < cell_count, "", TRUE_TYPES)[::SIZE]
        np.testing.assert_array_equal(get_labels(label_column(cells, donors=donors)), expected)
    else:
        assert_refused(cells, donors=donors)


@pytest.mark.parametrize(("donor_count", "expected"), [(20, True), (12, False)])
def test_subtypes_that_partition_the_donors_describe_them_whatever_their_metacells(donor_count, expected):
    """A quarter of the cells of the first `donor_count` of 20 donors have one of four subtypes."""
    donors = np.arange(4000) % 20
    codes = np.where((np.arange(4000) < 1000) & (donors < donor_count), 1 + donors % 4, 0)
    assert describes_donors(count_cells(codes, donors), np.ones(5, bool)) == expected


def create_clusters(split_types):
    """Split each of `split_types` into two clusters that are frequent in different donors."""
    is_other_cluster = np.random.default_rng(0).random(len(DONORS)) < 0.03
    suffixes = np.array([" 1", " 2"], object)[(DONORS + is_other_cluster) % 2]
    return np.where(np.isin(TRUE_TYPES, split_types), TRUE_TYPES + suffixes, TRUE_TYPES)


def test_column_with_two_clusters_that_are_frequent_in_different_donors_is_accepted():
    column = label_column(create_clusters(["B"]))
    assert column.values == ("NK", "T", "monocyte")
    np.testing.assert_array_equal(get_labels(column), np.where(TRUE_TYPES == "B", "", TRUE_TYPES)[::SIZE])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the donor tells two clusters apart, like a diagnosis")
def test_two_clusters_that_are_frequent_in_different_donors_are_released():
    assert {"B 1", "B 2"} <= set(label_column(create_clusters(["B"])).values)


def test_column_is_refused_if_such_clusters_have_most_cells():
    assert_refused(create_clusters(["B", "NK", "T"]))


def test_values_beyond_the_tested_pairs_are_suppressed_with_a_diagnosis(monkeypatch):
    monkeypatch.setattr("fedmatch.releases.attributes._MAX_PAIRED_VALUE_COUNT", 5)
    cells = create_clusters(["B"])
    cells[:50], cells[50:100] = "rare 1", "rare 2"
    assert label_column(cells).values == ("NK", "T", "monocyte")
