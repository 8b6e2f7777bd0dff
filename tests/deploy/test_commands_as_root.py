"""Commands that root runs for a node whose service has its own user."""

import os
import shutil
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fedmatch.cli.main import app
from fedmatch.cli.site import prepare_file
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage import files
from fedmatch.storage.continuity import _read_ctime
from tests.archives.archive import extract_archive
from tests.site.sites import remove_servers

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
SERVICE_OWNER = 65534, 65533


class Site:
    def __init__(self, archive):
        self.directory, self.run_id = archive.get_node_directory("rna").resolve(), archive.run_ids["succeeded"]
        self.registration = find_registration(layout := remove_servers(load_layout(self.directory)), "cells")
        self.donor = open_dataset(layout, self.registration.info.digest).donor_names[0]
        for path in (self.directory, *self.directory.rglob("*")):
            os.chown(path, *SERVICE_OWNER)
        for path in self.directory.rglob(".caught-up"):  # A change of the owner invalidates the ctime markers.
            path.write_bytes(_read_ctime(path.parent))
        for path in self.directory.glob("*.lock"):
            path.unlink()

    def run_command(self, command):
        arguments = command.format(run=self.run_id, donor=self.donor).split()
        return CliRunner().invoke(app, [*arguments, "--directory", str(self.directory)], catch_exceptions=False)

    def list_foreign_paths(self):
        paths = self.directory.rglob("*")
        return [path for path in paths if (path.stat().st_uid, path.stat().st_gid) != SERVICE_OWNER]


@pytest.fixture
def site(tmp_path, monkeypatch):
    """A site whose mirror is a volume that `mount-points` does not list yet."""
    site = Site(extract_archive(tmp_path / "archive", "0.3.0"))
    monkeypatch.setattr(os.path, "ismount", lambda path: os.fsdecode(path) in ("/", str(site.directory / "mirror")))
    monkeypatch.setattr(files, "_NODE_USER_IDS", set())
    monkeypatch.chdir(tmp_path)
    return site


@pytest.mark.parametrize(
    ("command", "lost_disk", "exit_code"),
    [
        ("check", None, 1),  # The site has no servers.
        ("check", "data", 1),
        ("backup --output backup.zip", "mirror", 0),
        ("site export {run} --output result.csv", None, 0),
        ("site remove-run {run}", None, 0),
        ("site withdraw --dataset cells --donor {donor}", None, 0),
        ("certs renew", None, 0),
    ],
)
def test_files_of_a_command_belong_to_the_service(site, command, lost_disk, exit_code):
    if lost_disk:
        shutil.rmtree(site.directory / lost_disk)
    assert (site.run_command(command).exit_code, site.list_foreign_paths()) == (exit_code, [])


def test_check_names_a_policy_that_only_root_can_read(site):
    assert "cannot read it" not in site.run_command("check").output
    os.chown(path := site.directory / "policy.toml", 0, 0)
    path.chmod(0o600)
    assert f"chown {SERVICE_OWNER[0]} {path}" in site.run_command("check").output


def test_service_can_delete_the_scratch_directory_of_a_killed_preparation(site, monkeypatch):
    foreign_directories, rename_path = [], Path.rename

    def list_directories_and_rename(path, target):
        foreign_directories.append(list(filter(Path.is_dir, site.list_foreign_paths())))
        return rename_path(path, target)

    monkeypatch.setattr(Path, "rename", list_directories_and_rename)
    paths, donor_column = [Path(site.registration.source)], site.registration.options.donor_column
    prepare_file(site.directory, "new", paths, "rna", "none", metacell_count=20, donor_column=donor_column)
    assert foreign_directories
    assert (any(foreign_directories), site.list_foreign_paths()) == (False, [])


@pytest.mark.parametrize("user_id", [0, 1234])
def test_backup_in_the_directory_of_another_user_belongs_to_root(site, tmp_path, user_id):
    (output_directory := tmp_path / "backups").mkdir(mode=0o700)
    os.chown(output_directory, user_id, user_id)
    site.run_command("backup --output backups/site.zip")
    assert (output_directory / "site.zip").stat().st_uid == 0
