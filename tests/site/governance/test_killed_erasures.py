"""Each erasing command is killed at every file operation and repeated. No erased byte and no temporary file stays."""

import itertools
import shutil
from functools import partial

import pytest

from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from tests.site.donors.runs import store_run
from tests.site.governance.crash_states import run_until_killed

_OPERATIONS = ("mkdir", "rename", "replace", "rmdir", "unlink")
"""A kill before a flush leaves the same files as one before the next of these."""
_MIN_BYTES = 64
"""Shorter files are markers and checksums."""


def read_files(directory):
    """Follow no link: the targets lie in `directory` too."""
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and not path.is_symlink()}


def list_leftovers(directory):
    return [path for path in directory.rglob("*") if path.suffix == ".tmp" or path.name.startswith("preparing-")]


@pytest.mark.parametrize("command", ["withdraw", "remove-run", "remove-version", "remove-dataset"])
def test_repeated_command_leaves_no_erased_data(site, cohort, tmp_path, monkeypatch, command):
    first = site.prepare_files("blood", cohort, lambda person: {"age": str(40 + person)})
    if command == "remove-version":
        site.prepare_files("blood", cohort[60:], lambda person: {"age": str(40 + person)})
    arguments = {
        "withdraw": ("withdraw", "--dataset", "blood", "--donor", "P1"),
        "remove-version": ("remove-dataset", first.info.digest),
        "remove-dataset": ("remove-dataset", "blood"),
    }.get(command)
    directory = site.layout.directory
    if command in ("withdraw", "remove-run"):
        run_id = store_run(site.layout, "blood", first.info.digest)
        arguments = arguments or ("remove-run", run_id)
        path = RunStorage(site.layout).result_store.get_paths(run_id)[1]
        path.symlink_to(path.rename(directory / "moved-result"))
    monkeypatch.setattr("fedmatch.cli.withdraw.prepare_successors", lambda *_: None)  # See test_import_faults.py.
    original = shutil.copytree(directory, tmp_path / "original", symlinks=True)
    contents = set(read_files(directory).values())
    site.run_command(*arguments)
    kept_files = read_files(directory)
    erased_contents = [item for item in contents - set(kept_files.values()) if len(item) >= _MIN_BYTES]
    assert erased_contents
    for operation_count in itertools.count(1):
        shutil.rmtree(directory)
        site.layout = load_layout(shutil.copytree(original, directory, symlinks=True))
        if not run_until_killed(partial(site.run_command, *arguments), operation_count, _OPERATIONS):
            break
        site.run_command(*arguments)
        files = read_files(directory)
        assert not list_leftovers(directory), operation_count
        assert not [path for path in files if any(item in files[path] for item in erased_contents)], operation_count
        stored_paths = [path for path in kept_files if {"cells", "datasets", "results"} & set(path.parts)]
        assert all(files.get(path) == kept_files[path] for path in stored_paths), operation_count
    assert operation_count > 10
