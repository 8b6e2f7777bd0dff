"""Who the donors of a source are: by a declaration or an exact identity, and otherwise by a question."""

import numpy as np
import pytest

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.state.identity import end_restored_state
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from tests.site.governance.cohorts import (
    ALL_COUNTS,
    CELL_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    create_other_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)
from tests.site.governance.crash_states import collect_crash_states


def test_known_id_with_other_cells_is_a_question_that_stores_nothing(site, cohort):
    site.prepare_cells("blood", cohort)
    paths = site.list_files()
    with pytest.raises(InputError, match=r"ids 'P0', 'P1'.* pass --cohort default; .* --cohort with a new name"):
        site.prepare_cells("biopsies", create_other_cohort())
    assert site.list_files() == paths


@pytest.mark.parametrize("is_prepared_first", [False, True])
@pytest.mark.parametrize(("cohort_name", "expected_counts"), [("default", REMAINING_COUNTS), ("trial", ALL_COUNTS)])
def test_id_means_the_same_person_at_a_withdrawal_and_at_an_import(
    site, cohort, cohort_name, expected_counts, is_prepared_first
):
    site.prepare_cells("blood", cohort)
    if is_prepared_first:
        site.prepare_cells("biopsies", create_other_cohort(), cohort=cohort_name)
    site.withdraw_donor("blood", "P1")
    if is_prepared_first:
        assert site.count_cells("biopsies") == site.count_cells("biopsies", 0) == expected_counts
    cohort_name = None if is_prepared_first else cohort_name
    site.prepare_cells("biopsies", create_other_cohort(), cohort=cohort_name, min_metacell_donors=3)
    assert site.count_cells("biopsies") == expected_counts and site.is_usable("biopsies")


@pytest.mark.parametrize("features", [slice(None), slice(None, None, -1), slice(5, None)])
def test_known_id_with_exactly_the_same_cells_is_the_same_person(site, cohort, features):
    site.prepare_cells("blood", cohort, cohort="trial")
    site.prepare_cells("copy", rename_cells(cohort[::-1, features]))
    site.withdraw_donor("copy", "P1")
    assert site.count_cells("blood", 0) == site.count_cells("copy", 0) == REMAINING_COUNTS
    assert {item.cohort for item in read_registry(site.layout).ids} == {"trial"}


@pytest.mark.parametrize(("first", "second"), [("100000", "1e+05"), ("1.05e+07", "10500000")])
def test_number_with_an_exponent_does_not_become_another_person(site, cohort, first, second):
    site.prepare_cells("blood", rename_donors(cohort, ["A0", first, "A2", "A3", "A4", "A5"]))
    site.withdraw_donor("blood", first)
    biopsies = rename_donors(create_other_cohort(), ["B0", second, "B2", "B3", "B4", "B5"])
    for cohort_name in (None, "default"):
        with pytest.raises(InputError, match="is the same number as the site's id"):
            site.prepare_cells("biopsies", biopsies, cohort=cohort_name)
    site.prepare_cells("biopsies", biopsies, donor_map={second: [first]})
    site.prepare_cells("biopsies", biopsies)
    assert site.count_cells("biopsies") == REMAINING_COUNTS
    with pytest.raises(InputError, match="one donor in two spellings"):
        site.prepare_cells("both", rename_donors(create_other_cohort(2), [first, second, *"CDEF"]), cohort="trial")


def test_subset_of_known_donors_is_a_question(site, cohort):
    site.prepare_cells("blood", cohort)
    with pytest.raises(InputError, match="already has the donor ids"):
        site.prepare_cells("subset", cohort[:600])
    with pytest.raises(InputError, match="has these cells for other persons"):
        site.prepare_cells("subset", cohort[:600], cohort="trial")
    site.prepare_cells("subset", cohort[:600], cohort="default")


def test_file_with_a_withdrawn_donor_needs_no_declaration_under_another_name(site, cohort):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    for _ in range(2):
        site.prepare_cells("copy", cohort)
        assert site.count_cells("copy") == REMAINING_COUNTS
        assert site.notes == ["Left out the withdrawn donor 'P1'."]


def test_name_of_a_removed_dataset_does_not_identify_other_cells(site, cohort):
    site.prepare_cells("blood", cohort)
    remove_site_dataset("blood", site.layout.directory)
    with pytest.raises(InputError, match="already has the donor ids"):
        site.prepare_cells("blood", create_other_cohort())
    site.prepare_cells("blood", cohort)


def test_killed_import_can_be_repeated_without_a_further_declaration(site, cohort, tmp_path):
    path = site.write_source("blood", cohort)
    directories = collect_crash_states(
        site.layout.directory, tmp_path / "states", lambda: site.prepare_source("blood", path)
    )
    states = [
        item for item in map(load_layout, directories) if read_registry(item).ids and not list_registrations(item)
    ]
    assert states
    for site.layout in states[0], states[-1]:
        end_restored_state(site.layout)
        site.prepare_source("blood", path)
        assert len(read_registry(site.layout).person_ids) == 6


@pytest.mark.parametrize(("format_id", "format_later_id"), [(int, float), ("P{:03}".format, "p-{}".format)])
def test_withdrawn_id_is_left_out_in_another_spelling(site, cohort, format_id, format_later_id):
    site.prepare_cells("january", rename_donors(cohort, list(map(format_id, range(6)))))
    site.withdraw_donor("january", str(format_later_id(1)))
    site.prepare_cells(
        "may", rename_donors(create_other_cohort(), list(map(format_later_id, range(6)))), cohort="default"
    )
    assert site.count_cells("may") == REMAINING_COUNTS


