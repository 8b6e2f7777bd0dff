"""A steward repeats a complete withdrawal after the site has lost both copies of its dataset."""

import shutil

import pytest

from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.storage.datasets import list_stored_directories
from tests.site.governance.cohorts import REMAINING_COUNTS, create_cohort


def delete_first_version(site, name):
    for directory in list_stored_directories(site.layout)[site.get_digest(name, 0)]:
        shutil.rmtree(directory)


def test_repetition_succeeds_after_the_loss_of_the_predecessor(site, cohort):
    site.prepare_cells("study", cohort)
    site.withdraw_donor("study", "P1")
    delete_first_version(site, "study")
    site.withdraw_donor("study", "P1")
    assert site.is_usable("study") and site.count_cells("study") == REMAINING_COUNTS
    with pytest.raises(NotFoundError, match="has no cell"):
        site.withdraw_donor("study", "P9")


@pytest.mark.parametrize(("donor", "is_blocked"), [("P1", False), ("P2", True)])
def test_only_a_new_withdrawal_from_a_lost_dataset_blocks_the_others(site, cohort, donor, is_blocked):
    site.prepare_cells("study", cohort)
    site.prepare_cells("other", create_cohort(1))
    (site.directory / "study.h5ad").unlink()  # So that it gets no successor.
    site.withdraw_donor("study", "P1", absent_names=["other"])
    delete_first_version(site, "study")
    with pytest.raises(InputError, match="both copies of dataset study"):
        site.withdraw_donor("study", donor)
    assert site.is_blocked("other") == is_blocked
