# A stray entry in a server's `withdrawals/` stopped `change-servers`

- **Found by** an independent test of the operator's tools.
- **Symptom.** With `.DS_Store` or `protein-1.bak` in `withdrawals/` or `restrictions/`, `change-servers` exited with 2 halfway.
  After a `cluster servers`, deleting the copied directory did not help, because the ledger restored it.
- **Cause.** `read_withdrawals` took every entry for a site, and the receiver of the handover rejected the name. Release 0.3.0 has
  that too; the listing began to store the entry when it began to complete both copies of the keys.
- **Fix.** Entries and ledger rows whose name is no valid node name are ignored.
- **Test.** `tests/storage/test_withdrawal_keys.py`.
