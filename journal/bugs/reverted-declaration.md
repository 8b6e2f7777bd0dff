# A restored site could not publish a dataset whose declaration had been changed back

- **Found by** an independent test of restores.
- **Symptom.** `site prepare`, `site datasets` and `check` reported success, but the site published nothing.
- **Cause.** A preparation with an equal digest kept its registration's time, so the servers' supersession still matched.
  Only the serving process knew of that supersession.
- **Fix.** It writes an empty marker in `superseded-datasets/`. The commands then name the problem, and a preparation gets
  a new time. Without a marker the time stays, so that a later removal still matches older backups.
- **Test.** `tests/site/daemon/test_superseded_registration.py`.
