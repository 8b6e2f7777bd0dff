"""Open limits of withdrawals."""

import pytest

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import UnavailableError
from fedmatch.protocol.messages import Withdrawals
from fedmatch.site.governance import staleness
from fedmatch.site.governance.confirmation import read_withdrawal_keys
from fedmatch.site.governance.erasure import complete_erasures
from fedmatch.site.governance.withdrawal import repeat_withdrawal
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.restores import end_restored_state
from tests.site.governance.cohorts import Site, create_cohort

LOST_SUCCESSOR = pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="the token of a successor that the backup lacks cannot be resolved"
)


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
