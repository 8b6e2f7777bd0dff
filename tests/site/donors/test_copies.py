"""The check for cells that a site already has. It asks, and never erases."""

from itertools import product

import numpy as np
import pytest

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.errors import InputError
from fedmatch.site.donors import copies
from fedmatch.site.donors.hashes import CellHashes
from tests.site.governance.cohorts import (
    ALL_COUNTS,
    CELL_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)


@pytest.mark.parametrize("slice_size", [50, 2**21])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_comparison_equals_one_of_sets(seed, is_nested, slice_size, monkeypatch):
    monkeypatch.setattr(copies, "_MAX_SLICE_SIZE", slice_size)
    generator = np.random.default_rng(seed)
    donors, other_donors = np.arange(600) // 100, np.arange(-100, 500) // 100
    hashes = (generator.integers(200, size=600) + 100 * donors).astype(np.uint64)
    other_hashes = np.where(generator.random(600) < 0.9, np.roll(hashes, 100), generator.permutation(hashes))
    other_hashes[other_donors == 4] = hashes[donors == 4]
    other_hashes[100] += np.uint64(0 if is_nested else 1001)
    sets = [set(hashes[donors == index]) - {0} for index in range(6)]
    other_sets = [set(other_hashes[other_donors == index]) - {0} for index in range(5)]
    expected = set()
    for (index, own), (other_index, other) in product(enumerate(sets), enumerate(other_sets)):
        informative = {value for value in own if value % 5}
        is_copy = 2 * len(informative & other) > min(len(informative), len(other))
        is_moved = any(sum(value in item for item in (*sets, *other_sets)) == 2 for value in informative & other)
        if is_copy or (is_nested and is_moved):
            expected.add((index, other_index, len(own & other), own == other))
    actual = set(copies.compare_hashes(CellHashes(hashes, hashes % 5 > 0), donors, other_hashes, other_donors))
    assert actual == expected and (len(expected) > 5 if is_nested else len(expected) == 5)


@pytest.mark.parametrize("features", [slice(None), slice(None, None, -1), slice(20, None), slice(None, 25)])
def test_copy_with_other_ids_names_and_features_is_a_question(site, cohort, features):
    site.prepare_cells("blood", cohort[:, 3:])
    copy = rename_cells(rename_donors(cohort[::-1, features]))
    with pytest.raises(InputError, match="'S1' of cohort default has 200 cells that dataset blood has for 'P1'"):
        site.prepare_cells("copy", copy)
    assert site.count_cells("blood") == ALL_COUNTS
    site.prepare_cells("copy", copy, donor_map={f"S{person}": [f"P{person}"] for person in range(6)})
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("copy", 0) == site.count_cells("copy") == REMAINING_COUNTS


def test_two_copied_cells_of_a_donor_are_a_question(site, cohort):
    site.prepare_cells("blood", cohort)
    cells = rename_cells(rename_donors(create_cohort(1)))[
        (get_persons(cohort) != 1) | (np.arange(CELL_COUNT) < 12)
    ].copy()
    cells.X[[1, 7]] = cohort.X[[1, 7]]
    with pytest.raises(InputError, match=r"'S1' .* has 2 cells"):
        site.prepare_cells("other", cells)


def test_exact_copy_cannot_be_declared_unrelated(site, cohort):
    site.prepare_cells("blood", cohort)
    with pytest.raises(InputError, match="has these cells for other persons"):
        site.prepare_cells("copy", cohort, cohort="trial", unrelated_names=["blood"])


@pytest.mark.parametrize("mean_count", [2, 3, 10, 300])
def test_unrelated_cohort_with_the_same_cell_types_and_chance_matches_is_accepted(site, mean_count):
    generator = np.random.default_rng(0)
    profiles = generator.dirichlet(np.ones(30) / 3, 5)
    for index, name in enumerate(("first", "second")):
        counts = generator.poisson(mean_count * profiles[generator.integers(5, size=CELL_COUNT)]).astype(np.float32)
        cells = rename_cells(create_cohort(index, counts), name)
        site.prepare_cells(name, cells, cohort=name, value_scale="counts")
    site.withdraw_donor("first", "P1")
    assert site.count_cells("second") == ALL_COUNTS and site.is_usable("second")


