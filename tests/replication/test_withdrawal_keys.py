"""A server's two copies of the withdrawal keys, on real files."""

import shutil
from contextlib import closing

from fedmatch.protocol.messages import WithdrawalKey
from fedmatch.replication.ledger import Ledger
from fedmatch.replication.withdrawals import merge_withdrawals, read_withdrawals

KEYS = frozenset({WithdrawalKey("a" * 64, "b" * 64)})


def test_entry_with_an_invalid_site_name_is_ignored(tmp_path):
    with closing(Ledger(tmp_path / "data")) as ledger:
        merge_withdrawals(tmp_path, ledger, "protein-1", KEYS)
        shutil.copytree(tmp_path / "withdrawals/protein-1", tmp_path / "withdrawals/protein-1.bak")
        (tmp_path / "withdrawals/.DS_Store").touch()
        ledger.merge_withdrawals("protein-1.old", KEYS, "withdrawals")
        assert read_withdrawals(tmp_path, ledger) == {"protein-1": KEYS}
        assert "protein-1.bak" not in ledger.list_withdrawal_sites()
        assert not (tmp_path / "withdrawals/protein-1.old").exists()
