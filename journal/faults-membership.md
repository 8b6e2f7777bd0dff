# The fault check with changes of servers

## Problem

`make faults` had three servers, each of which holds every run. It could not see a record that a change of servers leaves
behind, or a list that is merged from partial ones. It had also not passed with seed 0 or 11 since it gained restores,
withdrawals and lists, and its `scans` cluster no longer scanned.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where the changes go | New kinds in `burst` would change the faults that each seed draws | A third cluster. Two clusters run at a time, so 400 faults take 18 to 22 minutes; 300 took 23 to 25, on a busier machine |
| Relays to an added server | A membership has one URL for all nodes, and a name in `node.toml` makes a member before the first change | The launcher substitutes each node's own relay |
| What "fewer copies" means | The final lists prove little, because the sites offer every record again | Count the holders that had stored each request when a final membership first applied, and change servers while both sites are down. With the copy step disabled, 3 faults gave 27 violations, all from this count |
| Scans | With 4-bit rows, the summary of 22,000 meta-cells is below the 300 KB from which a solve gets scan shards | 300,000 cells instead of 220,000: 282 scans instead of 0 |

## Bugs

None gave a wrong version, a mixed round or a wrong export. Except for the one found by reading, each fix has a test that fails without it.

| Found by | Bug | Fix |
|---|---|---|
| Seeds 0 and 11: 856 and 473 violations | `list_runs(150)` returned 149 runs, which reads as "there are no more", when a run was removed during the call | The client asks for more |
| Seed 11: 69 violations | A restored site waited for its steward for ever. Its servers had all its withdrawals, but had once been restored, and only their ledgers said that they had caught up since | That is stored beside the withdrawals |
| `membership`, both seeds | The same wait. One emptied or dead source made every server that gained records disown all withdrawals | A server keeps those that it held, and counts for those that it copies from a read quorum |
| Reading that code | A moved withdrawal had no second copy until its site connected | It gets both at once |
| `membership`, seed 11 | All ledgers were lost just after one site's restore. The servers counted for a pair of sites of which only the restored one had reported; a list lacked a run and showed a removed one | A list needs each site, or an answering server that has its runs |
| The same run | A release that arrived during a replay started the cleanup, which deleted a checkpoint before its acknowledgement | A replay keeps its checkpoints. Testing for a stored result instead would have missed the partner, which has one |
| Cluster simulator, 1 of 1,900 seeds | A site with an empty disk reported that it had caught up after hearing too few servers, because it counted its partner. One lost disk and two absent holders gave a stale answer | The partner counts only for a round, whose driver passes on its record, and at a new site |
| Seed 0, last pass | A restored disk had the temporary file of `replay-failures.json`, which no start deleted | The start covers it, and those of records and masks |
| A system test under load | A node that started right after a kill found the old process's lock, and exited | It waits up to 10 s |
| Earlier fault runs | After the loss of a dataset with a withdrawal, every later `site withdraw` exited with 2 | The search is deferred by a tombstone. Skipping it would have let a restored backup export the donor |
| The same | A withdrawal from a damaged dataset printed paths, and prepared no successor | The error names the dataset and the remedy |

**Not fixed.** The status of one run has no counterpart of the list's new condition, because a sole server with a new
disk could then not say that the run waits for its absent site. `docs/guarantees.md` has the limit. A server with a frozen
disk logs a traceback for each exchange of withdrawals.

**Errors of the check itself.** The recorder read a membership's signature as arrays, so that no site learned of a change,
which looked like a stall of the product. It did not record copied records, which gave 184 false violations. The load once
missed its SIGTERM, which was first taken for runs that did not end. Whether the short experiment had a confirmed
withdrawal depended on timing; the steward now repeats an unconfirmed one.

## Results

Both seeds ran at the same time, beside the other checks, on a shared machine.

| Check | At ec1dc4e | At 478817c |
|---|---|---|
| `make faults`, seed 0: 400 faults | 3,278 runs, no violation. The load of `membership` needed a second SIGTERM | 2,402 runs, **1 violation**: the temporary file |
| Seed 11: 400 faults | 2,138 runs, 3 violations: the list and the checkpoint | 2,057 runs, no violation |
| In each seed: changes of servers; worker faults; scans | 29 and 28; 9; 272 and 264 | 28; 9; 195 and 303 |
| `make rolling-upgrade`, four orders | Passed | Passed |
| Simulator, 5,000 seeds | No violation | No violation |
| Cluster simulator | 1 violation in 1,900 seeds | None in 2,000 |

The fixes of the temporary file and of the lock came after the second pass. A third, at 2e77407, had no violation with
seed 0 (2,234 runs) or seed 11 (1,972 runs), and the rolling upgrade passed in the recommended order.

## Tests that had become looser

| Test | Finding |
|---|---|
| Local populations, as a mean of ten draws | Justified for one of three bounds: two owners give 0.953 in one draw, also in 0.2.0. The others hold for each draw again, and that one has a minimum |
| Rescans with equal vectors | The limit had gone from 30,000 to 61,500, for a measured 33,460. Now 36,000 |
| A permuted copy is recovered | 2,970 rows instead of all 3,000, which follows from the certified gap of 1e-3 instead of 1e-4. Six draws give 2,996 to 3,000 |
| Outputs of round 0 after a filter's edit | Any number was excused. Now one more |
| Edited labels; an added donor | The promises themselves became statistical, as `docs/privacy.md` says: edits change labels everywhere instead of nowhere, and the correlation is bounded on average over secrets |
| A missing lineage | The run now fails by default, which another test checks. The bounds are unchanged |
| Repairs omit checkpoints; `mirror/records` stays after a removal | Justified: a checkpoint can be recomputed, and the ledger keeps the same record |
