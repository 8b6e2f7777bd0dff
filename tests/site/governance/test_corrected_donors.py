"""Withdrawals after the donor column of a dataset's source was edited."""

import pytest

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.withdrawal import repeat_withdrawal
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.supersessions import mark_superseded
from fedmatch.site.storage.tombstones import list_withdrawals
from tests.site.governance.cohorts import REMAINING_COUNTS, create_cohort, get_persons, rename_donors
from tests.system.commands import run_command

ORIGINAL_IDS = ["P0", "P1", "P2", "P3", "P4", "P5"]
SWAPPED_IDS = ["P1", "P0", "P2", "P3", "P4", "P5"]


@pytest.mark.parametrize("first_ids", [["P1", "P0"], ["P1", "P1"]])
def test_corrected_id_is_refused_until_a_dataset_has_the_correction(site, cohort, first_ids):
    site.prepare_cells("blood", cohort)
    path = site.write_source("blood", rename_donors(cohort, ids := first_ids + SWAPPED_IDS[2:]))
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == [200] * 6
    site.prepare_source("corrected", path)
    site.withdraw_donor("corrected", "P1")
    assert site.count_cells("blood", 0) == site.count_cells("corrected") == [200 * (item != "P1") for item in ids]


def test_id_that_has_lost_cells_to_a_new_id_is_refused(site, cohort):
    path = site.prepare_cells("blood", cohort).source
    site.prepare_source("coarse", path, min_metacell_size=11)
    site.prepare_source("no-donors", path, donor_column=None)
    corrected = cohort.copy()
    corrected.obs.loc[cohort.obs_names[1:300:6], "donor"] = "P9"
    site.write_source("blood", corrected)
    with pytest.raises(InputError, match="50 cells"):
        site.withdraw_donor("blood", "P1")


@pytest.mark.parametrize("ids", ["S0 S1 S2 S3 S4 S5", "p00 p01 p02 p03 p04 p05", "P2 P1 P0 P3 P3 P5"])
def test_edit_that_leaves_the_id_unambiguous_is_accepted(site, cohort, ids):
    site.prepare_cells("blood", cohort)
    site.write_source("blood", rename_donors(cohort, ids.split()))
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_later_correction_does_not_prevent_a_repetition(site, cohort, tmp_path, capsys):
    site.prepare_cells("blood", cohort)
    write_backup(site.layout.directory, tmp_path / "backup.zip")
    site.withdraw_donor("blood", "P1")
    (withdrawal,) = list_withdrawals(site.layout)
    site.write_source("blood", rename_donors(cohort, SWAPPED_IDS))
    restore_backup(tmp_path / "backup.zip", tmp_path / "restored")
    site.layout = load_layout(tmp_path / "restored")
    repeat_withdrawal(site.layout, withdrawal.digest, withdrawal.token)
    complete_erasures(site.layout)
    assert site.count_cells("blood") == REMAINING_COUNTS
    site.withdraw_donor("blood", "P1")
    assert "disagree" in capsys.readouterr().out


@pytest.mark.parametrize("column", ["donor", "arm"])
def test_swap_with_an_excluded_donor_is_refused(site, cohort, column):
    cohort.obs["arm"] = cohort.obs["donor"]
    site.prepare_cells("blood", cohort, source=SourceOptions(exclusions=(Exclusion(column, ("P0",)),)))
    site.write_source("blood", rename_donors(cohort, SWAPPED_IDS))
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")


