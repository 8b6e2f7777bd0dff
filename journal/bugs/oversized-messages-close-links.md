# A message above the limit closed its link, for ever

- **Found by** an independent test of the limits.
- **Symptom.** A run with `--sample-size all`, 512 links and 265,000 meta-cells was repeated every 4 s, and each time
  disconnected its site. A release of 100 genes for 831,879 pairs did the same.
- **Cause.** Only the receiver checked a message's size, and a closed link counts as transient.
- **Fix.** The sender checks it, and fails only the call. A run then fails and names the option, and a release fails
  before it is audited. `plan_run` refuses a sample that cannot fit. A page of records ends at 2 MiB.
  A run with over 8 MiB of summaries waits while a server's driven runs have 384 MiB; 48 such runs could have held 6 GB.
- **Tests.** `tests/transport/test_liveness.py`, `tests/simulator/cluster/test_oversized_messages.py`,
  `tests/protocol/test_sizes.py` and `tests/site/daemon/test_release_keys.py`.
- **Cost.** The plan's estimate assumes a full sample in round 0, so it also refuses a few sampled runs of over 128,000
  meta-cells a side that would have fitted.
