"""The storage finding of `fedmatch check`."""

import resource
import threading

import pytest

from fedmatch.deploy import diagnosis
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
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
