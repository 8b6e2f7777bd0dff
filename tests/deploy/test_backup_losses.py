"""Losses that a backup has to notice, and restores that must not harm or answer."""

import errno
import fcntl
import shutil
import zipfile
from pathlib import Path

import anndata
import pytest

import fedmatch
from fedmatch.deploy import backup
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.sender import DatasetSender
from fedmatch.storage.direct import DirectWriter
from tests.archives.archive import extract_archive, extract_atlases
from tests.system.commands import run_command


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.3.0")


@pytest.fixture
def directory(archive):
    return archive.get_node_directory("rna")


@pytest.fixture
def backup_path(directory, tmp_path):
    assert write_backup(directory, tmp_path / "rna.zip").losses == []
    return tmp_path / "rna.zip"


def delete_files(directory, pattern):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        path.unlink()


def test_shortened_audit_segment_replaces_nothing(directory, backup_path):
    name = max(directory.glob("data/audit/*"), key=lambda path: path.stat().st_size).name
    for path in directory.glob(f"*/audit/{name}"):
        path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:-1]))
    with pytest.raises(InputError, match=f"not replaced.*entries of audit/{name}"):
        write_backup(directory, backup_path)


def test_deleted_filter_replaces_nothing(directory, backup_path):
    delete_files(directory, "**/columns/*/masks-*")
    with pytest.raises(InputError, match=r"not replaced.*masks-"):
        write_backup(directory, backup_path)


def test_removal_of_one_dataset_does_not_excuse_the_loss_of_another(archive, tmp_path):
    directory = archive.get_node_directory("protein")
    write_backup(directory, tmp_path / "site.zip")
    run_command("site", "remove-dataset", "table", "--directory", directory, expected_code=3)
    delete_files(directory, "**/catalog/cells.json")
    with pytest.raises(InputError, match=r"not replaced.*catalog/cells"):
        write_backup(directory, tmp_path / "site.zip")


@pytest.mark.parametrize("pattern", ["*/results/{}", "*/releases/{}/*"])
def test_new_backup_names_a_deleted_result_or_release(archive, directory, tmp_path, pattern):
    run_id = archive.run_ids["released"]
    delete_files(directory, pattern.format(run_id))
    (loss,) = write_backup(directory, tmp_path / "new.zip").losses
    assert run_id in loss


def test_deleted_dataset_of_a_run_replaces_nothing_even_if_it_is_unregistered(directory, tmp_path):
    delete_files(directory, "**/catalog/*.json")
    write_backup(directory, tmp_path / "site.zip")
    for path in list(directory.glob("*/datasets")):
        shutil.rmtree(path)
    with pytest.raises(InputError, match=r"not replaced.*datasets/"):
        write_backup(directory, tmp_path / "site.zip")


def test_replaced_secret_replaces_nothing(archive, directory, backup_path):
    for path in (*directory.glob("**/secrets/site"), directory / "catalog" / "secret.sha256"):
        shutil.copy(archive.get_node_directory("protein") / path.relative_to(directory), path)
    with pytest.raises(InputError, match=r"not replaced.*earlier secret"):
        write_backup(directory, backup_path)


