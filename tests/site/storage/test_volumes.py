"""A site whose data or mirror directory is a mount point."""

import os
import shutil
from pathlib import Path

import pytest

from fedmatch.cli.serve import start_site
from fedmatch.cli.site import prepare_file
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.errors import UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.governance.removal import remove_runs
from fedmatch.site.governance.verification import repair_stored_files
from fedmatch.site.state.identity import claim_mirror
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive
from tests.site.sites import remove_servers


class Site:
    def __init__(self, archive, disk, volume):
        self.directory, self.run_id = archive.get_node_directory("rna"), archive.run_ids["succeeded"]
        self.mount_point, self.volume, self.is_mounted = self.directory.resolve() / disk, volume, True

    def is_mount_point(self, path):
        return Path(os.fsdecode(path)) in (Path("/"), self.is_mounted and self.mount_point)

    def repair_files(self):
        claim_mirror(load_layout(self.directory), "rna")
        list(repair_stored_files(load_layout(self.directory)))


@pytest.fixture(params=["data", "mirror"])
def site(request, tmp_path, monkeypatch):
    """Return a site that has served with its volume, which is now unmounted."""
    site = Site(extract_archive(tmp_path / "archive", "0.3.0"), request.param, tmp_path / "volume")
    monkeypatch.setattr(os.path, "ismount", site.is_mount_point)
    remove_servers(load_layout(site.directory))
    site.repair_files()
    site.mount_point.rename(site.volume)
    site.mount_point.mkdir()
    site.is_mounted = False
    return site


def test_nothing_is_written_below_the_mount_point(site, tmp_path):
    for command in (
        lambda: start_site(site.directory),
        lambda: list(repair_stored_files(load_layout(site.directory))),
        lambda: remove_runs(load_layout(site.directory), [site.run_id]),
    ):
        with pytest.raises(UnavailableError, match="is not mounted"):
            command()
    assert len(load_result(site.directory, site.run_id))
    assert "is not mounted" in write_backup(site.directory, tmp_path / "backup.zip").losses[0]
    assert list(site.mount_point.iterdir()) == []


def test_corrupt_record_is_reported_and_written_again(site, caplog):
    site.volume.replace(site.mount_point)
    site.is_mounted, path = True, site.directory / "mount-points"
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    site.repair_files()
    assert f"corrupt file {path}" in caplog.text
    assert path.read_bytes() == content


@pytest.mark.parametrize("remedy", ["new volume", "copied files", "deleted record"])
def test_site_continues_without_its_volume(site, remedy):
    if remedy == "new volume":
        site.is_mounted = True
    elif remedy == "copied files":
        site.volume.replace(site.mount_point)
    if remedy != "new volume":
        (site.directory / "mount-points").unlink()
    site.repair_files()
    assert (site.mount_point / "results" / site.run_id).exists()


@pytest.mark.parametrize("command", ["restore", "check", "prepare"])
def test_command_before_the_first_start_records_the_volume(tmp_path, monkeypatch, command):
    site = Site(extract_archive(tmp_path / "archive", "0.3.0"), "mirror", tmp_path / "volume")
    monkeypatch.setattr(os.path, "ismount", site.is_mount_point)
    registration = find_registration(remove_servers(load_layout(site.directory)), "cells")
    if command == "restore":
        write_backup(site.directory, tmp_path / "backup.zip")
        shutil.rmtree(site.directory)
        restore_backup(tmp_path / "backup.zip", site.directory)
    elif command == "check":
        list(diagnose_node(site.directory, (), 0))
    else:
        paths, donor_column = [Path(registration.source)], registration.options.donor_column
        prepare_file(
            site.directory, "new", paths, "rna", ["none"], metacell_count=20, donor_column=donor_column, thread_count=1
        )
    site.mount_point.rename(site.volume)
    site.is_mounted = False
    with pytest.raises(UnavailableError, match="is not mounted"):
        site.repair_files()


@pytest.mark.parametrize("disk", ["data", "mirror"])
def test_volume_that_hides_earlier_files_is_refused_until_the_steward_has_moved_them(tmp_path, monkeypatch, disk):
    site = Site(extract_archive(tmp_path / "archive", "0.3.0"), disk, tmp_path / "hidden")
    monkeypatch.setattr(os.path, "ismount", site.is_mount_point)
    site.is_mounted = False
    remove_servers(load_layout(site.directory))
    site.repair_files()
    site.mount_point.rename(site.volume)
    site.mount_point.mkdir()
    site.is_mounted = True
    for command in (start_site, lambda directory: remove_runs(load_layout(directory), [site.run_id])):
        with pytest.raises(UnavailableError, match="hides the earlier files"):
            command(site.directory)
    site.volume.replace(site.mount_point)
    (site.directory / "mount-points").unlink()
    site.repair_files()


def test_process_writes_nothing_after_a_lazy_unmount_and_continues_after_the_mount(site):
    site.volume.replace(site.mount_point)
    site.is_mounted = True
    store = RunStorage(load_layout(site.directory)).result_store
    result = store.read_file(site.run_id)
    site.mount_point.rename(site.volume)
    site.mount_point.mkdir()
    site.is_mounted = False
    for write in (lambda: store.repair_file(site.run_id), lambda: store.write_file("0" * 32, result)):
        with pytest.raises(OSError, match="mount point has changed"):
            write()
    assert list(site.mount_point.iterdir()) == []
    site.volume.replace(site.mount_point)
    site.is_mounted = True
    store.write_file("0" * 32, result)
    assert (site.mount_point / "results" / ("0" * 32)).exists()


@pytest.mark.parametrize("name", [".mirror-of-rna", "results"])
def test_file_below_the_mount_point_does_not_pass_for_the_volume(site, name):
    (site.mount_point / name).touch()
    with pytest.raises(UnavailableError, match="is not mounted"):
        site.repair_files()


def test_process_changes_nothing_in_a_volume_that_covers_its_directory(site):
    (site.directory / "mount-points").unlink()
    site.repair_files()
    store = RunStorage(load_layout(site.directory)).result_store
    result = store.read_file(site.run_id)
    site.mount_point.rename(site.volume.with_name("hidden"))
    site.volume.rename(site.mount_point)
    site.is_mounted = True
    for change in (lambda: store.write_file("0" * 32, result), lambda: store.delete_file(site.run_id)):
        with pytest.raises(OSError, match="mount point has changed"):
            change()
