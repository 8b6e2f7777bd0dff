# Tests of open bugs and loosened limits

A review of the recorded limits found open bugs without a test. Each now has a strict `xfail`.

| Bug | Why it is open | Test |
|---|---|---|
| A shard or site that computes wrong bytes goes unnoticed | [Computing twice is not enough](bugs/faulty-computation.md) | `tests/protocol/test_faulty_computation.py` |
| A final checkpoint keeps aggregates that include a withdrawn donor | Later filters read that state | `tests/site/governance/test_withdrawal_limits.py` |
| After two withdrawals, a restore of an earlier backup without the mirror needs `site confirm-withdrawals` | The second withdrawal also has a token of the first successor, which the backup lacks. Ignoring unknown tokens could miss a withdrawal | The same file |
| A server without the revocation list shows a revoked key's removal as done | Nodes do not exchange those lists | `tests/simulator/cluster/test_revoked_removal.py` |
| A changed audit entry from before 0.3.0 is listed | [It has no checksum](bugs/incomplete-old-backup.md) | `tests/deploy/test_unverified_formats.py` |

## Loosened limits

Where the strict form fails, the looser test stays beside its `xfail`.

| Strict form | Measured | Now |
|---|---|---|
| Local share below 0.2 with strong donor effects | 0.133 and 0.196 | Restored |
| Mean duality gap of at most 1e-4 | 8.3e-4. A bid increment of 400 instead of 2,500 meets it and recovers the permuted copy. But 30,000 rows then take four times as long, and 40 copies scan 56,061 entries, which also breaks the looser limit below | `xfail` |
| All 3,000 rows of a permuted copy | 2,998 | `xfail` |
| Fewer than 30,000 scanned entries | 11,543 and 14,041 with 1,500 copies; 30,862 and 34,345 with 40 | Restored for 1,500; `xfail` for 40 |
| Over 99% of a population of two donors stays local, in every draw | 98.5% and 95.3% in two of ten draws; 100% in the others | `xfail` for those two |

## A second review

An independent review of the changed tests found these weaker than before.

| Weakness | Now |
|---|---|
| A file that was missing after any fault, even a kill, excused a failed backup, withdrawal or export | Only after a fault of that site that can destroy both copies. Nothing excuses a failed `restore` |
| One ledger loss could disable the simulator's check of a unique outcome | Both sites must have lost the outcome. The three seeds with a second outcome are an `xfail` |
| The test of a mirror that the site has never seen mounted was deleted | `xfail` again |
| The test of a dominated pool no longer covered datasets of 0.3.0 | `xfail` for those |
| No case of the partition test reported a round or a notice | New cases report both, and the old ones count their refusals |
| A longer wait for a revocation, a dropped list, a dropped held message and a dropped input | Restored |
| The workload's steward confirms the withdrawals of a restored site, even if two servers only restarted | `xfail` in `tests/server/test_catch_up.py` |
| `make faults` could succeed without the cluster `volumes` | Only with `--skip-volumes` |

Two exceptions of the fault checker were then wider than necessary, and both are removed.

| Exception | Now |
|---|---|
| After a site's first fault that can destroy both copies, a loss that any later fault found was excused | The injector verifies the files before and after each fault. Only the fault that destroyed a file's last copy excuses it, and a damaged first copy counts only until its repair is due |
| After a withdrawal or a removal, an undelivered release could give any reason | A refusal must name that erasure. The last remainder was that a scenario's release could stay pending for any reason; now a fault of one of its sites or of a server must overlap it |
