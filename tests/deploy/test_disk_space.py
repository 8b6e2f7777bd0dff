"""Commands that cannot fit their disk say so before they write, and large ones show their progress."""

import shutil
from types import SimpleNamespace

import anndata
import pytest

import fedmatch
from fedmatch.deploy import backup, in_process
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import UnavailableError
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.writer import write_site
from tests.archives.archive import RELEASES, extract_archive


def limit_disk(monkeypatch, free_bytes):
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=free_bytes))


def test_backup_and_restore_name_the_space_that_they_lack(tmp_path, monkeypatch):
    directory = extract_archive(tmp_path / "archive", RELEASES[-1]).get_node_directory("protein")
    write_backup(directory, path := tmp_path / "site.zip")
    limit_disk(monkeypatch, path.stat().st_size // 2)
    with pytest.raises(UnavailableError, match=r"the backup needs about \d+ MB on the disk of"):
        write_backup(directory, tmp_path / "second.zip")
    limit_disk(monkeypatch, path.stat().st_size)
    write_backup(directory, tmp_path / "third.zip")
    with pytest.raises(UnavailableError, match=r"the restore needs about \d+ MB on the disk of"):
        restore_backup(path, tmp_path / "restored")
    assert sorted(item.name for item in tmp_path.iterdir()) == ["archive", "site.zip", "third.zip"]


def test_match_is_refused_before_its_first_preparation(tmp_path, monkeypatch):
    for site in describe_pair(2000, 0, "balanced"):
        write_site(site, tmp_path / f"{site.side}.h5ad", thread_count=1)
    limit_disk(monkeypatch, 10**6)
    monkeypatch.setattr(in_process, "register_inputs", pytest.fail)
    with pytest.raises(UnavailableError, match=r"matching 4,000 cells.* needs about 2 MB"):
        fedmatch.match(*(anndata.read_h5ad(tmp_path / f"{side}.h5ad") for side in ("protein", "rna")))


def test_large_backup_and_restore_report_their_progress(tmp_path, monkeypatch):
    monkeypatch.setattr(backup, "_MIN_PROGRESS_BYTES", 0)
    directory, progress = extract_archive(tmp_path / "archive", RELEASES[-1]).get_node_directory("protein"), {}
    write_backup(directory, tmp_path / "site.zip", report_progress=progress.__setitem__)
    restore_backup(tmp_path / "site.zip", tmp_path / "restored", report_progress=progress.__setitem__)
    assert progress == pytest.approx({"Copying": 1, "Restoring": 1}, abs=0.1)
