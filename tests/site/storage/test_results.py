"""The two copies of a result, and their migration from the directories that release 0.1.0 wrote."""

import shutil
import subprocess
import sys

import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.errors import InputError, UnavailableError
from fedmatch.results.encoding import encode_result
from fedmatch.site.export import load_result
from fedmatch.site.state import content
from fedmatch.site.storage import results
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from tests.archives.crash_points import copy_at_crash_points
from tests.archives.exports import assert_same_export
from tests.system.commands import run_command

RUN_NAMES = ("released", "succeeded")


@pytest.fixture
def directory(archive):
    return archive.get_node_directory("protein")


@pytest.fixture
def storage(directory):
    return RunStorage(load_layout(directory))


def assert_exports_are_unchanged(archive, directory):
    for name in RUN_NAMES:
        result = load_result(directory, archive.run_ids[name], offline=True)
        assert_same_export(result, archive.read_export(name, "protein"))


def read_result_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.glob("*/results/*")}


def damage_file(path):
    path.write_bytes(path.read_bytes()[:-4] + b"flip")


def test_export_does_not_migrate(archive, directory):
    """The serving process may still be of the earlier release."""
    expected = read_result_files(directory)
    assert_exports_are_unchanged(archive, directory)
    assert read_result_files(directory) == expected


def test_migration_survives_a_kill_at_every_point(archive, directory, storage, tmp_path):
    copies = copy_at_crash_points(storage.recover_files, directory, tmp_path / "killed")
    expected = read_result_files(directory)
    assert len(expected) == 2 * len(RUN_NAMES)
    assert len(copies) >= 3 * len(expected)  # Each file is created, written and renamed.
    for copy in copies:
        assert_exports_are_unchanged(archive, copy)
        RunStorage(load_layout(copy)).recover_files()
        assert read_result_files(copy) == expected


@pytest.mark.parametrize("lost_copy", ["data", "mirror"])
def test_migrated_result_needs_one_copy_and_no_checkpoint(archive, directory, storage, lost_copy):
    storage.recover_files()
    expected = read_result_files(directory)
    for path in (*directory.glob("*/checkpoints"), directory / lost_copy / "results"):
        shutil.rmtree(path)
    assert_exports_are_unchanged(archive, directory)
    storage.recover_files()
    assert read_result_files(directory) == expected


@pytest.mark.parametrize("damaged_copy", ["data", "mirror"])
def test_corrupt_copy_is_repaired_without_a_replay(archive, directory, storage, damaged_copy):
    storage.recover_files()
    expected = read_result_files(directory)
    damage_file(directory / damaged_copy / "results" / archive.run_ids["released"])
    assert_exports_are_unchanged(archive, directory)
    assert storage.pop_replay_requests() == set()
    assert read_result_files(directory) == expected


def test_unreadable_copy_is_skipped_but_two_are_not_a_loss(archive, directory, storage):
    storage.recover_files()
    first, second = directory.glob(f"*/results/{archive.run_ids['released']}")
    first.unlink()
    first.mkdir()
    assert_exports_are_unchanged(archive, directory)
    second.unlink()
    second.mkdir()
    with pytest.raises(IsADirectoryError):
        load_result(directory, archive.run_ids["released"])
    assert storage.pop_replay_requests() == set()


def test_full_mirror_postpones_the_migration(archive, directory, storage, monkeypatch):
    def write_file(path, *parts, **options):
        if path.is_relative_to(directory / "mirror"):
            raise OSError(28, "No space left on device")
        original(path, *parts)

    original = content.write_file
    monkeypatch.setattr(content, "write_file", write_file)
    storage.recover_files()
    assert_exports_are_unchanged(archive, directory)
    monkeypatch.undo()
    storage.pop_replay_requests()
    assert len(list(directory.glob("mirror/results/*"))) == len(RUN_NAMES)


def test_newer_result_is_refused_and_kept(archive, directory, storage, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(content, "FORMAT_VERSION", content.FORMAT_VERSION + 1)
        storage.recover_files()
    expected = read_result_files(directory)
    with pytest.raises(InputError, match=f"format version {content.FORMAT_VERSION + 1}"):
        load_result(directory, archive.run_ids["released"])
    assert read_result_files(directory) == expected


def test_further_arrays_are_kept_and_those_by_cell_are_exported(archive, directory, storage):
    run_id, version = archive.run_ids["succeeded"], archive.versions["succeeded"]
    dataset = results.load_stored_result(directory, run_id).dataset
    arrays = storage.read_result(run_id, version) | {
        "metacell_population": np.arange(dataset.metacell_count, dtype=np.int16) % 7,
        "cell_row": np.array(dataset.cell_order),
        "other": np.eye(2),
    }
    storage.write_result(run_id, version, encode_result(arrays))
    assert encode_arrays(storage.read_result(run_id, version)) == encode_arrays(arrays)
    columns = load_result(directory, run_id).obs
    assert columns["match_population"].tolist() == (columns["match_metacell"] % 7).tolist()
    assert columns["match_row"].tolist() == list(range(dataset.cell_count))


def test_redaction_reaches_both_copies_of_an_unmigrated_result(archive, directory, storage):
    run_id, version = archive.run_ids["succeeded"], archive.versions["succeeded"]
    expected = storage.read_result(run_id, version)
    assert (expected["pair"][:50] >= 0).any()
    expected["pair"][:50], expected["status"][:50], expected["score"][:50] = -1, 0, 0
    storage.redact_result(run_id, np.arange(len(expected["pair"])) < 50)
    assert len({path.read_bytes() for path in directory.glob(f"*/results/{run_id}")}) == 1
    (directory / "data" / "results" / run_id).unlink()
    assert encode_arrays(storage.read_result(run_id, version)) == encode_arrays(expected)


def test_unknown_run_exits_with_2_but_a_lost_record_is_awaited(archive, directory, tmp_path):
    options = ("--directory", directory, "--output", tmp_path / "result.csv")
    assert "unknown at this site" in run_command("site", "export", "0" * 24, *options, expected_code=2).stderr
    shutil.rmtree(directory / "data")
    with pytest.raises(UnavailableError, match="copies it from a server"):
        load_result(directory, archive.run_ids["released"])


def test_lost_result_of_an_earlier_algorithm_is_not_promised_or_deleted(archive, directory, storage, monkeypatch):
    path = directory / "data" / "results" / archive.run_ids["released"]
    damage_file(path)
    with pytest.raises(InputError, match="algorithm version 1 cannot be replayed"):
        load_result(directory, archive.run_ids["released"])
    assert path.exists()
    assert storage.pop_replay_requests() == set()


def test_export_imports_no_method_code(archive, directory):
    script = (
        "import sys, pathlib; sys.modules['fedmatch.method'] = sys.modules['fedmatch.assignment'] = None\n"
        "from fedmatch.site.export import load_result\n"
        "assert load_result(pathlib.Path(sys.argv[1]), sys.argv[2]).obsm['X_match'].any()"
    )
    subprocess.run([sys.executable, "-c", script, directory, archive.run_ids["released"]], check=True)
