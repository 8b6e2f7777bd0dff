"""What a restored site concludes from the generations that its lost directories have published."""

import json
import os
import shutil
import time
from functools import partial

import pytest

from fedmatch.checksums import append_checksum
from fedmatch.errors import InputError
from fedmatch.protocol.restrictions import RegistrationRemoval, RegistrationSupersession
from fedmatch.site.commands.prepare import prepare_successor
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.inventory import list_required_actions
from fedmatch.site.governance.policy import load_policy
from fedmatch.site.governance.removal import remove_dataset
from fedmatch.site.governance.restriction_keys import read_dataset_restrictions
from fedmatch.site.storage.catalog import (
    create_catalog_store,
    find_registration,
    list_all_registrations,
    list_catalog_inputs,
    list_registrations,
)
from fedmatch.site.storage.cells import create_cell_store
from fedmatch.site.storage.generations import compute_subject
from fedmatch.site.storage.layout import load_layout
from tests.site.governance.cohorts import Site, create_cohort


def copy_site(layout, directory):
    return load_layout(shutil.copytree(layout.directory, directory))


def catch_up(layout, restrictions):
    """Return the names that the site withholds, and those of the versions that it keeps."""
    (tracker := RestrictionTracker(layout, lambda: None)).add_reported_restrictions(restrictions)
    tracker.follow_files(is_caught_up=True, is_confirmed=False)
    return {name for name, _ in tracker.superseded_datasets}, [
        item.info.name for item in list_all_registrations(layout)
    ]


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.source = site.write_source("blood", create_cohort())
    site.prepare = partial(site.prepare_source, "blood", min_metacell_donors=3)
    site.original = site.prepare(site.source)
    site.raise_floor = partial(site.prepare, site.source, min_metacell_size=site.original.options.min_metacell_size + 1)
    site.backup = copy_site(site.layout, tmp_path / "backup")
    return site


@pytest.mark.parametrize("clock_offset", [0, -3600])
def test_superseded_dataset_is_withheld_until_it_is_prepared_again(sites, tmp_path, monkeypatch, clock_offset):
    layout, original = sites.rna.layout, sites.rna.prepare_dataset("cells")
    assert sites.rna.prepare_dataset("cells") == original
    backup = shutil.copytree(layout.directory, tmp_path / "backup")
    monkeypatch.setattr(time, "time", lambda read_clock=time.time: read_clock() + clock_offset)
    sites.rna.prepare_dataset("cells", shutil.copy(original.source, tmp_path / "corrected.h5ad"))
    restrictions = read_dataset_restrictions(layout)
    shutil.rmtree(layout.directory)
    backup.rename(layout.directory)

    def read_state():
        names = catch_up(layout, restrictions)[0]
        return names, any(
            "was superseded" in line for line in list_required_actions(layout, load_policy(layout.policy_path))
        )

    assert read_state() == ({"cells"}, True)
    with pytest.raises(InputError, match="changed after the site's backup"):
        prepare_successor(layout, "cells", thread_count=1)
    assert sites.rna.prepare_dataset("cells").info == original.info
    assert read_state() == (set(), False)


def test_another_source_changes_the_generation_but_not_the_order_of_the_datasets(sites, tmp_path):
    original = sites.rna.prepare_dataset("first")
    sites.rna.prepare_dataset("second")
    corrected = sites.rna.prepare_dataset("first", shutil.copy(original.source, tmp_path / "corrected.h5ad"))
    assert (corrected.key, corrected.generation > original.generation) == (original.key, True)
    assert [item.info.name for item in list_registrations(sites.rna.layout)][-2:] == ["first", "second"]


@pytest.mark.parametrize("change", ["source", "floor"])
def test_withdrawn_dataset_is_superseded_only_once_its_successor_is_replaced(site, tmp_path, change):
    site.withdraw_donor("blood", "P1")
    site.withdraw_donor("blood", "P2")
    assert catch_up(site.backup, read_dataset_restrictions(site.layout))[0] == set()
    if change == "source":
        site.prepare(shutil.copy(site.source, tmp_path / "corrected.h5ad"))
    else:
        site.raise_floor()
    assert catch_up(site.backup, read_dataset_restrictions(site.layout))[0] == {"blood"}


