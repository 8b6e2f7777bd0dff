# A site stayed cut off after all its servers had been replaced

- **Found by** `make faults` with seed 211.
- **Symptom.** 13 runs did not end, a release stayed pending with "server-20 has not caught up with rna-2", and that site kept
  and exported a removed run. The record was lost. `--only membership --faults 100 --seed 211` cut off a site in 2 of 3
  repetitions; the one that was left to finish had the same kinds of violation.
- **Cause.** One scenario keeps two sites cut off or down while it waits for its turn to change the servers. Faults 20 to 26
  remove five servers, which is all that these sites knew, within 45 s. The command said "Now stop" for each, the operator did,
  and the sites then dialled only dead addresses. An intact site that reaches no server exports what it has.
- **Wrong guesses.** A dead pull task or erasure thread, and a restored `servers.toml`. No log had a traceback.
- **Fix.** `change-servers` names the sites that no server reaches, and says what they need before a removed server stops. The
  fault check's operator takes the documented step: it copies `servers.toml` to a site none of whose servers remains. A new
  check reports that step as a violation if the site had no fault during a change that it could have learned of. `make faults`
  keeps its record unless it passes. The manual no longer offers a new `node.toml` as a remedy, because a node with a
  `servers.toml` ignores the names in it.
- **Tests.** `test_change_names_the_absent_site_and_each_remedy_reconnects_it` in `tests/simulator/cluster/test_membership.py`.
  The `xfail` for this limit failed because its client, and not its site, knew no server; its client now learns of the change.
- **Open.** The site still needs its operator.

| Rejected | Why |
|---|---|
| A server dials the site | A site opens no port, and has no peer but the servers |
| Refuse to remove the last server that an absent site knows | It may be dead already, and a backup has an older list anyway. A site that is away for weeks would block the replacement of a single server, which 0.3.0 allows |
