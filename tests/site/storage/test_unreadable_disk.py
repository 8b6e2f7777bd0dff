"""A site with one intact disk, whose other disk returns EIO for every access."""

import errno
import io
import os
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.state.identity import end_restored_state, is_restored
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.tombstones import write_run_tombstone
from tests.archives.archive import extract_archive
from tests.site.sites import remove_servers

pytestmark = pytest.mark.parametrize("disk", ["data", "mirror"])


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.3.0")


@pytest.fixture
def directory(archive, tmp_path):
    """Return the node directory of a site that has both copies of every file."""
    layout = remove_servers(load_layout(archive.get_node_directory("rna")))
    assert write_backup(layout.directory, tmp_path / "intact.zip").losses == []
    return layout.directory


@contextmanager
def inject_io_errors(*roots, functions=((io, "open"), (os, "open"), (os, "stat"), (os, "scandir"), (os, "listdir"))):
    def call_or_fail(function, path, *arguments, **options):
        if not isinstance(path, int) and any(map(Path(os.fsdecode(path)).is_relative_to, roots)):
            raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
        return function(path, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        for module, name in functions:
            patch.setattr(module, name, partial(call_or_fail, getattr(module, name)))
        yield


def test_export_reads_the_intact_disk(archive, directory, disk):
    expected = load_result(directory, archive.run_ids["released"])
    with inject_io_errors(directory / disk):
        assert load_result(directory, archive.run_ids["released"]).obs.equals(expected.obs)


def test_backup_reads_the_intact_disk(archive, directory, disk, tmp_path):
    with inject_io_errors(directory / disk):
        manifest = write_backup(directory, tmp_path / "backup.zip")
    assert any(member.endswith(f"/results/{archive.run_ids['released']}") for member in manifest.checksums)
    assert f"{disk}_directory is unreadable" in manifest.losses[0]
    restore_backup(tmp_path / "backup.zip", restored := tmp_path / "restored")
    (restored / "data").mkdir(exist_ok=True)
    end_restored_state(load_layout(restored))
    run_id = archive.run_ids["released"]
    assert load_result(restored, run_id).obs.equals(load_result(directory, run_id).obs)


def test_backup_of_one_disk_does_not_replace_that_of_both(directory, disk, tmp_path):
    expected = (tmp_path / "intact.zip").read_bytes()
    with inject_io_errors(directory / disk), pytest.raises(InputError, match="was not replaced"):
        write_backup(directory, tmp_path / "intact.zip")
    assert (tmp_path / "intact.zip").read_bytes() == expected


@pytest.mark.parametrize("kind", ["results", "releases", "datasets"])
def test_corrupt_copy_on_the_readable_disk_is_not_reported_as_a_loss(archive, directory, disk, kind):
    root = directory / ({"data", "mirror"} - {disk}).pop() / kind
    paths = list(filter(Path.is_file, root.rglob("*")))
    for path in paths:
        path.write_bytes(b"corrupt")
    with inject_io_errors(directory / disk), pytest.raises(UnavailableError, match="is unreadable"):
        load_result(directory, archive.run_ids["released"])
    assert all(map(Path.exists, paths))


def test_removed_run_is_neither_exported_nor_backed_up(archive, directory, disk, tmp_path):
    write_run_tombstone(load_layout(directory), run_id := archive.run_ids["released"])
    with inject_io_errors(directory / disk):
        with pytest.raises(InputError, match="has been removed"):
            load_result(directory, run_id)
        with pytest.raises(UnavailableError, match="cannot be completed"):
            write_backup(directory, tmp_path / "backup.zip")


def test_unverified_backup_replaces_no_other(directory, disk, tmp_path):
    with inject_io_errors(directory / disk):
        write_backup(directory, tmp_path / "backup.zip")
        with pytest.raises(InputError, match="was not replaced"):
            write_backup(directory, tmp_path / "backup.zip")


def test_backup_omits_a_run_that_its_researcher_has_removed(archive, directory, disk, tmp_path):
    run_id = archive.run_ids["removed"]
    for path in list(directory.rglob(f"removed-runs/{run_id}")):  # Only the run's record has the removal.
        path.unlink()
    RunStorage(load_layout(directory)).write_result(run_id, "0" * 64, b"cells")
    with inject_io_errors(directory / disk):
        manifest = write_backup(directory, tmp_path / "backup.zip")
    assert not any(member.endswith(f"/results/{run_id}") for member in manifest.checksums)


def test_backup_has_the_readable_copy_of_a_file(archive, directory, disk, tmp_path):
    name, other_disk = f"results/{archive.run_ids['released']}", ({"data", "mirror"} - {disk}).pop()
    with inject_io_errors(directory / disk / name):
        manifest = write_backup(directory, tmp_path / "backup.zip")
    assert f"{other_disk}/{name}" in manifest.checksums


def test_export_reads_the_intact_disk_if_the_listing_of_the_other_is_cached(archive, directory, disk):
    expected = load_result(directory, archive.run_ids["released"])
    with ExitStack() as stack:
        for path in list((directory / disk).iterdir()):
            stack.enter_context(inject_io_errors(path))
        assert load_result(directory, archive.run_ids["released"]).obs.equals(expected.obs)


@pytest.mark.parametrize("pattern", ["*", ".caught-up", "ledger.sqlite"])
def test_export_and_backup_survive_files_that_fail_in_readable_directories(archive, directory, disk, tmp_path, pattern):
    """After the loss of its device, ext4 still opens its cached directories."""
    end_restored_state(layout := load_layout(directory))
    expected, paths = (
        load_result(directory, run_id := archive.run_ids["released"]),
        list((directory / disk).rglob(pattern)),
    )
    with ExitStack() as stack:
        for path in list(filter(Path.is_file, paths)):
            if path.name == "ledger.sqlite":  # SQLite does not open it through Python.
                path.write_bytes(b"corrupt" * 1000)
        stack.enter_context(inject_io_errors(*filter(Path.is_file, paths), functions=((io, "open"), (os, "open"))))
        assert not is_restored(layout)
        assert load_result(directory, run_id).obs.equals(expected.obs)
        assert len(write_backup(directory, tmp_path / "backup.zip").losses) <= (pattern == "*")
