"""A command that is killed before its rename leaves no sample sheet and no cell-level data."""

import subprocess
import sys

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.storage import leftovers
from fedmatch.site.storage.catalog import create_catalog_store
from tests.archives.archive import extract_archive
from tests.site.sites import create_site
from tests.system.commands import wait_until

KILLED_REPORT = """
import os, signal, sys
from pathlib import Path
from fedmatch.cli.report import write_report

def kill_at_rename(event, arguments):
    if event == "os.rename" and str(arguments[1]).endswith(".html"):
        os.kill(os.getpid(), signal.SIGKILL)

sys.addaudithook(kill_at_rename)
write_report(sys.argv[1], site_directory=Path(sys.argv[2]), output_path=Path(sys.argv[3]))
"""


def test_killed_report_leaves_no_file(tmp_path):
    archive, directory = extract_archive(tmp_path, "0.3.0"), tmp_path / "output"
    directory.mkdir()
    arguments = archive.run_ids["succeeded"], archive.get_node_directory("protein"), directory / "report.html"
    assert subprocess.run([sys.executable, "-c", KILLED_REPORT, *arguments], check=False).returncode == -9
    wait_until(lambda: not list(directory.iterdir()))


@pytest.mark.parametrize("root_index", [0, 1])
def test_erasure_deletes_a_temporary_registration_unless_it_is_being_written(tmp_path, monkeypatch, root_index):
    monkeypatch.setattr(leftovers, "_LOCK_TIMEOUT_SECONDS", 0.05)
    store = create_catalog_store(layout := create_site(tmp_path))
    path = store.roots[root_index] / f".blood.json.{'0' * 32}.tmp"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    with store.exclude_repairs(), pytest.raises(UnavailableError, match=path.name):
        complete_erasures(layout)
    assert path.exists()
    complete_erasures(layout)
    assert not path.exists()
