"""The storage finding of `fedmatch check`."""

import os
import resource
import shutil
import subprocess
import sys
import threading
from types import SimpleNamespace

import pytest

from fedmatch.cli.node import create_node
from fedmatch.deploy import diagnosis
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.transport.config import NodeConfig


@pytest.fixture(params=["north", "server-1"])
def directory(request, tmp_path):
    LocalCluster.create(tmp_path, ["north"], 1, 1, NodeConfig())
    return get_node_directory(tmp_path, request.param)


def get_storage_finding(directory):
    return next(finding for finding in diagnosis.diagnose_node(directory, (), 0) if finding.subject == "storage")


def test_disk_that_accepts_only_empty_files_fails(directory):
    assert get_storage_finding(directory).is_ok
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        finding = get_storage_finding(directory)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert not finding.is_ok
    assert f"cannot write to {directory}" in finding.detail


def test_blocked_disk_fails(directory, monkeypatch):
    is_unblocked = threading.Event()
    monkeypatch.setattr(diagnosis, "_DISK_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(diagnosis, "_write_probe_file", lambda _: is_unblocked.wait(30))
    finding = get_storage_finding(directory)
    is_unblocked.set()
    assert not finding.is_ok
    assert "has not responded" in finding.detail


def test_check_exits_while_its_probe_is_blocked(directory):
    script = (
        "import pathlib, sys, threading\n"
        "from fedmatch.deploy import diagnosis\n"
        "diagnosis._DISK_TIMEOUT_SECONDS = 0\n"
        "diagnosis._write_probe_file = diagnosis._check_copies = lambda _: threading.Event().wait()\n"
        "print(list(diagnosis.diagnose_node(pathlib.Path(sys.argv[1]), (), 0))[-1].detail)"
    )
    output = subprocess.check_output([sys.executable, "-c", script, directory], text=True, timeout=30)
    assert f"the disk of {directory}" in output


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_mirror_that_root_recreates_belongs_to_the_owner_of_the_node(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmatch.storage.files._NODE_USER_IDS", set())
    node_directory, mirror = tmp_path / "site", tmp_path / "disk/fedmatch/mirror"
    create_node("site", node_directory, "north", ["hub=https://localhost:1"], mirror)
    shutil.rmtree(mirror.parent)
    os.chown(node_directory, 1234, 1234)
    monkeypatch.setattr(diagnosis, "read_identity", lambda _: SimpleNamespace(name="north"))
    diagnosis._check_storage(node_directory)
    assert [path.stat().st_uid for path in (mirror, *mirror.parents[:2])] == [1234, 1234, 0]


@pytest.mark.parametrize("final_count", [0, 1])
def test_only_an_erasure_that_stays_incomplete_is_reported(tmp_path, monkeypatch, final_count):
    cluster = LocalCluster.create(tmp_path / "cluster", ["north"], 1, 1, NodeConfig())
    directory = get_node_directory(cluster.directory, "north")
    counts = iter([1])
    monkeypatch.setattr(diagnosis, "count_pending_erasures", lambda _: next(counts, final_count))
    assert [finding.subject for finding in diagnosis._check_datasets(directory)] == ["erasures"] * final_count


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_any_write_of_root_to_a_missing_mirror_gives_it_the_owner_of_the_node(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmatch.storage.files._NODE_USER_IDS", set())
    node_directory, mirror = tmp_path / "site", tmp_path / "disk/fedmatch/mirror"
    create_node("site", node_directory, "north", ["hub=https://localhost:1"], mirror)
    shutil.rmtree(mirror.parent)
    os.chown(node_directory, 1234, 1234)
    load_site_secret(load_layout(node_directory))  # The first write of `fedmatch backup`.
    assert {path.stat().st_uid for path in (mirror.parent, mirror, *mirror.rglob("*"))} == {1234}
    assert mirror.parents[1].stat().st_uid == 0
