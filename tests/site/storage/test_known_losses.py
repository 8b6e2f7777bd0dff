"""Open limits of a site's two copies."""

import pytest

from fedmatch.errors import InputError
from fedmatch.site.export import load_result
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
