"""The floors count persons, and the noise is keyed by them."""

import pytest

from fedmatch.errors import InputError
from fedmatch.site.storage.datasets import open_dataset
from tests.site.governance.cohorts import PERSON_COUNT, REMAINING_COUNTS, create_other_cohort, rename_donors


def test_pseudonyms_give_no_new_noise(site, cohort):
    first = site.prepare_cells("blood", cohort, min_metacell_donors=3)
    pseudonyms = [f"S{(5 * person + 2) % PERSON_COUNT}" for person in range(PERSON_COUNT)]
    donor_map = {pseudonym: [f"P{person}"] for person, pseudonym in enumerate(pseudonyms)}
    second = site.prepare_cells("masked", rename_donors(cohort, pseudonyms), donor_map=donor_map, min_metacell_donors=3)
    assert second.info.digest == first.info.digest
    site.withdraw_donor("masked", pseudonyms[1])
    for name in ("blood", "masked"):
        assert site.count_cells(name, 0) == REMAINING_COUNTS and site.read_stored_cells(name) == site.read_cells(name)


@pytest.mark.parametrize(
    "donor_map",
    [
        {f"S{index}": [f"P{index % 2}"] for index in range(6)},
        {f"S{index}": [f"P{index}", f"P{index + 1}"] for index in range(5)},
    ],
)
def test_ids_with_a_common_person_count_once(site, cohort, donor_map):
    with pytest.raises(InputError, match=r"too few donors.* has 2"):
        site.prepare_cells("blood", rename_donors(cohort), donor_map=donor_map, min_metacell_donors=3)


def test_equal_first_ids_of_two_cohorts_count_twice(site, cohort):
    site.prepare_cells("blood", cohort)
    donor_map = {"S0": ["P1"], "S1": ["trial:p-1"]}
    site.prepare_cells("mixed", rename_donors(create_other_cohort()), donor_map=donor_map, min_metacell_donors=3)
    assert len(set(open_dataset(site.layout, site.get_digest("mixed")).donor_names)) == PERSON_COUNT
    site.withdraw_donor(None, "P1", cohort="trial")
    assert site.count_cells("mixed", 0) == REMAINING_COUNTS
