# The baseline commit

Later versions are timed against **9e476acd1fb991989f009f198e3d5c2eb02da62a**. It is 319fce7, the first system that ran
from end to end, plus the multiscale solver. The accuracy baseline was measured on 319fce7.

## First figures

`make bench` on the 32-core machine, while other jobs held the load average at 23 to 44:

| Measure | Value |
|---|---|
| One run alone | 7.94 s |
| 40 runs at once, p50 and p95 | 18.56 s and 21.21 s |
| CPU per run | 7.62 core-seconds: sites 6.0, shards 1.37, server 0.25 |
| Upload per site and run | 8.30 MB |
| Peak RSS | 1.28 GB at a site, 268 MB at the server, 355 MB at a shard |
| Mean accuracy | 0.677 |
| One run with `--sample-size all` | 11.7 s and 27 core-seconds; 454 MB at a shard |

Its figures on the idle machine, beside those of version 1, are in
[version 1 against its targets](version-1-speed.md#against-the-baseline).

`fedmatch match` at seed 0 on the real datasets:

| Dataset | Accuracy |
|---|---|
| `teaseq` | 0.727 |
| `teaseq_shifted` | 0.563 |
| `mimitou` | 0.568 |
| `mimitou_shifted` | 0.465 |

The baseline was meant to be within 0.03 of the single-process prototype of the method, and **missed that** on the last
two: the prototype scored 0.612 and 0.509, which is 0.044 more. Gains over the baseline on these two datasets are
therefore larger than gains over the prototype.