def test_site_that_cannot_repair_its_mirror_is_backed_up(archive, directory, tmp_path, monkeypatch):
    def fail_copy(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    name = next(directory.glob("data/releases/*/*")).relative_to(directory / "data")
    (directory / "mirror" / name).unlink()
    monkeypatch.setattr(DirectWriter, "finish", fail_copy)
    (loss,) = write_backup(directory, tmp_path / "new.zip").losses
    assert "No space left" in loss
    with zipfile.ZipFile(tmp_path / "new.zip") as file:
        assert file.read(f"data/{name}") == (directory / "data" / name).read_bytes()


@pytest.mark.parametrize("has_secret", [True, False])
def test_restore_accepts_only_the_sites_own_mirror(archive, directory, backup_path, tmp_path, has_secret):
    if not has_secret:
        delete_files(archive.directory, "nodes/*/mirror/secrets/site")
    with pytest.raises(InputError, match="nor the mirror of site rna"):
        restore_backup(backup_path, tmp_path / "site", mirror_directory=directory.with_name("protein") / "mirror")
    restore_backup(backup_path, tmp_path / "site", mirror_directory=directory / "mirror")


def test_restore_that_is_interrupted_in_its_erasures_can_be_repeated(backup_path, tmp_path, monkeypatch):
    def interrupt_erasures(_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(backup, "complete_erasures", interrupt_erasures)
        restore_backup(backup_path, tmp_path / "site")
    assert restore_backup(backup_path, tmp_path / "site").name == "rna"


@pytest.mark.parametrize("is_copied", [False, True], ids=["restored", "copied"])
def test_restored_site_reads_no_result_until_its_steward_confirms(archive, directory, backup_path, tmp_path, is_copied):
    site, run_id = tmp_path / "site", archive.run_ids["released"]
    shutil.copytree(directory, site) if is_copied else restore_backup(backup_path, site)
    run_command("site", "export", run_id, "--directory", site, "--output", tmp_path / "a.csv", expected_code=3)
    run_command("run", "report", run_id, "--site-directory", site, "--output", tmp_path / "a.html", expected_code=3)
    options = "--directory", site, "--side", "rna", "--name", "new", "--donor-column", "donor", "--lineages", "T,B"
    run_command("site", "prepare", archive.directory / "sources" / "rna.h5ad", *options, expected_code=3)
    with pytest.raises(UnavailableError, match="has not caught up"):
        fedmatch.annotate(anndata.read_h5ad(archive.directory / "sources" / "rna.h5ad"), site, run_id)
    run_command("site", "confirm-withdrawals", "--directory", site, "--yes")
    assert load_result(site, run_id).n_obs == archive.read_export("released", "rna").n_obs


def find_subject(directory, subject):
    return next(finding for finding in diagnose_node(directory, (), 0) if finding.subject == subject)


def test_check_says_that_one_disk_holds_both_copies(directory):
    finding = find_subject(directory, "mirror")
    assert finding.is_warning
    assert "one disk holds both copies" in finding.detail


def test_check_fails_a_policy_that_allows_no_link(directory):
    policy = (directory / "policy.toml").read_text()
    assert find_subject(directory, "policy").is_ok
    (directory / "policy.toml").write_text(policy.replace(', "built-in"', "").replace('released_genes = ["*"]', ""))
    finding = find_subject(directory, "policy")
    assert (finding.is_ok, "allows none of its features" in finding.detail) == (False, True)


@pytest.mark.parametrize(("pattern", "name"), [("**/secrets/site", "the secret"), ("*/audit/*", "the audit log")])
def test_check_names_a_store_without_any_copy(directory, pattern, name):
    delete_files(directory, pattern)
    finding = find_subject(directory, "copies")
    assert (finding.is_ok, f"every copy of {name} is deleted" in finding.detail) == (False, True)


def test_site_with_an_unreadable_fingerprint_is_backed_up(directory, tmp_path, monkeypatch):
    def open_other_file(path, *arguments, **options):
        if path.name == "secret.sha256":
            raise OSError(errno.EIO, "Input/output error")
        return open_file(path, *arguments, **options)

    open_file = Path.open
    monkeypatch.setattr(Path, "open", open_other_file)
    assert "catalog/secret.sha256" in write_backup(directory, tmp_path / "site.zip").losses


def test_loss_that_the_previous_backup_shares_does_not_keep_it(archive, directory, tmp_path, monkeypatch):
    """The releases arrived after the previous backup, and the site was restored from that."""
    delete_files(directory, f"*/releases/{archive.run_ids['released']}/*")
    with monkeypatch.context() as patch:
        patch.setattr("fedmatch.deploy.backup_losses.list_incomplete_runs", lambda layout: [])
        assert not write_backup(directory, tmp_path / "rna.zip").losses
    (loss,) = write_backup(directory, tmp_path / "rna.zip").losses
    assert archive.run_ids["released"] in loss


def test_backup_lets_a_release_store_its_columns(directory, tmp_path, monkeypatch):
    def store_columns(*arguments, add_log=backup._add_log):
        registration = find_registration(layout := load_layout(directory), "cells")
        sender = DatasetSender(layout, registration, open_dataset(layout, registration.info.digest))
        with monkeypatch.context() as patch:  # A wait raises instead.
            patch.setattr(fcntl, "flock", lambda file, flags, lock=fcntl.flock: lock(file, flags | fcntl.LOCK_NB))
            with sender._lock_store():
                add_log(*arguments)

    monkeypatch.setattr(backup, "_add_log", store_columns)
    assert not write_backup(directory, tmp_path / "rna.zip").losses


@pytest.mark.parametrize("kind", ["atlases", "alignments"])
def test_deleted_file_of_an_atlas_replaces_nothing(tmp_path, kind):
    directory = min(extract_atlases(tmp_path / "archive").directory.glob("nodes/*/data/alignments")).parents[1]
    write_backup(directory, tmp_path / "site.zip")
    delete_files(directory, f"**/{kind}/*")
    with pytest.raises(InputError, match=f"not replaced.*{kind}/"):
        write_backup(directory, tmp_path / "site.zip")
