# A withdrawal hid from a restored site that its source had been replaced

- **Found by** an independent test of restores.
- **Symptom.** Backup, withdrawal, `site prepare` from a corrected file, restore without the mirror. After the repeated
  withdrawal, the site sent the old file's labels. With the preparation first, `check` advised the old file without a warning.
- **Cause.** A dataset with a withdrawal never had a supersession key. Only its successor had one, and a rebuilt successor has
  another registration time. `check` also reported a withdrawal before a supersession.
- **Fix.** A dataset lacks the key only while withdrawals alone lead from it to the current registration. `check` reports the
  supersession first.
- **Test.** `test_withdrawn_dataset_is_superseded_only_once_its_successor_is_replaced` in
  `tests/site/daemon/test_superseded_registration.py`, and `test_replaced_source_is_reported_after_a_restore_and_a_withdrawal`
  in `tests/site/governance/test_corrected_donors.py`.
- **Cost.** After such a restore, the repeated withdrawal prepares no successor; the steward repeats `site prepare`.

**Open.** An independent test showed that `_is_rebuilt_by_withdrawals` compares no options, so a successor that was prepared by hand
with other options is rebuilt with the earlier ones. No fix was tried.
`test_withdrawn_dataset_is_superseded_by_a_successor_with_other_options` is the expected failure.
