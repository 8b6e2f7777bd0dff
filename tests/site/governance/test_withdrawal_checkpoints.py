"""A checkpoint has aggregates of the site's populations, which include a withdrawn donor's cells."""

import pytest

from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.site.governance.erasure import ResultRedactor
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result, read_record
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive
from tests.site.sites import remove_servers


@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_withdrawal_deletes_the_checkpoints_and_keeps_the_result(tmp_path, release):
    """A result of release 0.1.0 depends on its final checkpoint until it is rewritten."""
    archive = extract_archive(tmp_path / "archive", release)
    layout = remove_servers(load_layout(archive.get_node_directory("rna")))
    storage, run_id = RunStorage(layout), archive.run_ids["succeeded"]
    checkpoint = storage.read_checkpoint(run_id, archive.versions["succeeded"])
    withdraw_site_donor(layout.directory, "cells", "donor-1", "donor")
    assert not list(layout.directory.glob(f"*/checkpoints/{run_id}"))
    assert load_stored_result(layout.directory, run_id).record.run_id == run_id

    storage.write_checkpoint(run_id, checkpoint)  # As after a withdrawal with an earlier release.
    ResultRedactor(layout).redact_result(read_record(layout, run_id))
    assert not list(layout.directory.glob(f"*/checkpoints/{run_id}"))