def test_pseudonyms_are_the_persons_of_the_donor_map_in_every_later_import(site, cohort):
    site.prepare_cells("blood", cohort)
    donor_map = {f"S{person}": [f"P{person}"] for person in range(6)}
    site.prepare_cells("biopsies", rename_donors(create_other_cohort(1)), cohort="trial", donor_map=donor_map)
    assert site.notes == ["The source has 6 known and 0 new person(s)."]
    site.withdraw_donor("blood", "P1")
    site.prepare_cells("relapses", rename_donors(create_other_cohort(2)), cohort="trial")
    assert site.count_cells("biopsies", 0) == site.count_cells("relapses") == REMAINING_COUNTS


def test_pseudonyms_from_the_range_of_the_ids_need_their_own_cohort(site, cohort):
    pseudonyms = [f"P{(person + 1) % 6}" for person in range(6)]
    donor_map = {pseudonym: [f"P{person}"] for person, pseudonym in enumerate(pseudonyms)}
    with pytest.raises(InputError, match="cannot redefine the ids"):
        site.prepare_cells("masked", rename_donors(cohort, pseudonyms), donor_map=donor_map)
    site.prepare_cells("blood", cohort)
    with pytest.raises(InputError, match="cannot redefine the ids"):
        site.prepare_cells("masked", rename_donors(cohort, pseudonyms), donor_map=donor_map)
    site.prepare_cells("masked", rename_donors(cohort, pseudonyms), cohort="masked", donor_map=donor_map)
    site.withdraw_donor("masked", "P2")
    assert site.count_cells("blood", 0) == site.count_cells("masked", 0) == REMAINING_COUNTS
    site.write_source("masked", create_other_cohort())
    site.prepare_source("later", site.directory / "masked.h5ad", cohort="default")
    assert site.count_cells("later") == REMAINING_COUNTS


def test_withdrawal_erases_a_whole_pool_but_not_the_other_cells_of_its_members(site, cohort):
    cohort.X[::7] = 0
    cohort.X[3::7] = cohort.X[3]
    cohort.obs["donor"] = np.where((get_persons(cohort) < 2) & (np.arange(CELL_COUNT) < 600), "A", cohort.obs["donor"])
    site.prepare_cells("blood", cohort, donor_map={"A": ["P0", "P1"]})
    with pytest.raises(InputError, match="is a pool; name one of its members with --cohort default --donor P0 or"):
        site.withdraw_donor("blood", "A")
    site.withdraw_donor(None, "P1", cohort="default")
    assert site.count_cells("blood", 0) == site.count_cells("blood") == [100, 0, 200, 200, 200, 200]
    site.prepare_cells("blood", cohort, min_metacell_donors=3)
    assert site.count_cells("blood") == [100, 0, 200, 200, 200, 200]


def test_pool_with_the_id_of_one_member_is_a_question(site, cohort):
    site.prepare_cells("blood", cohort)
    pooled = rename_donors(cohort, ["P1", "P1", "P2", "P3", "P4", "P5"])
    with pytest.raises(InputError, match="'P1' of cohort default has 200 cells that dataset blood has for 'P0'"):
        site.prepare_cells("pooled", pooled, cohort="default")


def test_donor_map_must_name_an_id_of_the_source(site, cohort):
    with pytest.raises(InputError, match="none of the source's ids"):
        site.prepare_cells("blood", cohort, donor_map={"S1": ["P1"]})
    with pytest.raises(InputError, match="require --donor-column"):
        site.prepare_cells("blood", cohort, cohort="trial", donor_column=None)


def test_equal_cell_names_are_a_question_once(site, cohort):
    site.prepare_cells("blood", cohort)
    normalized = rename_donors(cohort[::-1])
    normalized.X = np.log1p(normalized.X)
    with pytest.raises(
        InputError, match=r"(?s)'S0' .* cell names that dataset blood has for 'P0'.*--unrelated-to blood"
    ):
        site.prepare_cells("normalized", normalized, value_scale="log")
    site.prepare_cells("unrelated", rename_donors(create_cohort(1)), unrelated_names=["blood"])
    for name in ("unrelated", "blood"):
        site.prepare_source(name, site.directory / f"{name}.h5ad")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("unrelated") == ALL_COUNTS


@pytest.mark.parametrize("donor_column", [None, "specimen"])
def test_withdrawn_id_in_an_unused_donor_column_is_a_question(site, cohort, donor_column):
    site.prepare_cells("blood", cohort)
    site.withdraw_donor("blood", "P1")
    remove_site_dataset("blood", site.layout.directory)
    cells = create_other_cohort()
    cells.obs["specimen"] = "S" + cells.obs["donor"]
    with pytest.raises(InputError, match="--exclude donor=P1, or pass --unrelated-to blood"):
        site.prepare_cells("biopsies", cells, donor_column=donor_column)
    if donor_column:
        site.prepare_cells("biopsies", cells, donor_column=donor_column, donor_map={"SP1": ["P1"]})
    else:
        source = SourceOptions(exclusions=(Exclusion("donor", ("P1",)),))
        site.prepare_cells("biopsies", cells, donor_column=None, source=source)
    assert site.count_cells("biopsies") == REMAINING_COUNTS
    site.prepare_cells("other", create_other_cohort(2), donor_column=None, unrelated_names=["blood"])
    assert site.count_cells("other") == ALL_COUNTS
