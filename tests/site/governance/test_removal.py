"""The removal of runs and datasets at a site that is not serving."""

import shutil
import signal
import stat
import subprocess
import sys

import pytest

from fedmatch.cli.governance import remove_site_dataset, remove_site_runs
from fedmatch.errors import InputError, NotFoundError
from fedmatch.site.export import export_result, load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.removal import list_runs
from fedmatch.site.storage.catalog import delete_registration, find_registration, list_registrations
from fedmatch.site.storage.layout import load_layout
from tests.site.governance.crash_states import collect_crash_states
from tests.system.commands import run_command

KILLED_EXPORT = """
import os, signal, sys
from pathlib import Path
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.scratch import replace_output_file
with replace_output_file(load_layout(Path(sys.argv[1])), Path(sys.argv[2])) as path:
    path.write_text("cells")
    os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def layout(archive):
    return load_layout(archive.get_node_directory("protein"))


def list_stored_paths(layout, name):
    """Return the paths that contain the run id or digest `name`, other than those that outlive a removal."""
    paths = layout.directory.rglob(f"*{name}*")
    return [path for path in paths if path.parent.name not in ("removed-runs", "audit", "sharing")]


def list_erasures(layout):
    return [(entry.kind, entry.run_id) for entry in read_audit_entries(layout) if entry.is_erasure]


def remove_everything(layout):
    remove_site_runs([record.run_id for record in list_runs(layout)], layout.directory)
    remove_site_dataset("cells", layout.directory)


def test_unfinished_run_loses_its_checkpoints_without_the_partner(archive, layout):
    run_id = archive.run_ids["paused"]
    assert list_stored_paths(layout, run_id)
    run_command("site", "remove-run", run_id, "--directory", layout.directory, expected_code=3)
    assert not list_stored_paths(layout, run_id)
    output = run_command("site", "audit", "--directory", layout.directory, "--run", run_id).stdout
    assert f"Run {run_id} removed by the steward" in output


@pytest.mark.parametrize("kind", ["run-removal", "dataset-removal"])
def test_killed_removal_changes_nothing_or_is_completed(archive, layout, tmp_path, kind):
    complete_erasures(layout)
    run_id, digest = archive.run_ids["released"], find_registration(layout, "table").info.digest
    name, erasure = (run_id, (kind, run_id)) if kind == "run-removal" else (digest, (kind, None))
    path_count = len(list_stored_paths(layout, name))

    def remove_item(directory):
        remove_site_runs([run_id], directory) if kind == "run-removal" else remove_site_dataset("table", directory)

    states = collect_crash_states(layout.directory, tmp_path / "states", lambda: remove_item(layout.directory))
    assert len(states) > 10
    for index, state in enumerate(map(load_layout, states)):
        listed = [record.run_id for record in list_runs(state)] + [
            item.info.digest for item in list_registrations(state)
        ]
        if name in listed:
            assert len(list_stored_paths(state, name)) == path_count
            continue
        assert count_pending_erasures(state) == bool(list_stored_paths(state, name))
        remove_item(state.directory) if index % 2 else complete_erasures(state)
        assert not list_stored_paths(state, name)
        assert list_erasures(state).count(erasure) == 1


@pytest.mark.parametrize("kept_name", ["node", "data", "mirror"])
def test_restored_backup_is_erased_again_if_any_directory_is_current(archive, layout, tmp_path, kept_name):
    run_id, digest = archive.run_ids["released"], find_registration(layout, "cells").info.digest
    backup = shutil.copytree(layout.directory, tmp_path / "backup")
    remove_everything(layout)
    erasures = list_erasures(layout)
    for path in list(layout.directory.iterdir()):
        if (path.name if path.name in ("data", "mirror") else "node") != kept_name and path.is_dir():
            shutil.rmtree(path)
            if (backup / path.name).exists():
                shutil.copytree(backup / path.name, path)
    assert list_stored_paths(layout, run_id)
    with pytest.raises(InputError, match="removed"):
        load_result(layout.directory, run_id)
    assert [item.info.name for item in list_registrations(layout)] == ["table"]
    complete_erasures(layout)
    assert not list_stored_paths(layout, run_id) + list_stored_paths(layout, digest)
    assert sorted(list_erasures(layout), key=str) == sorted(erasures, key=str)


def test_unregistered_dataset_stays_until_its_digest_is_removed(layout):
    digest = find_registration(layout, "table").info.digest
    with pytest.raises(InputError, match="by its name"):
        remove_site_dataset(digest, layout.directory)
    delete_registration(layout, "table")
    complete_erasures(layout)
    assert list_stored_paths(layout, digest)
    with pytest.raises(NotFoundError, match="no dataset table"):
        remove_site_dataset("table", layout.directory)
    remove_site_dataset(digest, layout.directory)
    assert not list_stored_paths(layout, digest)


def test_partial_file_of_a_killed_export_is_deleted(layout, tmp_path):
    (output_directory := tmp_path / "exports").mkdir()
    command = [sys.executable, "-c", KILLED_EXPORT, layout.directory, output_directory / "cells.csv"]
    assert subprocess.run(command, check=False).returncode == -signal.SIGKILL
    assert [stat.S_IMODE(path.stat().st_mode) for path in output_directory.iterdir()] == [0o600]
    complete_erasures(layout)
    assert not list(output_directory.iterdir())


def test_exports_and_site_reports_are_private(archive, layout, tmp_path):
    run_id, paths = archive.run_ids["released"], [tmp_path / f"cells.{suffix}" for suffix in ("h5ad", "csv", "parquet")]
    for path in paths:
        export_result(layout.directory, run_id, path)
    run_command("run", "report", run_id, "--site-directory", layout.directory, "--output", tmp_path / "report.html")
    assert {stat.S_IMODE(path.stat().st_mode) for path in (*paths, tmp_path / "report.html")} == {0o600}
