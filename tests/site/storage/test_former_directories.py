"""Directories and link targets that hold a site's data although its configuration does not name them."""

import os
import shutil
import tempfile
from contextlib import nullcontext
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import UnavailableError
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.state.identity import claim_mirror
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.transport.config import write_node_config
from tests.site.donors.runs import store_run
from tests.site.governance.cohorts import REMAINING_COUNTS


def configure_site(site, **settings):
    write_node_config(site.layout.directory, replace(site.layout.config, **settings))
    site.layout = load_layout(site.layout.directory)


def move_and_link(path, directory):
    directory.mkdir()
    path.symlink_to(target := shutil.move(path, directory))
    return directory / target


@pytest.fixture
def external_mirror(site, cohort, tmp_path):
    configure_site(site, mirror_directory=str(path := tmp_path / "second-disk"))
    claim_mirror(site.layout, "north")
    site.prepare_cells("blood", cohort)
    return path


@pytest.mark.parametrize("setting", ["mirror_directory", "data_directory"])
def test_former_directory_is_named_until_it_is_deleted(site, external_mirror, setting):
    former = getattr(site.layout, setting)
    configure_site(site, **{setting: "other"})
    for command in (lambda: claim_mirror(site.layout, "north"), lambda: site.withdraw_donor("blood", "P1")):
        with pytest.raises(UnavailableError, match=f"{former}, which still holds"):
            command()
    assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS
    shutil.rmtree(former)
    site.withdraw_donor("blood", "P1")
    claim_mirror(site.layout, "north")


@pytest.mark.parametrize("setting", ["mirror_directory", "data_directory"])
def test_directory_that_was_moved_and_linked_is_not_a_former_one(site, external_mirror, tmp_path, setting):
    move_and_link(getattr(site.layout, setting), tmp_path / "larger-disk")
    claim_mirror(load_layout(site.layout.directory), "north")
    site.withdraw_donor("blood", "P1")


def test_backup_does_not_fill_a_mirror_that_is_configured_by_mistake(site, external_mirror, tmp_path):
    configure_site(site, mirror_directory="other")
    write_backup(site.layout.directory, tmp_path / "site.zip")
    configure_site(site, mirror_directory=str(external_mirror))
    claim_mirror(site.layout, "north")


def test_default_mirror_that_an_earlier_release_has_left_is_named(site, cohort, tmp_path):
    site.prepare_cells("blood", cohort)
    configure_site(
        site, mirror_directory=str(shutil.copytree(former := site.layout.mirror_directory, tmp_path / "new"))
    )
    (site.layout.directory / "mount-points").unlink(missing_ok=True)
    with pytest.raises(UnavailableError, match=f"{former}, which still holds"):
        site.withdraw_donor("blood", "P1")
    shutil.rmtree(former)
    site.withdraw_donor("blood", "P1")


def test_own_files_under_a_default_name_are_no_former_directory(site, tmp_path):
    configure_site(site, data_directory=str(tmp_path / "first-disk"))
    shutil.rmtree(directory := site.layout.directory / "data", ignore_errors=True)
    (directory / "datasets").mkdir(parents=True)
    (directory / "datasets" / "blood.csv").touch()
    (site.layout.directory / "mount-points").unlink(missing_ok=True)
    claim_mirror(site.layout, "north")


def test_copy_of_a_site_does_not_answer_for_the_directories_of_its_original(site, cohort, tmp_path):
    site.prepare_cells("blood", cohort)
    claim_mirror(load_layout(shutil.copytree(site.layout.directory, tmp_path / "copy")), "north")


@pytest.mark.parametrize("state", ["present", "relative", "unmounted", "emptied"])
def test_restored_site_names_the_mirror_that_it_has_left(site, cohort, tmp_path, monkeypatch, state):
    mirror = tmp_path / "second-disk"
    mount_points = {"/", str(mirror)} if state == "unmounted" else {"/"}
    monkeypatch.setattr(os.path, "ismount", lambda path: os.fsdecode(path) in mount_points)
    configure_site(site, mirror_directory="../second-disk" if state == "relative" else str(mirror))
    claim_mirror(site.layout, "north")
    site.prepare_cells("blood", cohort)
    write_backup(site.layout.directory, tmp_path / "site.zip")
    shutil.rmtree(site.layout.directory)
    if state == "unmounted":
        mirror.rename(tmp_path / "detached")
        mount_points.remove(str(mirror))
    for path in filter(Path.is_file, list(mirror.glob("*/**/*"))) if state == "emptied" else ():
        path.unlink()
    restore_backup(
        tmp_path / "site.zip", directory := tmp_path / "new" / "site", mirror_directory=tmp_path / "third-disk"
    )
    with nullcontext() if state == "emptied" else pytest.raises(UnavailableError, match=f"also used {mirror}, wh"):
        claim_mirror(load_layout(directory), "north")


def test_withdrawal_deletes_the_targets_of_a_linked_result(site, cohort, tmp_path):
    run_id = store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest)
    paths = RunStorage(site.layout).result_store.get_paths(run_id)
    targets = [move_and_link(path, tmp_path / f"archive-{index}") for index, path in enumerate(paths)]
    site.withdraw_donor("blood", "P1")
    assert [path.exists() for path in (*paths, *targets)] == [True, True, False, False]


@pytest.mark.parametrize("pattern", ["results/*", "cells/*/*.values", "datasets/*/cell_components.npy"])
def test_repair_deletes_the_target_of_a_damaged_link(site, cohort, tmp_path, pattern):
    store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest)
    target = move_and_link(min(site.layout.data_directory.glob(pattern)), tmp_path / "archive")
    target.write_bytes(target.read_bytes()[:-1])
    assert [damage.is_lost for damage in repair_site_files(site.layout)] == [False]
    assert not target.exists()


@pytest.mark.parametrize("pattern", ["results", "results/*", "cells/blood"])
def test_withdrawal_names_a_link_whose_target_is_away(site, cohort, tmp_path, pattern):
    store_run(site.layout, "blood", site.prepare_cells("blood", cohort).info.digest)
    move_and_link(link := min(site.layout.mirror_directory.glob(pattern)), tmp_path / "archive")
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    with pytest.raises(UnavailableError, match=f"not mounted.*{link}"):
        site.withdraw_donor("blood", "P1")
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    site.withdraw_donor("blood", "P1")
    assert site.count_cells("blood") == REMAINING_COUNTS


@pytest.mark.skipif(not os.access("/dev/shm", os.W_OK), reason="it needs a second file system")
@pytest.mark.parametrize("kind", ["cells", "datasets"])
def test_directory_that_is_linked_to_another_file_system_takes_new_files(site, cohort, kind):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (site.layout.data_directory / kind).symlink_to(directory)
        site.prepare_cells("blood", cohort)
        site.withdraw_donor("blood", "P1")
        assert site.count_cells("blood", 0) == site.count_cells("blood") == REMAINING_COUNTS
        assert not list(repair_site_files(site.layout))
