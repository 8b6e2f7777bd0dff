"""Open limits of a site's two copies."""

import pytest

from fedmatch.errors import InputError
from fedmatch.site.export import load_result
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.removal import remove_runs
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.stores import repair_stored_files
from tests.archives.archive import extract_archive


@pytest.fixture
def archive(tmp_path):
    return extract_archive(tmp_path / "archive", "0.2.0")


@pytest.mark.xfail(strict=True, raises=InputError, reason="only the current algorithm version can replay a run")
def test_result_of_an_earlier_algorithm_survives_the_loss_of_both_copies(archive):
    layout, run_id = load_layout(archive.get_node_directory("protein")), archive.run_ids["succeeded"]
    RunStorage(layout).result_store.delete_file(run_id)
    assert len(load_result(layout.directory, run_id))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty mount point is taken for a new disk")
def test_removal_leaves_no_result_below_the_mount_point_of_the_mirror(archive, tmp_path):
    layout, run_id = load_layout(archive.get_node_directory("protein")), archive.run_ids["succeeded"]
    layout.mirror_directory.rename(tmp_path / "volume")
    list(repair_stored_files(layout))
    layout.mirror_directory.rename(tmp_path / "hidden")
    (tmp_path / "volume").rename(layout.mirror_directory)
    remove_runs(layout, [run_id])
    complete_erasures(layout)
    assert not (tmp_path / "hidden" / "results" / run_id).exists()
