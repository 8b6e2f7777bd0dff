"""Open limits of a site's two copies."""

import shutil
from contextlib import suppress

import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.verification import repair_stored_files
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.2.0")


@pytest.mark.xfail(strict=True, raises=InputError, reason="only the current algorithm version can replay a run")
def test_result_of_an_earlier_algorithm_survives_the_loss_of_both_copies(archive):
    layout, run_id = load_layout(archive.get_node_directory("protein")), archive.run_ids["succeeded"]
    RunStorage(layout).result_store.delete_file(run_id)
    assert len(load_result(layout.directory, run_id))


def delete_both_copies(layout, kind):
    for root in (layout.data_directory, layout.mirror_directory):
        shutil.rmtree(root / kind)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other node stores a site's audit log")
def test_audit_log_survives_the_loss_of_both_copies(archive):
    expected = list(read_audit_entries(layout := load_layout(archive.get_node_directory("rna"))))
    delete_both_copies(layout, "audit")
    list(repair_stored_files(layout))
    assert list(read_audit_entries(layout)) == expected


@pytest.mark.xfail(strict=True, raises=InputError, reason="only a dataset of the current format is prepared again")
def test_dataset_of_an_earlier_format_survives_the_loss_of_both_copies(archive):
    delete_both_copies(layout := load_layout(archive.get_node_directory("protein")), "datasets")
    with suppress(UnavailableError):  # It would mean that the serving site prepares the dataset again.
        assert len(load_result(layout.directory, archive.run_ids["succeeded"]))


@pytest.mark.xfail(strict=True, raises=InputError, reason="only the receiver stores a release")
def test_release_survives_the_loss_of_both_copies(tmp_path):
    archive = extract_archive(tmp_path / "archive", "0.3.0")
    layout, run_id = load_layout(archive.get_node_directory("protein")), archive.run_ids["released"]
    expected = load_result(layout.directory, run_id).obs
    delete_both_copies(layout, "releases")
    assert load_result(layout.directory, run_id).obs.equals(expected)
