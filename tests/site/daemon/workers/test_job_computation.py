from fedmatch.site.daemon.workers.job_computation import compute_output
from fedmatch.site.daemon.workers.jobs import ColumnJob
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.archives.archive import extract_archive


def test_dataset_that_awaits_its_import_is_not_reported_as_changed(tmp_path):
    directory = extract_archive(tmp_path, "0.4.0").get_node_directory("protein")
    digest = find_registration(load_layout(directory), "cells").info.digest
    assert "not been imported" in compute_output(directory, ColumnJob("cells", digest, "label", False)).result.reason
