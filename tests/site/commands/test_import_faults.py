"""No kill, full disk or lost disk costs an imported cell."""

import errno
import os
import re
import shutil
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.datasets.store.files import is_copy_intact
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.commands import imports
from fedmatch.site.commands.prepare import restore_dataset
from fedmatch.site.daemon import cell_integrity
from fedmatch.site.daemon.cell_integrity import CellMonitor
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.verification import repair_site_files
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.layout import load_layout
from tests.site.commands.steward import NAME, create_cells
from tests.site.governance.crash_states import collect_crash_states

FIRST, SECOND = create_cells(), create_cells(4, 3)
RELABELLED = FIRST.copy()
RELABELLED.obs["type"] = "new " + FIRST.obs["type"].astype(str)


def set_up_command(steward, kind):
    """Return the command, and the stored batches before and after it. Only the command's own source exists."""
    if kind != "first":
        steward.prepare_files(path := steward.write_source(FIRST))
        path.unlink()
    if kind == "addition":
        path = steward.write_source(SECOND, "second.h5ad")
        return lambda: steward.add_files(path, value_scale="counts"), [FIRST], [FIRST, SECOND]
    path = steward.write_source(RELABELLED)
    return lambda: steward.prepare_files(path), [] if kind == "first" else [FIRST], [RELABELLED]


def check_state(steward, before, after):
    """Assert that the site has exactly the files of `before` or `after` on both disks. Return whether it is `after`."""
    complete_erasures(steward.layout)
    versions = list_all_registrations(steward.layout)
    assert steward.list_files() == {name for item in versions for name in item.manifest.list_file_names()}
    assert not [item for item in repair_site_files(steward.layout) if item.is_lost or item.kind == "cells"]
    if not versions:
        assert not before
        return False
    is_committed = list(steward.open_cells().read_column("type")) == [
        item for cells in after for item in cells.obs["type"]
    ]
    steward.assert_stored_cells(*(after if is_committed else before))
    return is_committed


@pytest.mark.parametrize("kind", ["first", "annotations", "addition"])
def test_kill_at_any_point_leaves_the_earlier_or_the_new_cells(steward, tmp_path, kind):
    run_command, before, after = set_up_command(steward, kind)
    outcomes = []
    for directory in collect_crash_states(steward.layout.directory, tmp_path / "states", run_command):
        steward.layout = load_layout(directory)
        outcomes.append(check_state(steward, before, after))
        if len(outcomes) % 8 == 0:
            run_command()
            assert check_state(steward, before, after)
    assert outcomes == sorted(outcomes) and outcomes.count(False) > 10 and outcomes[-1]


def test_disk_that_fills_at_any_flush_loses_nothing_and_the_error_names_the_space(steward, tmp_path, monkeypatch):
    run_command, before, after = set_up_command(steward, "addition")
    directory, fsync, outcomes = steward.layout.directory, os.fsync, []
    for limit in count(0, 7):
        steward.layout, flushes = load_layout(shutil.copytree(directory, tmp_path / f"site-{limit}")), count()

        def flush_until_full(descriptor, flushes=flushes, limit=limit):
            if next(flushes) >= limit:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            fsync(descriptor)

        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", flush_until_full)
            try:
                run_command()
                break
            except UnavailableError as error:
                assert re.search(rf"needs about \d+ MB in each of {steward.layout.data_directory}", str(error))
        outcomes.append(check_state(steward, before, after))
    assert outcomes.count(False) > 5 and check_state(steward, before, after)


def test_import_that_cannot_fit_writes_nothing_and_fits_into_the_named_space(steward, monkeypatch):
    path = steward.write_source(create_cells(0, 12))
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=100_000))
        with pytest.raises(UnavailableError, match="needs about 1 MB in each of"):
            steward.prepare_files(path)
    assert not list(steward.layout.data_directory.rglob("[!.]*"))
    steward.prepare_files(path)
    assert sum(item.stat().st_size for item in steward.layout.data_directory.rglob("*") if item.is_file()) < 1e6


