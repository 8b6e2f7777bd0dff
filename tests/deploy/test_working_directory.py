"""Child processes import nothing from the user's working directory."""

import json
import subprocess

import pytest

from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster, _create_process
from fedmatch.storage.temporary import create_temporary_directory
from fedmatch.transport.config import NodeConfig


@pytest.fixture
def marker_path(tmp_path, monkeypatch):
    (tmp_path / "select.py").write_text("open('executed', 'w').close()")
    (tmp_path / "fedmatch.py").write_text("open('executed', 'w').close()")
    monkeypatch.chdir(tmp_path)
    return tmp_path / "executed"


def test_watcher_of_a_temporary_directory_executes_no_script_of_the_user(marker_path, tmp_path):
    with create_temporary_directory(tmp_path):
        assert not marker_path.exists()


def test_local_node_executes_no_script_of_the_user(marker_path, tmp_path):
    cluster = LocalCluster.create(tmp_path / "cluster", ["protein-1", "rna-1"], 1, 1, NodeConfig())
    subprocess.run([*_create_process(cluster.directory, "shard-1", "shard").command, "--help"], check=True)
    assert not marker_path.exists()


def test_cluster_of_another_installation_starts_with_this_one(marker_path, tmp_path):
    directory = LocalCluster.create(tmp_path / "cluster", ["protein-1", "rna-1"], 1, 1, NodeConfig()).directory
    manifest = json.loads((directory / MANIFEST_NAME).read_text())
    for process in manifest["processes"]:
        process["command"][:2] = [str(tmp_path / "deleted-environment" / "python")]
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest))
    subprocess.run([*LocalCluster(directory).processes["shard-1"].command, "--help"], check=True)
    assert not marker_path.exists()
