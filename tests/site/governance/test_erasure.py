"""Completing erasures deletes nothing that is still needed, and disturbs no other command."""

import shutil
from pathlib import Path

import anndata
import pytest

from fedmatch.site.export import load_result
from fedmatch.site.governance import erasure
from fedmatch.site.governance.annotations import read_annotations
from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
from fedmatch.site.governance.removal import remove_dataset, remove_runs
from fedmatch.site.governance.verification import repair_stored_files
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_dataset_directories
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.tombstones import DatasetRemoval, write_tombstone
from tests.archives.archive import extract_archive
from tests.archives.exports import assert_same_export
from tests.site.sites import commit_withdrawal


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.2.0")


@pytest.fixture
def layout(archive):
    return load_layout(archive.get_node_directory("rna"))


def test_removed_digest_is_kept_for_a_later_run_whose_registration_is_lost(archive, layout):
    write_tombstone(layout, DatasetRemoval((find_registration(layout, "cells").key,)))
    complete_erasures(layout)
    actual = load_result(layout.directory, archive.run_ids["released"])
    assert_same_export(actual, archive.read_export("released", "rna"))
    assert not count_pending_erasures(layout)


@pytest.mark.parametrize("file_name", ["cell_name_bytes.npy", "cell_order.npy", "manifest.json"])
def test_restored_original_replaces_a_corrupt_redacted_dataset(archive, layout, tmp_path, file_name):
    registration = find_registration(layout, "cells")
    digest = registration.info.digest
    backup = shutil.copytree(get_dataset_directories(layout, digest)[0], tmp_path / "backup")
    commit_withdrawal(layout, "cells")
    complete_erasures(layout)
    expected = load_result(layout.directory, archive.run_ids["released"])
    data_copy, mirror_copy = get_dataset_directories(layout, digest)
    shutil.rmtree(data_copy)
    (mirror_copy / file_name).write_bytes(b"corrupt")
    for root in layout.dataset_roots:
        shutil.copytree(backup, root / digest)
    complete_erasures(layout)
    assert_same_export(load_result(layout.directory, archive.run_ids["released"]), expected)
    assert not count_pending_erasures(layout)


def test_source_columns_of_a_run_are_read_after_the_donor_was_deleted_from_the_source(archive, layout):
    def read_labels():
        columns = read_annotations(layout.directory, archive.run_ids["released"], lambda _: ["label"])
        return columns["label"].tolist()

    cells = anndata.read_h5ad((registration := find_registration(layout, "cells")).source)
    commit_withdrawal(layout, "cells", donor := cells.obs["donor"].iloc[0])
    complete_erasures(layout)
    (cells := cells[cells.obs["donor"] != donor].copy()).write_h5ad(registration.source)
    assert read_labels() == cells.obs["label"].tolist()
    Path(registration.source).unlink()
    assert read_labels() == cells.obs["label"].tolist()


def test_completed_erasures_do_not_take_the_lock_that_a_backup_holds(archive, layout, monkeypatch):
    layouts = layout, load_layout(archive.get_node_directory("protein"))
    remove_dataset(layouts[1], "table")
    for site_layout in layouts:
        complete_erasures(site_layout)
    monkeypatch.setattr(erasure, "lock_datasets", lambda _: pytest.fail("the lock was taken"))
    for site_layout in layouts:
        complete_erasures(site_layout)


def test_new_tombstone_is_not_reported_as_damage(archive, layout):
    list(repair_stored_files(layout))
    remove_runs(layout, [archive.run_ids["succeeded"]])
    assert not list(repair_stored_files(layout))


def test_foreign_files_beside_the_sharing_records_are_kept(layout):
    (path := layout.mirror_directory / "sharing" / "agreement.pdf").write_bytes(b"content")
    assert len(list(path.parent.iterdir())) > 1
    complete_erasures(layout)
    assert list(path.parent.iterdir()) == [path]
    assert not (layout.directory / "sharing").exists()
