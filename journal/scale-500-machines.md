# 0.5.0 on 500 machines

**Question.** One machine cannot hold 400 sites of 600,000 cells, and [the simulation](many-links.md) has no method, flushes or TLS. On 1,000 one-core
machines: are all nodes ready within 60 s of a simultaneous start? Do 8,000 runs a minute with Zipf popularity 0.5 end, all with right answers, and does
the busiest site's main process keep up? When a tenth of the servers, shards and workers lose power at that rate, does every run end unchanged, and how far does the p95 rise?

**1,000 machines were not run:** at most 500 were available, so the sites and the rate were halved. At that size every target was met. That does not
carry over by itself, because the busiest site's load grows with the consortium; see the roofline.

## Conditions

Commit c47515e1, on Zen 5 cores. 200 sites, 50 servers, 122 shards, 112 workers and 16 machines with clients. The two most popular sites of each side had four
workers, the next six had three, and the next 15 had two. Sites, workers and clients were behind 40 ms and 100 Mbit/s. A flush took under a millisecond.
The four loads ran once each, in the order of the table, on one deployment.

## Results

All 10,000 links, the workers and the shards were ready 20.6 s after the start, with compiled kernels.

| Load | Runs | Runs a minute | p50, p95, slowest, s | Cores busy: sites, workers, servers, shards, clients |
|---|---|---|---|---|
| Zipf 0.5, 4,096 random arrivals a minute, with a power loss | 14,228 | 4,049 | 2.6, 3.7, 7.9 | 39, 11, 19, 26, 5 |
| Zipf 0.5, 384 clients that each wait for their run | 8,710 | 6,233 | 3.0, 10.3, 45 | 56, 16, 26, 39, 7 |
| Uniform, 832 such clients | 12,433 | 9,316 | 4.8, 8.3, 28 | 89, 13, 39, 58, 12 |
| As the first, with a partition before the power loss | 10,745 | 4,176 | 2.6, 3.5, 7.1 | 41, 11, 19, 26, 4 |

Every run succeeded, and its record had the version that its client was told. The 576 slowest were repeated and gave equal versions. Both sites held an
equal version of all 46,692 results, whose mean accuracy was 0.901 for protein and 0.940 for RNA cells, and at least 0.814. No node logged an error.

Five servers, 12 shards and 11 workers failed for about 60 s. After a plain power loss their peers got connection resets, which a real one does not send,
so the second trial partitioned them first. That took 7 s to reach all machines.

| p95, s | Before | The interrupted runs and the next 10 s | The whole outage | The worst 5 s of arrivals |
|---|---|---|---|---|
| Power loss | 3.57 | 4.50 (+26%) | 3.90 (+9%) | 5.5, after 30 s |
| Partition, then power loss | 3.33 | 3.78 (+13%) | 3.75 (+13%) | 5.3, after 20 s |

Without a fault, the p95 of 5 s of arrivals ranged from 3.1 to 4.0 s. The two worst intervals were not traced. The stalled runs of
[0.3.0](scale-machines.md#two-failures-of-a-tenth) and the dip of [the rehearsal](burst-on-machines.md#a-power-loss-under-overload) did not recur.

## What binds

- **With Zipf popularity, the busiest site's main process.** Under the second load the two first sites finished 326 and 258 runs a minute, and their workers were at
  most 30% busy. The rate of 6,233 is not a steady state, since clients were still collecting in their queues. Those sites have 5.4% of the runs each, so 4,800 to 6,000 is the limit.
- **With uniform popularity, the servers.** They were 77% busy and lost another 9% to their hosts, while the shards were 48% busy. 0.3.0 reached 9,700 on slower cores with 66 servers and 218 shards. This
  mix was chosen for the uneven load, and its 112 workers were almost idle. I had also overestimated the shards from Zen 3 cores, where a run costs them 0.68 core-s instead of 0.38.

An idle server used 0.10 of its core, a site 0.06, and a shard or a worker 0.01. The largest process had 541 MiB at a site, 424 at a server, 368 at a worker and 302 at a shard.
A result took 3.7 MB at a site, with its mirror.

## The roofline for 1,000 machines

An extrapolation for 400 sites, 100 servers, 244 shards and 224 workers on the same cores.

| Resource | Demand of a run | Bound, runs a minute |
|---|---|---|
| Shards | 0.38 core-s | 38,000 |
| Servers | 0.22 core-s, and 0.2 of a core for 400 idle links | 22,000 |
| The busiest site's link | 3.7% of the runs, at 1.41 MB | 14,000 |
| Its main process | 3.7% of the runs, of which it finishes 258 to 326 a minute | **7,000 to 8,800** |

8,000 a minute would therefore just saturate the two most popular sites. A second core at each of them is worth more than any number of further machines.
