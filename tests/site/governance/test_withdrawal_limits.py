"""Open limits of withdrawals."""

import numpy as np
import pytest

from fedmatch.arrays import decode_arrays
from fedmatch.cli.withdraw import withdraw_site_donor
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Withdrawals
from fedmatch.site.governance import staleness
from fedmatch.site.governance.confirmation import read_withdrawal_keys
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal import repeat_withdrawal
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.restores import end_restored_state
from fedmatch.site.storage.runs import RunStorage
from tests.archives.archive import extract_archive
from tests.site.governance.cohorts import Site, create_cohort
from tests.site.sites import remove_servers

LOST_SUCCESSOR = pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="the token of a successor that the backup lacks cannot be resolved"
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a withdrawal does not redact checkpoints")
def test_withdrawal_erases_the_donors_contribution_to_a_final_checkpoint(tmp_path):
    """`link_similarities` has a row for each of the site's populations, computed from the means of its cells."""
    archive = extract_archive(tmp_path / "archive", "0.3.0")
    layout = remove_servers(load_layout(archive.get_node_directory("rna")))
    key = archive.run_ids["succeeded"], archive.versions["succeeded"]
    original = decode_arrays(RunStorage(layout).read_checkpoint(*key).state)["link_similarities"]
    withdraw_site_donor(layout.directory, "cells", "donor-1")
    if checkpoint := RunStorage(layout).read_checkpoint(*key):
        assert not np.array_equal(decode_arrays(checkpoint.state).get("link_similarities"), original)


@pytest.mark.parametrize("donors", [("P0",), pytest.param(("P0", "P1"), marks=LOST_SUCCESSOR)])
def test_restored_site_needs_no_confirmation_once_it_has_repeated_its_withdrawals(tmp_path, monkeypatch, donors):
    site = Site(tmp_path)
    site.prepare_cells("blood", create_cohort())
    write_backup(site.layout.directory, tmp_path / "backup.zip")
    for donor in donors:
        site.withdraw_donor("blood", donor)
    server_keys = read_withdrawal_keys(site.layout)
    monkeypatch.setattr(staleness, "_ask_holders", lambda *_: [Withdrawals(server_keys)])

    restore_backup(tmp_path / "backup.zip", tmp_path / "restored")
    site.layout = load_layout(tmp_path / "restored")
    for key in sorted(server_keys):
        repeat_withdrawal(site.layout, key.dataset_digest, key.token)
        complete_erasures(site.layout)
    assert site.count_cells("blood").count(0) == len(donors)
    end_restored_state(site.layout)
    staleness.check_site_is_current(site.layout)
