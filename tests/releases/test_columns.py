"""What the labels of a column reveal, checked against the single cells."""

from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.floors import Floors
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.columns import label_metacells
from fedmatch.releases.filters import select_cells
from fedmatch.releases.interfaces import ReleaseError, describe_refusal

METACELL_COUNT, SIZE = 200, 10
CELL_COUNT = METACELL_COUNT * SIZE
METACELLS = np.repeat(np.arange(METACELL_COUNT), SIZE)
NEIGHBORS = (np.arange(METACELL_COUNT)[:, None] + [1, -1, 2, -2, 3]) % METACELL_COUNT
DONORS = np.random.default_rng(0).integers(0, 6, CELL_COUNT, np.int32)
TRUE_TYPES = np.array(["B", "NK", "T", "monocyte"], object)[METACELLS // 50]


def create_types(seed=1):
    """Half of the cells have a random type, so that many votes are close."""
    generator = np.random.default_rng(seed)
    return np.where(generator.random(CELL_COUNT) < 0.5, TRUE_TYPES, generator.permutation(TRUE_TYPES))


def label_column(cells, min_donor_count=3, donors=DONORS, secret=b"secret", is_cell_column=False):
    dataset = SimpleNamespace(
        find_contributing_cells=lambda: np.arange(CELL_COUNT),
        metacell_offsets=np.searchsorted(METACELLS, np.arange(METACELL_COUNT + 1)),
        shared_metacell_count=METACELL_COUNT,
        neighbors=NEIGHBORS,
        floors=Floors(SIZE, min_donor_count),
        secret=secret,
        mixed_lineages=(),
        is_duplicate=None,
    )
    column = pd.Categorical(cells)
    return label_metacells(dataset, "type", column.categories, column.codes, donors, is_cell_column=is_cell_column)


def assert_refused(cells, *filter_values, **options):
    def use_column():
        column = label_column(cells, **options)
        if filter_values:
            select_cells(CellFilter("type", filter_values), column, METACELL_COUNT)

    with pytest.raises(ReleaseError) as error:
        use_column()
    assert str(error.value) == describe_refusal("type")


def get_labels(column):
    return np.array([*column.values, "", ""], object)[column.metacell_codes]


def test_every_label_is_carried_by_three_donors_of_whom_none_dominates():
    types = create_types()
    column = label_column(types)
    assert (get_labels(column) == TRUE_TYPES[::SIZE]).mean() > 0.9
    for metacell in np.flatnonzero(get_labels(column) != ""):
        has_label = types == get_labels(column)[metacell]
        members = [metacell, *NEIGHBORS[metacell]]
        counts = np.cumsum([np.bincount(DONORS[has_label & (m == METACELLS)], minlength=6) for m in members], axis=0)
        assert ((np.count_nonzero(counts, axis=1) >= 3) & (2 * counts.max(axis=1) <= counts.sum(axis=1))).any()


def test_metacell_of_a_rare_type_does_not_get_the_label_of_its_neighbors():
    """One donor has half of each meta-cell of B cells, and so often the majority of its voters."""
    is_rare = METACELLS % 10 == 0
    donors = np.where(is_rare, (np.tile([0] * 5 + [1, 1, 1, 2, 2], METACELL_COUNT) + METACELLS // 10) % 6, DONORS)
    labels = get_labels(label_column(np.where(is_rare, "B", "T"), donors=donors))
    assert set(labels[is_rare[::SIZE]]) - {""} == {"B"}
    assert set(labels[~is_rare[::SIZE]]) == {"T"}


@pytest.mark.parametrize("min_donor_count", [1, 3])
@pytest.mark.parametrize("cells", [DONORS, DONORS * 100 + METACELLS // 50, np.arange(CELL_COUNT)])
def test_column_that_identifies_donors_or_cells_releases_nothing(cells, min_donor_count):
    assert_refused(cells, min_donor_count=min_donor_count)


def test_single_donor_keeps_its_cell_types_but_not_its_name_under_a_floor_of_one():
    options = {"min_donor_count": 1, "donors": np.zeros(CELL_COUNT, np.int32)}
    assert len(label_column(TRUE_TYPES, **options).values) == 4
    assert_refused(["record 17"] * CELL_COUNT, **options)


@pytest.mark.parametrize("min_donor_count", [1, 3])
def test_column_that_describes_donors_is_refused(min_donor_count):
    attribute, draws = np.array(["no", "yes"], object)[DONORS // 3], np.random.default_rng(2).random(CELL_COUNT)
    for cells in (
        attribute,
        np.where(draws < 0.05, np.where(attribute == "no", "yes", "no"), attribute),
        np.where(draws < 0.6, None, attribute),
        np.where(attribute == "no", None, attribute),
        attribute + TRUE_TYPES,
        np.where(draws < 0.05, np.roll(DONORS, 1), DONORS),
    ):
        assert_refused(cells, min_donor_count=min_donor_count)


def create_diagnoses(error_rate, patient_count=3):
    is_wrong = np.random.default_rng(2).random(CELL_COUNT) < error_rate
    return np.where((patient_count > DONORS) ^ is_wrong, "lupus", "healthy").astype(object)


NOISY_ATTRIBUTES = {
    "20% wrong": create_diagnoses(0.2),
    "35% wrong": create_diagnoses(0.35),
    "one patient": create_diagnoses(0.2, 1),
    "joined to the type": create_diagnoses(0.2) + TRUE_TYPES,
    "missing if healthy": np.where(create_diagnoses(0.2) == "lupus", "lupus", None),
    "only in one type": np.where(TRUE_TYPES == "B", create_diagnoses(0.2), None),
    "two samples for each donor": (DONORS + np.arange(CELL_COUNT) % 2) % 3,
}


@pytest.mark.parametrize("min_donor_count", [1, 3])
@pytest.mark.parametrize("case", NOISY_ATTRIBUTES)
def test_column_that_partly_describes_donors_is_refused(case, min_donor_count):
    assert_refused(NOISY_ATTRIBUTES[case], min_donor_count=min_donor_count)


def test_types_are_released_although_the_donors_differ_in_composition():
    is_enriched = np.random.default_rng(4).random(CELL_COUNT) < 0.4
    assert len(label_column(TRUE_TYPES, donors=np.where(is_enriched, METACELLS // 50, DONORS)).values) == 4


@pytest.mark.parametrize("donor_count", [6, 400])
def test_random_columns_are_released(donor_count):
    generator = np.random.default_rng(5)
    for value_count in (2, 3, 10, 40) * 5:
        donors = generator.integers(donor_count, size=CELL_COUNT)
        assert len(label_column(generator.integers(value_count, size=CELL_COUNT), donors=donors).values) == value_count


def test_types_with_the_tumour_of_one_donor_are_released_without_its_name():
    column = label_column(np.where((DONORS == 0) & (METACELLS % 5 < 3), "tumour", TRUE_TYPES))
    assert column.values == ("B", "NK", "T", "monocyte")


def test_value_of_one_whole_donor_causes_no_refusal_but_those_of_two_do():
    assert set(get_labels(label_column(np.where(DONORS == 0, "chronic", "no")))) == {"no"}
    assert_refused(np.where(DONORS < 2, DONORS.astype(str), "no"))


@pytest.mark.parametrize("other_value", ["no", None])
def test_rare_cells_do_not_show_in_any_label(other_value):
    cells = np.full(CELL_COUNT, other_value, object)
    cells[::67] = "yes"
    assert set(get_labels(label_column(cells))) == {other_value or ""}


def test_labels_depend_on_the_secret_but_not_on_the_names_of_the_values():
    types, names = create_types(), {"B": "d", "NK": "c", "T": "b", "monocyte": "a", "": ""}
    labels = get_labels(label_column(types))
    assert get_labels(label_column([names[name] for name in types])).tolist() == [names[name] for name in labels]
    assert (get_labels(label_column(types, secret=b"other")) != labels).any()


def test_changed_labels_do_not_locate_an_edited_cell():
    cells, changes = np.random.default_rng(3).choice(["no", "yes"], CELL_COUNT), []
    labels = get_labels(label_column(cells))
    for cell in np.flatnonzero(cells == "no")[::5]:
        edited_labels = get_labels(label_column(np.where(np.arange(CELL_COUNT) == cell, "yes", cells)))
        changes += (np.flatnonzero(edited_labels != labels) == METACELLS[cell]).tolist()
    assert np.mean(changes) < 3 / METACELL_COUNT


def test_filter_offers_exactly_the_metacells_that_a_label_transfer_shows():
    types = create_types()
    column = label_column(types)
    cells, metacells = select_cells(CellFilter("type", ("T", "B")), column, METACELL_COUNT + 2)
    np.testing.assert_array_equal(cells, np.isin(types, ["B", "T"]))
    np.testing.assert_array_equal(metacells, [*np.isin(get_labels(column), ["B", "T"]), False, False])


@pytest.mark.parametrize("filter_values", [("rare",), ("T", "rare")])
@pytest.mark.parametrize(
    "has_value",
    [METACELLS < 0, np.arange(CELL_COUNT) < 9, ((DONORS == 0) & (METACELLS < 40)) | (np.arange(CELL_COUNT) % 200 == 0)],
    ids=["absent", "few cells", "mostly one donor"],
)
def test_filter_cannot_tell_a_protected_value_from_an_absent_one(has_value, filter_values):
    cells = np.where(has_value, "rare", create_types())
    assert "T" in get_labels(label_column(cells))
    assert_refused(cells, *filter_values)


def test_pure_metacells_keep_their_label_although_one_donor_has_half_of_each():
    """That donor often has the majority of the voters, also with every further neighbour."""
    donors = np.tile([0] * 5 + [1, 1, 1, 1, 2], METACELL_COUNT)
    assert (get_labels(label_column(TRUE_TYPES, donors=donors)) == TRUE_TYPES[::SIZE]).all()
