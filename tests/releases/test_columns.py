"""What the labels of a column reveal, checked against the single cells."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.floors import Floors
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.columns import Voters, encode_column, label_metacells
from fedmatch.releases.filters import select_cells
from fedmatch.releases.interfaces import ReleaseError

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


def label_column(cells, earlier_columns=(), min_donor_count=3, donors=DONORS):
    offsets = np.arange(METACELL_COUNT + 1) * SIZE
    voters = Voters(np.arange(CELL_COUNT), offsets, donors, NEIGHBORS.astype(np.int32), min_donor_count)
    column, floors = pd.Categorical(cells), Floors(SIZE, min_donor_count)
    values, codes = encode_column(voters, column.categories, column.codes, floors, has_donors=True)
    return label_metacells(voters, values, codes, earlier_columns)


def get_labels(column):
    return np.array([*column.values, "", ""], object)[column.metacell_codes]


def test_every_label_is_carried_by_three_donors_of_whom_none_dominates():
    types = create_types()
    column = label_column(types)
    assert column.neighbor_counts.any()
    assert (get_labels(column) == TRUE_TYPES[::SIZE]).mean() > 0.9
    for metacell, label in enumerate(get_labels(column)):
        is_voter = np.isin(METACELLS, [metacell, *NEIGHBORS[metacell, : column.neighbor_counts[metacell]]])
        donor_counts = np.unique(DONORS[is_voter & (types == label)], return_counts=True)[1]
        assert len(donor_counts) >= 3
        assert 2 * donor_counts.max() <= donor_counts.sum()


@pytest.mark.parametrize("min_donor_count", [1, 3])
@pytest.mark.parametrize("cells", [DONORS, DONORS * 100 + METACELLS // 50, np.arange(CELL_COUNT)])
def test_column_that_identifies_donors_or_cells_releases_nothing(cells, min_donor_count):
    assert label_column(cells, min_donor_count=min_donor_count).values == ()


def test_single_donor_keeps_its_cell_types_but_not_its_name_under_a_floor_of_one():
    options = {"min_donor_count": 1, "donors": np.zeros(CELL_COUNT, np.int32)}
    assert len(label_column(TRUE_TYPES, **options).values) == 4
    assert label_column(["record 17"] * CELL_COUNT, **options).values == ()


def test_donor_column_with_errors_labels_no_metacell():
    cells = np.where(np.arange(CELL_COUNT) % 19 == 0, np.roll(DONORS, 1), DONORS)
    column = label_column(cells)
    assert len(column.values) == 6
    assert not any(get_labels(column))


@pytest.mark.parametrize("other_value", ["no", None])
def test_rare_cells_do_not_show_in_any_label(other_value):
    cells = np.full(CELL_COUNT, other_value, object)
    cells[::67] = "yes"
    assert set(get_labels(label_column(cells))) == {other_value or ""}


@pytest.mark.parametrize("prefix", ["", "renamed "])
def test_edits_below_the_floors_change_no_label(prefix):
    types = create_types()
    earlier, flip_count = label_column(types), 0
    one_donor_edit = np.flatnonzero((DONORS == 0) & (METACELLS % 4 == 0))
    for cells in [*np.arange(0, CELL_COUNT, 7), np.arange(0, CELL_COUNT, 150), one_donor_edit]:
        edited = types.copy()
        edited[cells] = "NK"
        expected = prefix + get_labels(earlier)
        flip_count += (get_labels(label_column(prefix + edited)) != expected).any()
        np.testing.assert_array_equal(get_labels(label_column(prefix + edited, [earlier])), expected)
    assert flip_count > 3


def test_correction_that_meets_the_floors_takes_effect_and_is_protected_in_turn():
    types = create_types()
    first, corrected = label_column(types), np.where(METACELLS < 10, "plasma", types)
    second = label_column(corrected, [first])
    assert set(get_labels(second)[:10]) == {"plasma"}
    for cell in range(100, CELL_COUNT, 41):
        edited = corrected.copy()
        edited[cell] = "plasma"
        np.testing.assert_array_equal(get_labels(label_column(edited, [first, second])), get_labels(second))


def test_finer_and_unrelated_columns_keep_their_labels():
    fine = TRUE_TYPES + np.where(METACELLS % 50 < 30, " naive", " memory")
    earlier_columns = [label_column(TRUE_TYPES), label_column(DONORS // 3), label_column(["no"] * CELL_COUNT)]
    np.testing.assert_array_equal(get_labels(label_column(fine, earlier_columns)), get_labels(label_column(fine)))


def test_filter_offers_exactly_the_metacells_that_a_label_transfer_shows():
    types = create_types()
    column = label_column(types)
    cells, metacells = select_cells(CellFilter("type", ("T", "B")), column, METACELL_COUNT + 2)
    np.testing.assert_array_equal(cells, np.isin(types, ["B", "T"]))
    np.testing.assert_array_equal(metacells, [*np.isin(get_labels(column), ["B", "T"]), False, False])


def test_filter_cannot_tell_a_rare_value_from_an_absent_one():
    types, messages = create_types(), []
    for cells in (types, np.where(np.arange(CELL_COUNT) < 9, "rare", types)):
        with pytest.raises(ReleaseError, match="no value 'rare'") as error:
            select_cells(CellFilter("type", ("T", "rare")), label_column(cells), METACELL_COUNT)
        messages.append(str(error.value))
    assert messages[0] == messages[1]
