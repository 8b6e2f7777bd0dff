# Fair queues and fewer sequential flushes

All figures are from 22 shared cores at a load average of 10 to 50, so differences below 20% are noise.

## A run behind a backlog

Servers admitted runs in the order of submission, so a run waited for every earlier run of its sites.
`python -m benchmarks.fairness` times one researcher's run behind another's, on two sites of 1 million cells and two shards.

| Design | Site cores | Backlog | Idle, s | Behind the backlog, s | Ratio of medians |
|---|---|---|---|---|---|
| Order of submission | 1 | 40 | 5.1 | 77.6 (one run) | 15.3, growing with the backlog |
| Researchers take turns in admission | 1 | 40 | 4.6 to 5.5 | 15.2, 7.6, 8.5 | 1.7 |
| Also a reserve for a researcher without an open run, and the next shard for whoever occupies the fewest | 1 | 500 | 3.9 to 5.2 | 10.5, 8.6, 7.3 | 1.8 |
| The same | 1 | 100 | 4.1 to 4.6 | 7.2, 6.3, 5.7, 5.6, 6.4 | 1.4 |
| The same | 8 | 100 | 4.0 to 5.3 | 5.5, 11.3, 6.1, 9.0, 10.6 | 2.0 |
| Also turns on a tie for a shard | 8 | 100 | 3.0 to 5.3 | 6.6, 13.7, 10.7, 5.8, 11.0 | 2.2 |

The row without the reserve already had the shard rule. The reserve helps the first run, which otherwise waits for a whole
run of the backlog to end. Turns on a tie gain nothing with two shards; they stay for a single shard, where every dispatch
is a tie and a solve waited for all that were queued.

I expected to need a fair queue for a site's worker threads too. Its admission limit bounds the sharing enough for a
median below 3, so it was not built. It is the next step for the slowest runs, which reach 2.9 times the idle median.

## A run beside two slow partners

One pair of sites gets two thirds of a site's capacity, so two slow partners filled it. With two partners behind links of
2 Mbit/s, five runs each, and sites of 100,000 cells, a third partner's run took 35.2 s instead of 2.0 s, although the pairs
already took turns: it waited for a slow run to end. With one run of the reserve open to a pair that has none, it took 1.8,
2.5 and 2.3 s. The second run of the reserve stays for a new researcher, because a burst over many pairs uses the first.

## Flushes

A run of version 1 has 110 sequential flushes, 60 of them for the audit log: two copies, one after the other, under one lock for all
runs. With 10 ms added to every flush, as on a hard disk, and two sites of 5,000 cells and 8 threads, in three alternating
repeats:

| Design | One run, median of 5, s | 16 runs at once, s |
|---|---|---|
| Both flushes under the lock | 2.41, 2.47, 2.43 | 13.5, 12.2, 12.3 |
| Only the writes under the lock | 2.50, 2.65, 2.66 | 7.2, 8.2, 7.2 |
| Also both copies at once (chosen; 80 sequential flushes) | 2.13, 2.33, 2.30 | 6.4, 7.3, 6.6 |
| Also the checkpoint written during the next round's first step | 2.20, 2.45, 1.99 | 6.1, 6.6, 6.5 |

The last design gains nothing above the noise, and would put a thread between a checkpoint and its acknowledgement that the
simulator does not model.

Not tried: dropping the site's ledger write in each round, which lets a server with an empty disk resume from the last
commit; and fewer round trips. Of the 37, the method's steps and acknowledgements take 31, and each of the three that
settle the outcome is a durable step at another site than the one before.
