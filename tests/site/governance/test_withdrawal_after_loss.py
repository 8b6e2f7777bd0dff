"""Withdrawals at a site that has lost both copies of a dataset, or its catalog."""

import shutil

import pytest

from fedmatch.cli.governance import remove_site_dataset
from fedmatch.errors import UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.storage.catalog import create_catalog_store
from fedmatch.site.storage.cells import create_cell_store
from fedmatch.site.storage.datasets import list_stored_directories
from tests.site.donors.runs import count_stored_matches, store_run
from tests.site.governance.cohorts import ALL_COUNTS, REMAINING_COUNTS, create_other_cohort


def corrupt_both_copies(site, digest, pattern):
    for directory in list_stored_directories(site.layout)[digest]:
        for path in directory.glob(pattern):
            path.write_bytes(b"corrupt")


@pytest.mark.parametrize("is_repeated", [False, True])
def test_lost_predecessor_fails_no_withdrawal_and_is_erased_when_it_returns(site, cohort, tmp_path, is_repeated):
    digest = site.prepare_cells("blood", cohort).info.digest
    run_id = store_run(site.layout, "blood", digest)
    site.withdraw_donor("blood", "P0")
    directories = list_stored_directories(site.layout)[digest]
    backups = [directory.rename(tmp_path / f"backup-{index}") for index, directory in enumerate(directories)]
    site.withdraw_donor("blood", "P1")
    assert not count_pending_erasures(site.layout)
    for backup, directory in zip(backups, directories, strict=True):
        backup.rename(directory)
    assert count_pending_erasures(site.layout)
    with pytest.raises(UnavailableError, match="site withdraw"):
        load_result(site.layout.directory, run_id)
    if is_repeated:
        site.withdraw_donor("blood", "P1")
    else:
        complete_erasures(site.layout)
    assert load_result(site.layout.directory, run_id).n_obs == count_stored_matches(site.layout, run_id) == 800
    assert not count_pending_erasures(site.layout)


@pytest.mark.parametrize("donor", ["P1", "P2"])
def test_withdrawal_from_a_lost_dataset_without_a_successor_blocks_no_other(site, cohort, donor):
    digest = site.prepare_cells("study", cohort, min_metacell_donors=6).info.digest
    site.prepare_cells("other", create_other_cohort(), cohort="trial")
    site.withdraw_donor("study", "P1")
    for directory in list_stored_directories(site.layout)[digest]:
        shutil.rmtree(directory)
    site.withdraw_donor("study", donor)
    assert site.is_usable("other") and site.count_cells("other") == ALL_COUNTS
    assert {f"P{row % 6}" for _, row in site.read_stored_cells("study")}.isdisjoint({"P1", donor})
    assert not count_pending_erasures(site.layout)


@pytest.mark.parametrize("pattern", ["*", "cell_components.npy"])
def test_lost_dataset_is_prepared_again_first_so_that_the_other_donors_keep_their_results(site, cohort, pattern):
    digest = site.prepare_cells("blood", cohort).info.digest
    run_id = store_run(site.layout, "blood", digest)
    (site.directory / "blood.h5ad").unlink()
    corrupt_both_copies(site, digest, pattern)
    site.withdraw_donor("blood", "P1")
    assert load_result(site.layout.directory, run_id).n_obs == 1000
    assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS


@pytest.mark.parametrize("pattern", ["*.json", "cell_components.npy"])
def test_dataset_that_cannot_be_redacted_gets_a_successor_and_names_the_remedy(site, cohort, pattern, capsys):
    digest = site.prepare_cells("blood", cohort).info.digest
    site.withdraw_donor("blood", "P0")
    corrupt_both_copies(site, digest, pattern)
    with pytest.raises(UnavailableError, match=f"dataset blood .*site remove-dataset {digest}") as error:
        site.withdraw_donor("blood", "P1")
    assert str(site.layout.directory) not in str(error.value) + capsys.readouterr().out
    assert site.count_cells("blood") == [0, 0, 200, 200, 200, 200] and site.is_usable("blood")
    remove_site_dataset(digest, site.layout.directory)
    assert not count_pending_erasures(site.layout)


def test_withdrawal_finds_the_cells_of_a_dataset_that_the_catalog_has_lost(site, cohort):
    registration = site.prepare_cells("blood", cohort)
    run_id = store_run(site.layout, "blood", registration.info.digest)
    create_catalog_store(site.layout).delete_file("blood.json")
    site.withdraw_donor("blood", "P1")
    remaining = registration.manifest.select_partitions(lambda partition: partition.donor != "P1")
    assert set(create_cell_store(site.layout).list_names()) == {f"blood/{name}" for name in remaining.list_file_names()}
    assert load_result(site.layout.directory, run_id).n_obs == 1000
