# Tests of open bugs and loosened limits

A review of the recorded limits found open bugs without a test. Each now has a strict `xfail`.

| Bug | Why it is open | Test |
|---|---|---|
| Export and backup fail if one of a site's two disks returns `EIO` for every access | Reads fall back to the other copy, but listings and `stat` calls raise. Skipping a disk in a listing could miss its only copy of a tombstone | `tests/site/storage/test_unreadable_disk.py` |
| A shard or site that computes wrong bytes goes unnoticed | Detection needs each round to be computed twice | `tests/protocol/test_faulty_computation.py` |
| Three slow partners fill a site | Leases cannot be preempted | `tests/site/daemon/test_slow_partners.py` |
| A final checkpoint keeps aggregates that include a withdrawn donor | Later filters read that state | `tests/site/governance/test_withdrawal_limits.py` |
| After two withdrawals, a restore of an earlier backup without the mirror needs `site confirm-withdrawals` | The second withdrawal also has a token of the first successor, which the backup lacks. Ignoring unknown tokens could miss a withdrawal | The same file |
| A server without the revocation list shows a revoked key's removal as done | Nodes do not exchange those lists | `tests/simulator/cluster/test_revoked_removal.py` |
| An incomplete backup of format 1 is restored, and a changed audit entry from before 0.3.0 is listed | Those formats store no member list and no checksum | `tests/deploy/test_unverified_formats.py` |

## Loosened limits

Where the strict form fails, the looser test stays beside its `xfail`.

| Strict form | Measured | Now |
|---|---|---|
| Local share below 0.2 with strong donor effects | 0.133 and 0.196 | Restored |
| Mean duality gap of at most 1e-4 | 8.3e-4. With only the tolerance lowered, the exact passes end at 3.1e-4 and the solve raises | `xfail` |
| All 3,000 rows of a permuted copy | 2,998 | `xfail` |
| Fewer than 30,000 scanned entries | 11,543 and 14,041 with 1,500 copies; 30,862 and 34,345 with 40 | Restored for 1,500; `xfail` for 40 |
| Over 99% of a population of two donors stays local, in every draw | 98.5% and 95.3% in two of ten draws; 100% in the others | `xfail` for those two |
