# What the fixes of 0.4.0 cost in the burst

`benchmarks.burst --seed 212 232` ran alternately on fcf24d9 (0.3.0) and dfbca00, on an otherwise idle virtual machine with 32
cores. Its host was busy during the first two repeats, as the time that the virtual cores waited shows.

| Repeat | Release | Wait for the host, s | p95 of the two seeds, s | One run, s | CPU per run, core-s | A site's restart, s |
|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 525 | 8.65, 10.53 | 1.42 | 3.57 | 4.05 |
| 1 | 0.4.0 | 485 | 9.29, 11.66 | 1.53 | 3.55 | 5.30 |
| 2 | 0.3.0 | 232 | 7.45, 7.29 | 1.38 | 3.29 | 4.26 |
| 2 | 0.4.0 | 30 | 6.37, 6.96 | 1.14 | 2.85 | 3.12 |
| 3 | 0.3.0 | 0 | 4.21, 4.80 | 0.91 | 2.52 | 2.79 |
| 3 | 0.4.0 | 0 | 5.15, 6.77 | 0.95 | 2.55 | 3.24 |

No run had a violation. Both releases uploaded 2.2 MB per site and run, and the largest site needed 1.1 GB or slightly more.

The medians would show a gain, but only because the host became idle. Repeats 1 and 3 had equal conditions for both
releases: the p95 rose by 7% to 11% on the busy host, and by 22% to 41% on the idle one, at equal CPU time. The likely cause
is the two further flushes per round and site that mirror each commit; that was not measured alone. Nothing was tuned.

## On an idle host

The comparison was repeated with 7b30032 and `--min-cells 600000 --max-cells 600000`. No repeat waited more than 4 s for the
host, and no run had a violation.

| Repeat | Release | p95 of the two seeds, s | One run, s | CPU per run, core-s | A site's restart, s |
|---|---|---|---|---|---|
| 1 | 0.3.0 | 4.07, 4.68 | 0.93 | 2.29 | 2.74 |
| 1 | 0.4.0 | 5.31, 6.93 | 0.96 | 2.34 | 3.09 |
| 2 | 0.3.0 | 4.09, 4.86 | 0.96 | 2.24 | 2.91 |
| 2 | 0.4.0 | 4.99, 6.56 | 0.94 | 2.27 | 2.81 |
| 3 | 0.3.0 | 4.07, 4.87 | 0.86 | 2.19 | 2.79 |
| 3 | 0.4.0 | 4.95, 6.66 | 0.88 | 2.20 | 2.98 |

A last comparison, of 41947e6 on the same sites, had a busier host: the repeats waited 3 to 77 s for it. The median p95 of the
two seeds was 6.16 and 7.82 s, against 4.50 and 5.68 s for 0.3.0, so 37% and 38% higher. A run took 2.58 core-s against 2.42, within
the range of 0.3.0, and none had a violation. The manual keeps the figures of the idle host.
