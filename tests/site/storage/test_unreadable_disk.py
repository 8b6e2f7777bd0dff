"""A site with one intact disk, whose other disk returns EIO for every access."""

import errno
import io
import os
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest

from fedmatch.deploy.backup import write_backup
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive
from tests.site.sites import remove_servers

pytestmark = [
    pytest.mark.parametrize("disk", ["data", "mirror"]),
    pytest.mark.xfail(strict=True, raises=OSError, reason="a listing or a stat raises the error of either disk"),
]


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
def inject_io_errors(root):
    def call_or_fail(function, path, *arguments, **options):
        if not isinstance(path, int) and Path(os.fsdecode(path)).is_relative_to(root):
            raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))
        return function(path, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        for module, name in ((io, "open"), (os, "open"), (os, "stat"), (os, "scandir"), (os, "listdir")):
            patch.setattr(module, name, partial(call_or_fail, getattr(module, name)))
        yield


def test_export_reads_the_intact_disk(archive, directory, disk):
    expected = load_result(directory, archive.run_ids["succeeded"])
    with inject_io_errors(directory / disk):
        assert load_result(directory, archive.run_ids["succeeded"]).obs.equals(expected.obs)


def test_backup_reads_the_intact_disk(archive, directory, disk, tmp_path):
    with inject_io_errors(directory / disk):
        manifest = write_backup(directory, tmp_path / "backup.zip")
    assert any(member.endswith(f"/results/{archive.run_ids['succeeded']}") for member in manifest.checksums)
