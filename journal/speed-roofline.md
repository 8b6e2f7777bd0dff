# The roofline of a run and of a burst

**Workload.** Two sites of about 2 million cells, 46 or 50 components and 60,000 meta-cells each. Ten sampled rounds
solve 4,000 x 4,000 x 64, and the final one 60,000 x 60,000 x 16. The burst is 40 runs on 14 sites.

**Machine.** 32 Zen 5 vCPUs at a nominal 2.6 GHz, shared with other work: the load average was 8-64, and identical code
varied by up to 60% in CPU time. Peaks per core are 166e9 int16 multiply-adds a second (`assignment-kernel.md`) and 83e9
in float32. Determinism forbids fused multiply-adds, but the multiplier and the adder are separate units.

## Arithmetic of one run

Measured times are from one profile in a single process, on sites of 2.8 and 1.8 million cells, after the changes in
`speed-sites.md`.

| Part | Multiply-adds | Bound, s | Measured, s |
|---|---|---|---|
| Sampled solves: 10 x 3 dense scans | 31e9 | 0.19 | 0.5 |
| Their thresholds: 20 x 4,000 x 1,000 x 64 | 5e9 | 0.03 | 0.12 |
| Final solve: 3 scans, pruned to 22% of one dense scan in all | 13e9 | 0.08 | 1.1 |
| Embedding: 2 passes x 4.6e6 cells x 50 x 32 | 15e9 | 0.18 | 0.9 |
| Choice of pairs: 4.6e6 x 64 x 32, and about a third more for the consensus | 12e9 | 0.15 | 0.7 |
| Frames, graphs, PLS, candidates, support, encoding | not counted | | 1.8 |
| Total | 76e9 | 0.6 | 5.1 |

The 22% is that of `skew_round2` (`assignment-pruning.md`). A run is therefore eight times above its arithmetic bound.
No single kernel is the cause: the largest is a fifth of the total, and a third is scalar work and small numpy calls.

## Other resources

| Resource | Demand of one run | Bound |
|---|---|---|
| Memory traffic of the passes over cells | Each of 2 passes reads 100 bytes a cell and writes and rereads 128; the result is 7 bytes a cell | 3.3 GB, or 0.3 core-seconds at an assumed 10 GB/s a core |
| Bytes through the server | 7.1 MB from each site, each forwarded once, and about 2 MB of halves for each | About 40 MB in and out; measured 0.15 core-seconds, so 6 s of one thread in a burst |
| Round trips to the sites | 3 in each of 10 rounds, 2 in round 0, and 5 to open, finish and settle | 37 x 40 ms = 1.5 s, plus 12 MB at 100 Mbit/s = 1 s |
| fsyncs in a round | At a site 6 for the audit log (3 messages, 2 copies), 2 for the checkpoint and 1 for the ledger; 1 at the server | 110 in sequence; a round's whole I/O measured about 25 ms |

## The burst

- **All cores.** 40 runs x 6.2 core-seconds / 32 = 7.8 s. On the 18 cores that other work left, the p95 was 12.2-13.0 s.
- **The most popular site** has 1 / H(7) = 39% of the runs, so 15 or 16 at about 2 core-seconds: 4 s on its 8 threads.
  Its kernels release the GIL, but each numpy call has to take it again (`speed-sites.md`).
- **One run alone** is sequential: 0.2 s for the frame, 10 rounds of 0.11 s, 0.1 s for the support, 0.2 s for the final
  summary, 0.75 s for the final round and 0.25 s for the cells.
- **`--sample-size all`** solves 60,000 x 60,000 x 64 ten times. Jitter makes the members of a cell type about
  equidistant, so pruning presumably stops at the type. A run measured 35 core-seconds, which gives 44 s for the burst
  on 32 fully used cores. With 24 shards and other load, the p95 was 66 s and a run took 38 core-seconds.
  Its upload is 80 MB a site.

The worst gaps were, in this order: the single-threaded passes over cells, page faults, the final solve (halved by
giving it 16 dimensions) and the GIL.
