"""A large preparation continues after a kill, and what it keeps does not survive a withdrawal."""

import os
import shutil
import sys
import time
from types import SimpleNamespace

import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import UnavailableError
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.storage.layout import load_layout
from tests.site.commands.steward import NAME, create_cells
from tests.site.sites import commit_withdrawal

CELLS = create_cells(0, 12)
OPTIONS = PrepareOptions("protein", 20, min_metacell_donors=3, donor_column="donor", value_scale="counts")


@pytest.fixture(autouse=True)
def small_sizes(monkeypatch):
    monkeypatch.setattr("fedmatch.site.commands.staging._MIN_RESUMABLE_CELL_COUNT", 1000)
    monkeypatch.setattr("fedmatch.datasets.preparation.sampling._MIN_SAMPLE_SIZE", 700)


def prepare_source(steward, path, last_stage=None, interrupt=None, name=NAME):
    """Return the digest and the stages. `interrupt` is called in `last_stage`."""
    stages = set()

    def record_stage(stage, fraction):
        stages.add(stage)
        if stage == last_stage:
            interrupt()

    version = register_dataset(steward.layout, name, str(path), OPTIONS, thread_count=1, report_progress=record_stage)
    return version.info.digest, stages


def kill_preparation(steward, path, stage, name=NAME):
    """Continue with a copy of the site as it is in `stage`. Return the digest that the original gets."""
    copy = steward.directory / "killed"
    digest, _ = prepare_source(
        steward, path, stage, lambda: copy.exists() or shutil.copytree(steward.layout.directory, copy), name
    )
    steward.layout = load_layout(copy)
    return digest


def list_kept_directories(steward):
    complete_erasures(steward.layout)
    return list(steward.layout.directory.glob("*/preparing-*"))


@pytest.mark.parametrize(
    ("stage", "repeated_stages"), [("Projecting", {"Reading", "Assigning cells"}), ("Writing", set())]
)
def test_killed_preparation_continues(steward, stage, repeated_stages):
    expected_digest = kill_preparation(steward, path := steward.write_source(CELLS), stage)
    assert len(list_kept_directories(steward)) == 2
    digest, stages = prepare_source(steward, path)
    assert digest == expected_digest and stages & {"Importing", "Reading", "Assigning cells"} == repeated_stages
    steward.assert_stored_cells(CELLS)
    assert not list_kept_directories(steward)


@pytest.mark.parametrize(("error_type", "kept_count"), [(SystemExit, 2), (KeyboardInterrupt, 0), (ValueError, 0)])
def test_only_a_signal_keeps_the_files(steward, error_type, kept_count):
    def raise_error():
        raise error_type

    with pytest.raises(error_type):
        prepare_source(steward, steward.write_source(CELLS), "Writing", raise_error)
    assert len(list_kept_directories(steward)) == kept_count


@pytest.mark.parametrize("change", ["source", "damage"])
def test_edited_source_or_damaged_file_is_imported_again(steward, change):
    kill_preparation(steward, path := steward.write_source(cells := CELLS.copy()), "Writing")
    if change == "source":
        cells.X[:, 0] += 1
        steward.write_source(cells)
    else:
        next(steward.layout.mirror_directory.glob("preparing-*/cells/*.values")).write_bytes(b"")
    _, stages = prepare_source(steward, path)
    assert "Importing" in stages and ("Reading" in stages) == (change == "source")
    steward.assert_stored_cells(cells)


def test_withdrawal_deletes_what_was_kept(steward):
    steward.prepare_files(steward.write_source(create_cells(), "other.h5ad"))
    kill_preparation(steward, steward.write_source(CELLS), "Writing", "large")
    assert list_kept_directories(steward)
    commit_withdrawal(steward.layout, NAME, "P1")
    assert not list_kept_directories(steward)


def test_withdrawal_during_the_preparation_prevents_keeping_anything(steward):
    def withdraw_and_exit(stage, fraction):
        if (stage, fraction) == ("Importing", 1):
            commit_withdrawal(steward.layout, NAME, "P1")
        elif stage == "Writing":
            raise SystemExit

    steward.prepare_files(steward.write_source(create_cells(), "other.h5ad"))
    with pytest.raises(SystemExit):
        path = str(steward.write_source(CELLS))
        register_dataset(steward.layout, "large", path, OPTIONS, thread_count=1, report_progress=withdraw_and_exit)
    assert not list(steward.layout.directory.glob("*/preparing-*"))


def test_kept_files_expire(steward):
    kill_preparation(steward, steward.write_source(CELLS), "Writing")
    for directory in list_kept_directories(steward):
        os.utime(directory / "resume", (time.time() - 8 * 24 * 3600,) * 2)
    assert not list_kept_directories(steward)


@pytest.mark.parametrize(
    ("limit", "message"), [("memory", "needs about 30\\d MB of memory"), ("disk", "needs about 1 MB")]
)
def test_lack_of_resources_is_refused_before_any_pass(steward, monkeypatch, limit, message):
    path = steward.write_source(CELLS)
    if limit == "memory":
        monkeypatch.setattr("fedmatch.storage.limits.read_memory_limit", lambda: 200_000_000)
    else:
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=400_000))
    with pytest.raises(UnavailableError, match=message):
        prepare_source(steward, path, "Importing", pytest.fail)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_kill_during_the_copy_to_the_mirror_keeps_the_finished_dataset(steward, monkeypatch, is_damaged):
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr("fedmatch.site.commands.prepare.stage_dataset", lambda *_: sys.exit())
        prepare_source(steward, path := steward.write_source(CELLS))
    if is_damaged:
        (array_path,) = steward.layout.data_directory.glob("preparing-*/*/dataset/cell_order.npy")
        array_path.write_bytes(array_path.read_bytes()[:-1] + b"\xff")
    _, stages = prepare_source(steward, path)
    assert stages & {"Importing", "Projecting", "Writing"} == ({"Projecting", "Writing"} if is_damaged else set())
    steward.assert_stored_cells(CELLS)
    assert not list_kept_directories(steward)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the installation has moved the checkpoints away")
def test_kill_between_the_installation_and_the_registration_keeps_the_finished_dataset(steward, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr("fedmatch.site.commands.prepare.write_registration", lambda *_: sys.exit())
        prepare_source(steward, path := steward.write_source(CELLS))
    assert "Projecting" not in prepare_source(steward, path)[1]
