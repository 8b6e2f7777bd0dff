# One stopped server blocked every export of a restored site

- **Found by** an independent test of restores.
- **Symptom.** The site completed a new run, but its export exited with 3.
- **Cause.** The restored state ends only once the site has pulled every server, and it forbade all exports.
- **Fix.** In that state, the export of a run goes ahead if a read quorum returns the run's record, the serving site has merged
  it, and enough servers vouch for the withdrawals, of which the site must lack none.
- **Test.** `test_restored_site_exports_with_a_server_down_only_if_quorums_confirm_the_run` in
  `tests/simulator/cluster/test_restrictions.py`.
- **Limit.** `site prepare` still waits for every server, or for the steward's confirmation.
