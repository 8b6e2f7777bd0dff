from types import SimpleNamespace

import psutil
import pytest

from fedmatch.errors import InputError
from fedmatch.replication.ledger import Ledger


@pytest.fixture(autouse=True)
def mount_table(tmp_path, monkeypatch):
    types = [("", "ext4"), ("home", "autofs"), ("home", "nfs4"), ("home/local", "xfs"), ("remote", "fuse.sshfs")]
    mounts = [SimpleNamespace(mountpoint=str(tmp_path.resolve() / path), fstype=name) for path, name in types]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    (tmp_path / "link").symlink_to(tmp_path / "home")


@pytest.mark.parametrize("is_owner", [True, False])
@pytest.mark.parametrize(("path", "name"), [("home/data", "nfs4"), ("link/data", "nfs4"), ("remote", "fuse.sshfs")])
def test_ledger_on_a_network_file_system_is_refused(tmp_path, path, name, is_owner):
    with pytest.raises(InputError, match=rf"network file system \({name} at .*data_directory"):
        Ledger(tmp_path / path, is_owner=is_owner)
    assert not (tmp_path / path).exists()


@pytest.mark.parametrize("path", ["home/local/data", "homework"])
def test_local_disk_beside_or_inside_a_network_mount_is_accepted(tmp_path, path):
    ledger = Ledger(tmp_path / path)
    assert ledger.list_unsettled_records() == []
    ledger.close()