@pytest.mark.parametrize("is_removed", [False, True])
def test_withdrawn_cells_are_refused_under_another_id_or_without_one(site, cohort, is_removed):
    site.prepare_cells("blood", cohort[:, 2:])
    site.withdraw_donor("blood", "P1")
    (site.directory / "blood.h5ad").unlink()
    if is_removed:
        remove_site_dataset("blood", site.layout.directory)
    cells, is_withdrawn = rename_cells(rename_donors(create_cohort(1))), get_persons(cohort) == 1
    cells.X[is_withdrawn] = cohort.X[is_withdrawn]
    for copy in (cells[:, ::-1], cells[~is_withdrawn | (np.arange(CELL_COUNT) < 60)]):
        with pytest.raises(InputError, match="'P1' of cohort default has withdrawn from dataset blood"):
            site.prepare_cells("copy", copy)
    with pytest.raises(InputError, match="Name the source's donor column"):
        site.prepare_cells("copy", cells, donor_column=None)
    site.prepare_cells("copy", cells, donor_map={"S1": ["P1"]})
    assert site.count_cells("copy") == REMAINING_COUNTS


def test_withdrawn_cells_with_other_values_are_recognized_by_their_names(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    donor_map = {f"S{person}": [f"P{person}"] for person in range(6) if person != 1}
    cohort.X += 1
    with pytest.raises(InputError, match=r"'S1' .* has the cell names that dataset blood has for 'P1'"):
        site.prepare_cells("copy", rename_donors(cohort[:, 5:]), donor_map=donor_map)


def test_known_cells_without_a_donor_column_are_refused(site, cohort):
    site.prepare_cells("blood", cohort)
    with pytest.raises(InputError, match=r"(?s)the source has 200 cells that dataset blood has .*--donor-column"):
        site.prepare_cells("copy", rename_cells(cohort), donor_column=None)


@pytest.mark.parametrize(
    ("rows", "features"),
    [
        (slice(None), slice(1, None)),
        (slice(30), slice(1, None)),
        (slice(60, None), slice(-1)),
        (slice(None, None, -1), slice(None, None, 3)),
    ],
)
@pytest.mark.parametrize("has_ties", [True, False])
def test_withdrawn_cells_with_fewer_features_and_other_names_are_a_question(site, cohort, rows, features, has_ties):
    cohort.X += 1 if has_ties else np.random.default_rng(0).random(cohort.shape, np.float32)
    site.prepare_cells("blood", cohort, value_scale="intensities")
    site.withdraw_donor("blood", "P1")
    (site.directory / "blood.h5ad").unlink()
    donor_map = {f"S{person}": [f"P{person}"] for person in range(6) if person != 1}
    with pytest.raises(
        InputError, match=r"(?s)persons:\n  donor 'S1' [^\n]* 'P1' of cohort default has withdrawn[^\n]*\nIf"
    ):
        site.prepare_cells(
            "copy", rename_cells(rename_donors(cohort[rows, features])), donor_map=donor_map, value_scale="intensities"
        )


@pytest.mark.parametrize("mean_count", [3, 10, 300])
def test_other_cells_with_fewer_features_than_the_withdrawn_ones_are_accepted(site, mean_count):
    generator = np.random.default_rng(0)
    profiles = generator.dirichlet(np.ones(30) / 3, 5)
    for index, name in enumerate(("first", "second")):
        counts = generator.poisson(mean_count * profiles[generator.integers(5, size=CELL_COUNT)]).astype(np.float32)
        site.prepare_cells(
            name, rename_cells(create_cohort(index, counts), name)[:, index:], cohort=name, value_scale="counts"
        )
        site.withdraw_donor(name, "P1")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only hashes of whole rows and columns remain")
def test_withdrawn_cells_are_a_question_without_some_of_them_and_several_features(site, cohort):
    cohort.X += 1
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    donor_map = {f"S{person}": [f"P{person}"] for person in range(6) if person != 1}
    with pytest.raises(InputError, match="'P1'"):
        site.prepare_cells("copy", rename_cells(rename_donors(cohort[60:, 3:])), donor_map=donor_map)
