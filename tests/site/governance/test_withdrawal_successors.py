"""The datasets that are prepared after a withdrawal."""

import anndata
import numpy as np
import pytest

from fedmatch.datasets.preparation import prepare
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.storage.catalog import find_registration
from tests.site.governance.cohorts import (
    CELL_COUNT,
    REMAINING_COUNTS,
    create_cohort,
    get_persons,
    rename_cells,
    rename_donors,
)


@pytest.mark.parametrize("change", ["other cohort", "more cells", "fewer cells", "more features", "other ids"])
def test_changed_source_gives_no_successor(site, change, capsys):
    cohort, other = create_cohort()[:, :-1].copy(), rename_cells(rename_donors(create_cohort(1)[:, :-1]))
    site.prepare_cells("blood", cohort)
    sources = {
        "other cohort": other,
        "more cells": anndata.concat([cohort, other]),
        "fewer cells": cohort[get_persons(cohort) != 2],
        "more features": create_cohort(),
        "other ids": rename_donors(cohort[get_persons(cohort) != 0], ["P1", "P0", "P2", "P3", "P4", "P5"]),
    }
    site.write_source("blood", sources[change])
    site.withdraw_donor("blood", "P1")
    assert "has no successor" in capsys.readouterr().out
    assert not site.is_usable("blood")
    site.write_source("blood", cohort)
    site.withdraw_donor("blood", "P1")
    assert site.is_usable("blood")


def test_successor_keeps_the_person_with_an_id_withdrawn_from_another_cohort(site):
    site.prepare_cells("pilot", create_cohort(0))
    site.prepare_cells("blood", create_cohort(1))
    site.withdraw_donor("pilot", "P5")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == REMAINING_COUNTS
    assert site.is_usable("blood")


@pytest.mark.parametrize(("format_id", "format_later_id"), [(int, float), ("P{:03}".format, "p-{}".format)])
def test_withdrawn_id_is_left_out_in_another_spelling(site, format_id, format_later_id):
    site.prepare_cells("january", rename_donors(create_cohort(0), list(map(format_id, range(6)))))
    site.withdraw_donor("january", str(format_id(1)))
    site.prepare_cells("february", rename_donors(create_cohort(1), list(map(format_later_id, range(6)))))
    assert site.count_cells("february") == REMAINING_COUNTS


def test_withdrawn_cells_are_refused_in_a_small_number_and_with_reordered_features(site):
    site.prepare_cells("blood", cohort := create_cohort())
    site.withdraw_donor("blood", "P1")
    for cells in (cohort[:, ::-1], cohort[(get_persons(cohort) != 1) | (np.arange(CELL_COUNT) < 60)]):
        with pytest.raises(InputError, match="are those of donor 'P1'"):
            site.prepare_cells("copy", rename_donors(cells))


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
    restore_dataset(site.layout, find_registration(site.layout, "blood"), thread_count=1)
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


DELETED_VALUES = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a hash of all features cannot be completed with several values"
)


@pytest.mark.parametrize(
    ("missing_count", "deletes_rows"),
    [(1, False), (1, True), (5, False), (20, False), pytest.param(5, True, marks=DELETED_VALUES)],
)
def test_withdrawn_cells_are_refused_with_another_id_and_fewer_features(site, cohort, missing_count, deletes_rows):
    cohort.X += 1
    site.prepare_cells("blood", cohort)
    for donor in ("P1", "P2"):
        site.withdraw_donor("blood", donor)
    if deletes_rows:
        site.write_source("blood", cohort[get_persons(cohort) != 1])
    copy = rename_cells(rename_donors(cohort[get_persons(cohort) != 2][::-1, missing_count:]))
    site.prepare_cells("remaining", copy[get_persons(copy) != 1])
    site.prepare_cells("unrelated", rename_donors(create_cohort(1)[:, missing_count:]))
    with pytest.raises(InputError, match="are those of donor 'P1'"):
        site.prepare_cells("copy", copy)