def test_dataset_with_the_earlier_ids_is_refused_after_the_correction(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_source("corrected", site.write_source("blood", rename_donors(cohort, SWAPPED_IDS)))
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")


def write_sheet(site, ids, header="file,patient", file_pattern="file{}.h5ad"):
    """`ids` has the id of each person's file, or None for no row."""
    rows = [f"{file_pattern.format(person)},{donor}\n" for person, donor in enumerate(ids) if donor is not None]
    (site.directory / "sheet.csv").write_text(f"{header}\n" + "".join(rows))


def prepare_sheet(site, name, *arguments):
    options = "--side", "protein", "--name", name, "--donor-column", "patient", "--lineages", "none"
    arguments += "--samples", site.directory / "sheet.csv", "--directory", site.layout.directory
    run_command("site", "prepare", *arguments, *options)


def write_files(site, cohort, prefix="file"):
    return [site.write_source(f"{prefix}{person}", cohort[get_persons(cohort) == person]) for person in range(6)]


def test_swap_in_the_sample_sheet_is_refused(site, cohort, capsys):
    write_sheet(site, ORIGINAL_IDS)
    prepare_sheet(site, "blood", *write_files(site, cohort))
    write_sheet(site, SWAPPED_IDS)
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")
    site.withdraw_donor("blood", "P5")
    write_sheet(site, SWAPPED_IDS[:5])
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == [200] * 5 + [0]
    (site.directory / "sheet.csv").unlink()
    site.withdraw_donor("blood", "P1")
    assert "could not be checked for corrected donor ids" in capsys.readouterr().out


@pytest.mark.parametrize("is_source_deleted", [False, True])
def test_swap_is_refused_after_further_edits_of_the_sample_sheet(site, cohort, is_source_deleted):
    write_sheet(site, ORIGINAL_IDS)
    prepare_sheet(site, "blood", *(paths := write_files(site, cohort)))
    for path in paths if is_source_deleted else ():
        path.unlink()
    both_edits = {"header": "file,Subject", "file_pattern": "archive/file{}.h5ad"}
    for edits in ({"header": "file,Patient"}, {"file_pattern": "archive/file{}.h5ad"}, both_edits):
        write_sheet(site, SWAPPED_IDS, **edits)
        with pytest.raises(InputError, match="nothing was withdrawn"):
            site.withdraw_donor("blood", "P1")
    write_sheet(site, SWAPPED_IDS, header="file,patient\n,P9")  # A donor who has no file yet.
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")
    write_sheet(site, ORIGINAL_IDS, **both_edits)
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood", 0) == REMAINING_COUNTS


def test_file_without_an_id_in_the_sample_sheet_is_reported(site, cohort, capsys):
    write_sheet(site, ORIGINAL_IDS)
    prepare_sheet(site, "blood", *write_files(site, cohort))
    write_sheet(site, ORIGINAL_IDS, file_pattern="renamed{}.h5ad")
    site.withdraw_donor("blood", "P1")
    assert "has no id for" in capsys.readouterr().out
    assert site.count_cells("blood") == REMAINING_COUNTS


def test_advice_resolves_a_swap_after_the_deletion_of_the_donors_row(site, cohort):
    write_sheet(site, ORIGINAL_IDS)
    prepare_sheet(site, "blood", *write_files(site, cohort))
    write_sheet(site, [None, *SWAPPED_IDS[1:]])
    with pytest.raises(InputError, match="restore any deleted rows"):
        site.withdraw_donor("blood", "P1")
    write_sheet(site, SWAPPED_IDS)
    prepare_sheet(site, "corrected")
    site.withdraw_donor("corrected", "P1")
    assert site.count_cells("blood", 0) == site.count_cells("corrected") == [0] + [200] * 5


@pytest.mark.parametrize("is_deleted", [False, True])
def test_earlier_id_is_refused_after_the_withdrawal_from_the_corrected_dataset(site, cohort, is_deleted):
    site.prepare_cells("blood", cohort)
    site.prepare_source("corrected", site.write_source("blood", corrected := rename_donors(cohort, SWAPPED_IDS)))
    site.withdraw_donor("corrected", "P1")
    if is_deleted:
        site.write_source("blood", corrected[corrected.obs["donor"] != "P1"])
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")


def test_replaced_source_is_reported_after_a_restore_and_a_withdrawal(site, cohort):
    mark_superseded(site.layout, site.prepare_cells("blood", cohort).key)
    site.withdraw_donor("blood", "P1")
    assert any("superseded" in line for line in list_required_actions(site.layout, Policy(datasets=("blood",))))


def test_later_preparation_keeps_the_other_donor_of_a_corrected_swap(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_source("corrected", path := site.write_source("blood", rename_donors(cohort, SWAPPED_IDS)))
    site.withdraw_donor("corrected", "P1")
    site.prepare_source("later", path)
    assert site.count_cells("later") == site.count_cells("corrected")
    with pytest.raises(InputError, match="who was withdrawn"):
        site.prepare_cells("uncorrected", cohort)


@pytest.mark.parametrize("has_sheet", [False, True])
def test_overlapping_pseudonyms_keep_the_original_id_out_of_other_sources(site, cohort, has_sheet):
    def prepare_ids(name, ids):
        if has_sheet:
            write_sheet(site, ids)
            prepare_sheet(site, name)
        else:
            site.prepare_source(name, site.write_source("blood", rename_donors(cohort, ids)))

    write_files(site, cohort)
    prepare_ids("blood", ORIGINAL_IDS)
    prepare_ids("pseudonyms", pseudonyms := [*ORIGINAL_IDS[1:], "P6"])
    site.withdraw_donor("pseudonyms", "P2")
    site.prepare_cells("visits", create_cohort(seed=1))
    assert site.count_cells("visits") == [200, 0, 0, 200, 200, 200]
    prepare_ids("later", pseudonyms)
    assert site.count_cells("later") == REMAINING_COUNTS


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the ids of another file count as pseudonyms")
def test_swap_that_is_corrected_in_a_copy_is_refused(site, cohort):
    site.prepare_cells("blood", cohort)
    site.prepare_cells("corrected", rename_donors(cohort, SWAPPED_IDS))
    with pytest.raises(InputError, match="nothing was withdrawn"):
        site.withdraw_donor("blood", "P1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file with reassigned ids is known only by its path")
def test_overlapping_pseudonyms_keep_the_original_id_out_of_an_overwritten_file(site, cohort):
    for name, ids in (("blood", ORIGINAL_IDS), ("pseudonyms", [*ORIGINAL_IDS[1:], "P6"])):
        site.prepare_source(name, site.write_source("blood", rename_donors(cohort, ids)))
    site.withdraw_donor("pseudonyms", "P2")
    site.prepare_source("visits", site.write_source("blood", create_cohort(seed=1)))
    assert site.count_cells("visits") == [200, 0, 0, 200, 200, 200]


@pytest.mark.xfail(strict=True, raises=InputError, reason="a row with the same file name counts as the moved file")
def test_sample_sheet_may_be_reused_for_other_files_with_the_same_names(site, cohort):
    write_sheet(site, ORIGINAL_IDS)
    prepare_sheet(site, "blood", *write_files(site, cohort))
    (site.directory / "visit2").mkdir()
    write_files(site, create_cohort(seed=1), "visit2/file")
    write_sheet(site, SWAPPED_IDS, file_pattern="visit2/file{}.h5ad")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == REMAINING_COUNTS
