# The burst on 60 one-core machines

**Question.** On 32 cores the burst is bound by its total CPU time, and four remote workers lift a one-core site to 492 runs a minute.
That machine cannot give 60 nodes a core each, and its relay for slow links takes CPU time from them. So what binds the burst when every node has
its own core and the sites are behind 40 ms and 100 Mbit/s: the busiest site's link, its main process, or the servers? And is the burst
three times faster than that of 0.4.0 on the same machines?

**Answer.** It is 2.6 and 2.9 times faster, so **the target is missed**. The busiest site's main process binds, and after it the length of one run.

## Conditions

14 sites of 1 to 3 million cells, 3 servers and one client had a Zen 3 core each. fa31924c had 20 shards and 22 workers: 4, 3, 2 and 2 for
the four most popular sites of each side. 0.4.0 had 42 shards instead. Sites and the client were behind 40 ms and 100 Mbit/s, and workers
were next to their site. Every packet passed through a user-space tunnel on the node's own core.

The versions alternated. After each start, seed 717 ran first and seed 748 second; neither took part in tuning. The first start of 0.4.0 failed, because
two sites' disks were full, and they were prepared again on another volume. A burst of its second start has no figure, because of an error in the measuring script.

| Seconds | fa31924c | 0.4.0 | Ratio of the medians |
|---|---|---|---|
| p95, 18 runs at the busiest site (seed 717) | 4.87, 5.05, 5.01 | 13.83, 12.85, 12.45 | 2.6 |
| p95, 21 runs (seed 748) | 5.18, 5.17, 4.72 | 13.75, 14.99, 16.65 | 2.9 |
| One run alone, nine times | 2.23 to 2.36 | 3.27 to 3.77 | 1.6 |

An earlier trial of 8cdc70fa on Zen 4 cores had 4.75 to 5.24 s on two tuning seeds. Both sites held equal versions of all 1,737 results of
fa31924c, and the lowest accuracy was 0.876.

## What binds

These are samples of each machine's counters during one burst of seed 748.

| Resource | Used in 5.2 s | Bound, s |
|---|---|---|
| The busiest site's machine | 3.4 core-s, half of it system time; 80% busy at the start and during the results | 3.4 |
| Its link | 21 runs of 1.41 MB | 2.4 |
| One run's chain | 16 round trips, and the solves and the result on one core each | 2.3 |
| Each server | 2.0 to 2.4 core-s | 2.4 |

That site's workers are 20% busy for the first 2.5 s, while all runs are in their early rounds, and then get all results at once. Not tried:
finishing a busy site's oldest runs first, and keeping a run's state in its worker, which now returns 6 MB a run.

## A power loss under overload

This was a rehearsal for 1,000 machines, and its rate was badly chosen. Runs arrived at 800 a minute with Zipf popularity 0.5. The one client
machine was saturated, the servers were 66% to 79% busy, and only about 500 a minute ended, so the p95 grew to 70 s. After 62 s a server, two
shards and two workers lost power, and the server returned 40 s later.

All 1,468 runs succeeded, no version changed, and the 20 slowest gave equal versions when repeated. **The effect on the p95 cannot be read from this trial.**
For 20 s before the server's return, the client saw only 48 to 114 runs a minute end, although the servers' logs show more. The saturated client is the
likely cause, but that was not traced.

| Core-s a run at 490 runs a minute, with tunnels and idle time | Sites | Workers | Shards | Servers | Client |
|---|---|---|---|---|---|
| | 0.61 | 0.44 | 0.68 | 0.27 | 0.11 |

A client machine therefore served about 500 runs a minute here, a third of its rate on loopback.
