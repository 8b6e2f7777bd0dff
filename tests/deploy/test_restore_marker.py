import os
import shutil
from pathlib import Path

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.transport.config import load_node_config


def test_restore_can_be_repeated_after_a_kill_at_each_flush(archive, tmp_path, monkeypatch):
    backup_path, directory, copies = tmp_path / "backup.zip", tmp_path / "restored", []
    manifest = write_backup(archive.get_node_directory("server-1"), backup_path)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", lambda _: copies.append(shutil.copytree(directory, f"{directory}{len(copies)}")))
        restore_backup(backup_path, directory)
    assert len(copies) > 10
    for copy in map(Path, copies):
        restore_backup(backup_path, copy)
        assert load_node_config(copy) == manifest.config
        assert not list(copy.rglob("*.tmp"))
