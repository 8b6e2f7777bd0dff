# One solve per shard, or scans on several shards

Version 0.5.0 deleted the scan shards; see [cheaper solves](assignment-int8.md).

**Problem.** The final solve is the longest sequential part of a run. Idle shards can take its scans, but each needs a
copy of the problem, and in a burst there are no idle cores. Conditions are in `speed-roofline.md`.

## Low load

`skew_round2` on shard processes (`python -m benchmarks.assignment shards`), 7 repeats at a load average of 8:

| Shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Wall seconds, median | 0.97 | 0.66 | 0.46 | 0.42 |
| Range | 0.85-1.19 | 0.58-0.76 | 0.40-0.49 | 0.37-0.45 |

**The target of 0.3 s on 8 shards is missed.** The indexes, the coarse level, the bids and the small rescans stay on the
lead. In a run's final solve the rescans are larger: 500-1,000 calls that take 0.2 s together.

Five whole runs, one after another, at a load average of 12. All three variants gave the same versions.

| Most scan shards | Median, s | Range | Shards' core-seconds a run | Largest shard, MiB |
|---|---|---|---|---|
| 0 | 3.10 | 2.90-3.30 | 2.08 | 281 |
| **3** | 2.62 | 2.49-2.93 | 2.24 | 310 |
| 7 | 2.69 | 2.45-2.90 | 2.73 | 345 |

## High load

The server reserves scan shards only while there are at least twice as many shards as runs. The alternative takes up to
three idle shards for every large solve: `count = _MAX_SCAN_SHARDS` in `ShardPool._reserve_scan_shards`. Alternating
bursts of 40 runs on 24 shards, of which other work left the cluster 16-18 cores:

| Scan shards | p50, s | p95, s | Shards' core-seconds a run |
|---|---|---|---|
| Whenever idle | 11.8, 10.9 | 13.9, 13.0 | 2.22, 2.19 |
| **Only with few runs** | 10.6, 10.5 | 12.9, 12.2 | 1.95, 1.94 |

An idle shard in a burst is not an idle core, because the sites use it. Fanning out then only adds 13% to the shards' work.

## Slow transfers

With 500,000 meta-cells on separate machines, the lead dropped scan shards that were still receiving the problem. Its
wait now starts when the problem could have arrived at 50 MB/s. That case has not been measured again.

## Tuning the solver

| Change | Effect |
|---|---|
| Estimated scans use 7/16 of the radius at 32 dimensions and 5/16 beyond, instead of 9/16 | Kept. `skew_round0` 4.0-4.4 to 3.1 s; 60,000 x 64 from 1.7-3.6 to 1.5-2.1 s; no repair |
| 6/16 and 4/16 | Slightly faster and no repair either; not taken, to leave a margin on other data |
| 7/16 at 16 dimensions | `skew_round2` needs a repair |
| Thresholds of sampled rounds with the int16 kernel instead of BLAS | Kept. 0.21 to 0.12 s a run, with the same bytes |
| Coarse stride 4 or 8 everywhere, a four times larger coarse epsilon, groups of 64 or 384 | Within the noise |
| Refresh budget 1/64 or 1/4 instead of 1/16 | No gain; 1/4 rescans twice as many rows |
