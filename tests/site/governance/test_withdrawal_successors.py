"""The datasets that are prepared after a withdrawal."""

import numpy as np
import pytest

from fedmatch.site.commands import prepare
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.storage.catalog import find_registration
from tests.site.governance.cohorts import (
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
)
from tests.site.sites import commit_withdrawal


@pytest.mark.parametrize("change", ["deleted", "other cohort", "fewer cells"])
def test_successor_has_the_stored_cells_whatever_has_become_of_the_source(site, cohort, change):
    site.prepare_cells("blood", cohort)
    expected = {(0, row) for row in np.flatnonzero(get_persons(cohort) != 1)}
    if change == "deleted":
        (site.directory / "blood.h5ad").unlink()
    else:
        site.write_source("blood", create_cohort(1) if change == "other cohort" else cohort[:600])
        site.run_command("detach-source", "blood")
    site.withdraw_donor("blood", "P1")
    assert site.read_cells("blood") == site.read_stored_cells("blood") == expected and site.is_usable("blood")


def test_successor_is_the_dataset_of_a_source_without_the_donor(site, cohort):
    site.prepare_cells("blood", cohort, min_metacell_donors=3)
    site.withdraw_donor("blood", "P1")
    expected = site.prepare_cells("expected", cohort[get_persons(cohort) != 1], min_metacell_donors=3)
    assert site.get_digest("blood") == expected.info.digest


def test_successor_lacks_a_donor_whose_deletion_is_incomplete(site, cohort):
    site.prepare_cells("blood", cohort)
    commit_withdrawal(site.layout, "blood", "P1")
    prepare.prepare_successor(site.layout, "blood", thread_count=1)
    assert site.count_cells("blood") == REMAINING_COUNTS


def test_lineages_can_be_corrected_after_withdrawals(site):
    site.prepare_cells("blood", cohort := create_cohort(), min_metacell_donors=3)
    for donor in ("P3", "P2", "P1"):
        site.withdraw_donor("blood", donor)
    corrected = site.prepare_cells(
        "blood", cohort[get_persons(cohort) != 3], lineages=("T", "B"), min_metacell_donors=3
    )
    assert len(corrected.predecessors) == 4


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_successor_does_not_need_the_file_of_the_donor(site, is_deleted_first):
    site.prepare_files("blood", create_cohort())
    if is_deleted_first:
        (site.directory / "file1.h5ad").unlink()
    site.withdraw_donor("blood", "P1")
    (site.directory / "file1.h5ad").unlink(missing_ok=True)
    prepare.restore_dataset(site.layout, find_registration(site.layout, "blood"), thread_count=1)
    assert site.count_cells("blood") == REMAINING_COUNTS


def test_successor_meets_the_floors_of_the_present_policy(site):
    site.prepare_cells("blood", create_cohort(), min_metacell_donors=3)
    site.layout.policy_path.write_text("format_version = 2\nmin_metacell_donors = 5\n")
    site.withdraw_donor("blood", "P1")
    assert find_registration(site.layout, "blood").options.min_metacell_donors == 5
    site.withdraw_donor("blood", "P2")
    assert site.count_cells("blood") == [200, 0, 0, 200, 200, 200]
    assert not site.is_usable("blood")


def test_dataset_without_a_successor_is_erased_and_no_longer_published(site):
    digest = site.prepare_cells("blood", create_cohort(), min_metacell_donors=6).info.digest
    site.layout.policy_path.write_text('format_version = 2\ndatasets = ["blood"]\n')
    registry = DatasetRegistry(site.layout, "north", 1)
    assert registry.get_catalog().datasets
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == REMAINING_COUNTS
    assert not registry.get_catalog().datasets
    assert registry.get_catalog().list_names(digest) == ["blood"]


def test_overtaken_withdrawal_does_not_report_an_unpublished_dataset(site, cohort, monkeypatch, capsys):
    def prepare_after_another_withdrawal(*arguments, **options):
        monkeypatch.undo()
        site.withdraw_donor("blood", "P2")
        return prepare.prepare_dataset(*arguments, **options)

    site.prepare_cells("blood", cohort)
    monkeypatch.setattr(prepare, "prepare_dataset", prepare_after_another_withdrawal)
    site.withdraw_donor("blood", "P1")
    assert "no longer published" not in capsys.readouterr().out
    assert site.count_cells("blood") == [200, 0, 0, 200, 200, 200] and site.is_usable("blood")
