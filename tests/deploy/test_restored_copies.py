"""Partial copies of a site, repeated restores and damaged earlier backups."""

import shutil

import pytest

from fedmatch.cli.withdraw import confirm_site_withdrawals
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.storage.continuity import write_ctime_marker
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.3.0")


def test_copy_without_its_data_directory_exports_only_after_a_confirmation(archive, tmp_path):
    directory, run_id = archive.get_node_directory("rna"), archive.run_ids["released"]
    write_ctime_marker(directory / "mirror")  # As a serving site does.
    site = shutil.copytree(directory, tmp_path / "site", ignore=shutil.ignore_patterns("data"))
    with pytest.raises(UnavailableError, match="has not caught up"):
        load_result(site, run_id)
    confirm_site_withdrawals(site, is_confirmed=True)
    assert_same_export(load_result(site, run_id), archive.read_export("released", "rna"))


def test_restored_site_has_every_copy(archive, tmp_path):
    write_backup(archive.get_node_directory("rna"), tmp_path / "site.zip")
    restore_backup(tmp_path / "site.zip", tmp_path / "site")
    assert list(repair_site_files(load_layout(tmp_path / "site"))) == []


def test_repeated_restore_keeps_an_edited_configuration(archive, tmp_path):
    write_backup(archive.directory, tmp_path / "node.zip")
    restore_backup(tmp_path / "node.zip", tmp_path / "node")
    with (tmp_path / "node/node.toml").open("a") as file:
        file.write("# edited\n")
    restore_backup(tmp_path / "node.zip", tmp_path / "node")
    assert (tmp_path / "node/node.toml").read_text().endswith("# edited\n")


def test_earlier_backup_with_a_corrupt_audit_segment_is_named(archive, tmp_path):
    directory, backup_path = archive.get_node_directory("rna"), tmp_path / "site.zip"
    write_backup(directory, backup_path)
    segment = max(directory.glob("data/audit/*"), key=lambda path: path.stat().st_size)
    first_line, *other_lines = segment.read_bytes().splitlines(keepends=True)
    backup_path.write_bytes(backup_path.read_bytes().replace(first_line, first_line.upper()))
    for path in directory.glob(f"*/audit/{segment.name}"):
        path.write_bytes(b"".join(other_lines))
    with pytest.raises(InputError, match=r"site\.zip is damaged"):
        write_backup(directory, backup_path)


def test_site_that_has_lost_its_catalog_creates_no_second_secret(archive):
    directory = archive.get_node_directory("rna")
    for path in (*directory.rglob("secrets"), *directory.rglob("catalog")):
        shutil.rmtree(path)
    with pytest.raises(InputError, match="secret may be lost"):
        load_site_secret(load_layout(directory))
