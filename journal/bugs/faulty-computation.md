# A node that computes wrong bytes goes unnoticed

Found by the protocol simulator. A round's version proves that both sites saw the same bytes, not that those are right.
It stays open: `tests/protocol/test_faulty_computation.py`.

## The attempt

`experiments/repeated_rounds.diff` computes every round twice, and commits only equal versions. Both `xfail` cases then
pass. Three alternating runs of `benchmarks.scale --sites 2 --servers 1 --shards 1 --runs 12`, on a busy machine:

| | Once | Twice |
|---|---|---|
| Core-s a run, sites | 0.35, 0.37, 0.34 | 0.54, 0.61, 0.65 |
| Core-s a run, shard | 0.40, 0.43, 0.45 | 0.68, 0.73, 0.84 |
| p95, s | 6.9, 6.4, 7.4 | 11.3, 10.3, 15.2 |

It also doubles the uploads, and five tests of `tests/protocol/test_scenarios.py` fail with it.

## Why it was not kept

It passes the test without closing the bug. It detects only a fault in the temporary arrays of one step or solve.

- Both computations read the same dataset arrays, which stay in memory between rounds: 24 MiB, against 3 to 6 MiB of a run.
- The cell-level result, releases and exports are computed after the last version, and no version covers them.
- A fault that repeats, such as a stuck bit, can give equal bytes twice.

A second shard can repeat a solve, but no second machine may hold a site's cells, so no node can check a site. A byte can
also always change between the last comparison and the checksum. Each site, worker and shard runs a known-answer test at
its start; against faulty memory, a machine needs ECC.
