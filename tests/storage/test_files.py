import errno
import fcntl
import os
import threading
from pathlib import Path

import pytest

from fedmatch.errors import InputError
from fedmatch.storage import files


def test_directory_lock_waits_for_an_exiting_holder_but_not_for_a_serving_one(tmp_path, monkeypatch):
    descriptor = os.open(tmp_path / files.LOCK_FILE_NAME, os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    threading.Timer(0.3, os.close, [descriptor]).start()
    files.lock_directory(tmp_path)
    monkeypatch.setattr(files, "_LOCK_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(InputError, match="already serving"):
        files.lock_directory(tmp_path)


@pytest.mark.parametrize("link_name", ["run", "run/part"])
@pytest.mark.parametrize("target_kind", ["file", "directory"])
def test_deletion_includes_the_target_of_a_link(tmp_path, link_name, target_kind):
    link, target = tmp_path / "site" / link_name, tmp_path / "moved"
    link.parent.mkdir(parents=True)
    link.symlink_to(target)
    if target_kind == "directory":
        target.mkdir()
    (target / "part" if target_kind == "directory" else target).write_bytes(b"cells")
    files.delete_path(tmp_path / "site" / "run")
    assert list(tmp_path.rglob("*")) == [tmp_path / "site"]


@pytest.mark.parametrize("link_name", ["run", "run/part"])
def test_link_with_a_missing_target_stays_and_is_reported(tmp_path, link_name):
    (link := tmp_path / link_name).parent.mkdir(exist_ok=True)
    link.symlink_to(tmp_path / "unmounted" / "part")
    with pytest.raises(OSError, match="not mounted"):
        files.delete_path(tmp_path / "run")
    assert link.is_symlink()


def test_link_to_a_parent_directory_is_refused(tmp_path):
    (tmp_path / "other").touch()
    (tmp_path / "run").symlink_to(tmp_path)
    with pytest.raises(PermissionError, match="contains it"):
        files.delete_path(tmp_path / "run")
    assert (tmp_path / "other").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_link_to_a_file_of_another_user_is_refused(tmp_path):
    (tmp_path / "other").touch()
    (tmp_path / "run").symlink_to(tmp_path / "other")
    os.lchown(tmp_path / "run", 1234, 1234)
    with pytest.raises(PermissionError, match="another owner"):
        files.delete_path(tmp_path / "run")
    assert (tmp_path / "other").exists()


def test_write_error_that_only_the_writing_descriptor_reports_keeps_the_old_file(tmp_path, monkeypatch):
    def flush_file(descriptor):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_WRONLY:
            raise OSError(errno.EIO, "Input/output error")

    (path := tmp_path / "result").write_bytes(b"old")
    monkeypatch.setattr(os, "fsync", flush_file)
    for write in (lambda: files.write_file(path, b"new"), lambda: files.copy_file(Path(__file__), path)):
        with pytest.raises(OSError, match="Input/output"):
            write()
    assert [item.read_bytes() for item in tmp_path.iterdir()] == [b"old"]
