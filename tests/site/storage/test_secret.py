import shutil

import numpy as np
import pytest

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.donors.tokens import read_withdrawal_keys
from fedmatch.site.governance.restriction_keys import read_dataset_restrictions
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.governance.withdrawal import repeat_withdrawals
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.generations import store_reported_generations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import create_secret_store, load_site_secret
from tests.datasets.preparation.fixtures import generate_counts
from tests.site.governance.cohorts import Site, create_cohort
from tests.site.sites import create_site, prepare_counts, remove_servers


def prepare_cohort(layout, min_metacell_donors=3):
    donors = np.array([f"P{index % 8}" for index in range(1000)])
    return prepare_counts(layout, "blood", generate_counts()[0], min_metacell_donors=min_metacell_donors, donor=donors)


def test_successor_has_the_same_secret_and_is_restorable_after_the_loss_of_both_disks(tmp_path):
    layout = create_site(tmp_path)
    secret = open_dataset(layout, prepare_cohort(layout).info.digest).noise_secret
    (layout.directory / "sharing").mkdir()
    withdraw_site_donor(remove_servers(layout).directory, "blood", "P3")
    assert not (layout.directory / "sharing").exists()
    successor = find_registration(layout, "blood")
    for directory in (layout.data_directory, layout.mirror_directory):
        shutil.rmtree(directory)
    restore_dataset(layout, successor, thread_count=1)
    assert 800 < successor.info.cell_count <= 875
    assert open_dataset(layout, successor.info.digest).noise_secret == secret == load_site_secret(layout)


@pytest.mark.parametrize("min_donor_count", [1, 3])
def test_digest_depends_on_the_site_only_under_a_donor_floor(tmp_path, min_donor_count):
    first, second = (prepare_cohort(create_site(tmp_path / name), min_donor_count).info.digest for name in "ab")
    assert (first == second) == (min_donor_count == 1)


@pytest.mark.parametrize("damage_file", [lambda path: path.unlink(), lambda path: path.write_bytes(b"damaged")])
def test_one_intact_copy_repairs_the_others_and_a_lost_secret_is_not_replaced(tmp_path, damage_file):
    layout = create_site(tmp_path)
    secret, paths = load_site_secret(layout), create_secret_store(layout).get_paths("site")
    for intact_path in paths:
        for path in set(paths) - {intact_path}:
            damage_file(path)
        assert load_site_secret(layout) == secret
    for path in paths:
        damage_file(path)
    with pytest.raises(InputError, match="secret is lost"):
        prepare_cohort(layout)


def test_secret_of_another_site_is_refused(tmp_path):
    layout, other = create_site(tmp_path / "a"), create_site(tmp_path / "b")
    assert load_site_secret(layout) != load_site_secret(other)
    create_secret_store(layout).write_file("site", create_secret_store(other).read_file("site"))
    with pytest.raises(InputError, match="does not match"):
        load_site_secret(layout)


def test_backup_before_the_first_dataset_holds_the_secret(tmp_path):
    layout = create_site(tmp_path)
    write_backup(layout.directory, tmp_path / "backup.zip")
    restore_backup(tmp_path / "backup.zip", tmp_path / "restored")
    assert load_site_secret(load_layout(tmp_path / "restored")) == load_site_secret(layout)


def test_reinstalled_site_creates_no_second_secret_and_imports_no_withdrawn_donor(tmp_path):
    original, reinstalled = (Site(tmp_path / name) for name in ("original", "reinstalled"))
    original.prepare_cells("blood", create_cohort(), min_metacell_donors=3)
    original.withdraw_donor("blood", "P1")
    store_reported_generations(reinstalled.layout, read_dataset_restrictions(original.layout))
    with pytest.raises(InputError, match="secret may be lost"):
        reinstalled.prepare_cells("blood", create_cohort(), min_metacell_donors=3)
    repeat_withdrawals(reinstalled.layout, read_withdrawal_keys(original.layout))
    with pytest.raises(InputError, match="cannot attribute"):
        check_site_is_current(reinstalled.layout)
    reinstalled.run_command("confirm-withdrawals", "--yes")
    check_site_is_current(reinstalled.layout)