def test_repeated_withdrawal_publishes_no_successor_with_options_that_the_steward_has_replaced(site, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr("fedmatch.cli.withdraw.prepare_successors", lambda *_: None)
        site.withdraw_donor("blood", "P1")
    site.raise_floor()
    restrictions, site.layout = read_dataset_restrictions(site.layout), site.backup
    catch_up(site.layout, restrictions)
    site.withdraw_donor("blood", "P1")
    assert find_registration(site.layout, "blood").info == site.original.info


def test_removal_covers_the_backup_of_an_earlier_generation_of_its_digest(site, tmp_path):
    site.prepare(shutil.copy(site.source, tmp_path / "corrected.h5ad"))
    site.raise_floor()
    successor_backup = copy_site(site.layout, tmp_path / "successor")
    remove_dataset(site.layout, site.original.info.digest)
    restrictions = read_dataset_restrictions(site.layout)
    assert catch_up(successor_backup, restrictions) == (set(), ["blood"])
    site.layout = site.backup
    assert catch_up(site.layout, restrictions) == ({"blood"}, ["blood"])
    site.raise_floor()
    assert catch_up(site.layout, restrictions) == (set(), ["blood"])
    assert find_registration(site.layout, "blood").info != site.original.info


@pytest.mark.parametrize("keeps_tombstones", [False, True])
def test_removal_of_the_version_that_is_current_in_a_backup_deletes_no_other(site, tmp_path, keeps_tombstones):
    second = site.prepare(site.write_source("blood", create_cohort()[60:]))
    backup, cells = copy_site(site.layout, tmp_path / "second"), site.read_stored_cells("blood")
    site.prepare(site.write_source("blood", create_cohort()[120:]))
    remove_dataset(site.layout, second.info.digest)
    if keeps_tombstones:
        shutil.copytree(site.layout.directory / "removed-datasets", backup.directory / "removed-datasets")
    restrictions, site.layout = read_dataset_restrictions(site.layout), backup
    assert catch_up(backup, restrictions) == ({"blood"}, ["blood", "blood"])
    complete_erasures(backup)
    assert site.read_stored_cells("blood") == cells
    third = site.prepare(site.source)
    catch_up(backup, restrictions)
    assert [item.info for item in list_all_registrations(backup)] == [site.original.info, third.info]


def test_removal_of_a_withdrawn_version_leaves_the_cells_of_its_lost_successor(site, tmp_path):
    site.run_command("detach-source", "blood")
    site.source.unlink()
    backup = copy_site(site.layout, tmp_path / "detached")
    site.withdraw_donor("blood", "P1")
    remove_dataset(site.layout, site.original.info.digest)
    restrictions, successor = read_dataset_restrictions(site.layout), find_registration(site.layout, "blood")
    site.layout = backup
    catch_up(backup, restrictions)
    complete_erasures(backup)
    site.withdraw_donor("blood", "P1")
    catch_up(backup, restrictions)
    assert [item.info for item in list_all_registrations(backup)] == [successor.info]


def test_lost_catalog_costs_no_cells_after_the_removal_of_a_version(site):
    site.raise_floor()
    site.run_command("remove-dataset", site.original.info.digest)
    names = create_cell_store(site.layout).list_names()
    create_catalog_store(site.layout).delete_file("blood.json")
    complete_erasures(site.layout)
    assert create_cell_store(site.layout).list_names() == names != []


def test_serving_site_forgets_a_removed_version(site):
    site.raise_floor()
    for path in list_catalog_inputs(site.layout):
        if path.exists():
            os.utime(path, (0, 0))
    registry = DatasetRegistry(site.layout, "north", 1)
    assert registry._catalog_changes.poll_paths() and not registry._catalog_changes.poll_paths()
    remove_dataset(site.layout, site.original.info.digest)
    assert registry._catalog_changes.poll_paths()


def test_removal_covers_the_backup_of_a_successor_that_a_restore_has_lost(site):
    site.raise_floor()
    remove_dataset(site.backup, "blood")
    assert catch_up(site.layout, read_dataset_restrictions(site.backup))[1] == []


def test_dataset_that_is_prepared_after_its_removal_stays_although_the_clock_has_gone_back(site, monkeypatch):
    site.run_command("remove-dataset", "blood")
    monkeypatch.setattr(time, "time", lambda read_clock=time.time: read_clock() - 3600)
    site.prepare(site.source)
    assert catch_up(site.layout, read_dataset_restrictions(site.layout)) == (set(), ["blood"])


@pytest.mark.parametrize(
    ("kind", "registered_at", "expected"),
    [
        (RegistrationSupersession, 10, (set(), ["blood"])),
        (RegistrationSupersession, 20, ({"blood"}, ["blood"])),
        (RegistrationRemoval, 20, (set(), [])),
        (RegistrationRemoval, 30, (set(), ["blood"])),
    ],
)
def test_restriction_of_the_previous_release_applies_to_its_own_registration(site, kind, registered_at, expected):
    store = create_catalog_store(site.layout)
    fields = json.loads(store.read_file("blood.json")) | {"registered_at": 20.0, "earlier_times": [10.0]}
    fields = {name: value for name, value in fields.items() if name not in ("generation", "crc32")}
    store.write_file("blood.json", append_checksum(json.dumps(fields, indent=2).encode()))
    restriction = kind(compute_subject("blood", site.original.info.digest), registered_at * 10**6)
    assert catch_up(site.layout, [restriction]) == expected