def create_monitor(steward):
    return CellMonitor(steward.layout, lambda: list_all_registrations(steward.layout), thread_count=1)


def test_serving_site_repairs_either_copy_without_a_source(steward):
    steward.prepare_files(path := steward.write_source(FIRST))
    path.unlink()
    (monitor := create_monitor(steward)).repair_files()
    for root in steward.layout.cell_roots:
        missing, corrupt, *_ = paths = sorted((root / NAME).iterdir())
        missing.unlink()
        corrupt.write_bytes(corrupt.read_bytes()[::-1])
        monitor.repair_files()
        assert all(map(is_copy_intact, paths))
    steward.assert_stored_cells(FIRST)


def test_every_batch_returns_from_its_source_after_the_loss_of_both_disks(steward):
    steward.prepare_files(steward.write_source(FIRST))
    version, files = (
        steward.add_files(steward.write_source(SECOND, "second.h5ad"), value_scale="counts"),
        steward.list_files(),
    )
    for directory in (*steward.layout.cell_roots, *steward.layout.dataset_roots):
        shutil.rmtree(directory)
    assert sum(item.is_lost and item.kind == "cells" for item in repair_site_files(steward.layout)) == len(files)
    create_monitor(steward).repair_files()
    assert steward.list_files() == files
    restore_dataset(steward.layout, version, thread_count=1)
    steward.assert_stored_cells(FIRST, SECOND)


@pytest.mark.parametrize("cells", [FIRST[1:], None])
def test_lost_cells_are_not_replaced_by_other_ones(steward, cells):
    version = steward.prepare_files(path := steward.write_source(FIRST))
    for root in steward.layout.cell_roots:
        shutil.rmtree(root)
    path.unlink() if cells is None else steward.write_source(cells)
    with pytest.raises(InputError, match="is missing" if cells is None else "has changed"):
        restore_dataset(steward.layout, version, thread_count=1)
    assert steward.list_files() < set(version.manifest.list_file_names())
    assert steward.prepare_files(steward.write_source(FIRST)) == steward.get_version()
    steward.assert_stored_cells(FIRST)


def test_dataset_returns_from_a_source_with_other_annotations_which_stay_unused(steward, monkeypatch):
    version = steward.prepare_files(path := steward.write_source(FIRST))
    for directory in (*steward.layout.cell_roots, *steward.layout.dataset_roots):
        shutil.rmtree(directory)
    steward.write_source(RELABELLED)
    restore_dataset(steward.layout, version, thread_count=1)
    assert steward.open_dataset().digest == version.info.digest
    assert steward.list_files() == {item.values_name for item in version.manifest.partitions}
    monkeypatch.setattr(imports, "write_batch", write_batch := Mock(wraps=imports.write_batch))
    monkeypatch.setattr(cell_integrity, "_POLL_SECONDS", 0)
    monitor = create_monitor(steward)
    for _ in range(3):
        monitor.repair_files()
    assert write_batch.call_count == 1
    assert steward.prepare_files(path).info == version.info
    steward.assert_stored_cells(RELABELLED)


def test_successor_returns_although_the_withdrawn_donors_file_was_deleted(steward):
    paths = [steward.write_source(create_cells(donor, 1), f"{donor}.h5ad") for donor in range(5)]
    steward.prepare_files(*paths)
    withdraw_site_donor(steward.layout.directory, NAME, "P1")
    paths[1].unlink()
    for directory in (
        *steward.layout.cell_roots,
        *(root / steward.get_version().info.digest for root in steward.layout.dataset_roots),
    ):
        shutil.rmtree(directory)
    restore_dataset(steward.layout, steward.get_version(), thread_count=1)
    assert steward.open_dataset().donor_names == ("P0", "P2", "P3", "P4")
