# One stopped server blocked every export of a restored site

- **Found by** an independent test of restores.
- **Symptom.** The site completed a new run, but its export exited with 3.
- **Cause.** The restored state ends only once the site has pulled every server, and it forbade all exports.
- **Fix.** In that state, the export of a run goes ahead if a read quorum returns the run's record, the serving site has merged
  it, and enough servers vouch for the withdrawals, of which the site must lack none.
- **Test.** `test_restored_site_exports_with_a_server_down_only_if_quorums_confirm_the_run` in
  `tests/simulator/cluster/test_restrictions.py`.
- **Follow-up.** A second test found that `site prepare` and removals still waited, and that a copy which had never served
  exported while its original did. The serving site now stamps its own directory once it has applied the servers' keys, and all
  three commands need that stamp (`test_restored_site_but_not_its_copy_accepts_commands_with_a_server_down`).
