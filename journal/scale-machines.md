# Version 3 on 50 to 500 machines

Each machine had one core and 4 GiB. Sites were behind 40 ms and 100 Mbit/s, and had 600,000 cells under sustained load. The 500 machines were
200 sites, 66 servers, 218 shards and 16 for clients. **1,000 machines were not run:** at most 500
were available, so the largest deployment had 200 sites instead of 400.

| Target | Result |
|---|---|
| The burst 4 times faster than 0.2.0; one run 2 times | 4.4 to 4.7; 2.0, without a margin |
| Its p95 at most 30% higher without a server and three shards | 6% |
| 5,000 runs a minute with uniform popularity, at 85% of the per-machine rate of 60 machines | 9,700 and 97%, on 500 machines |
| 2,000 with Zipf 0.5, at 85% | 2,896 on 500 machines; **missed** with 42% |
| No run lost, and a p95 at most 30% higher, when a tenth loses power | **Missed:** 60%, and five runs did not end |

## The burst

At 60785ee, on draws that no tuning had used: the first seeds from 100 with 17 and with 22 runs at the busiest site.

| Seconds | 60785ee | 0.2.0 |
|---|---|---|
| p95, seed 101 | 6.98, 7.10, 7.35 | 30.79, 33.21, 35.21 |
| p95, seed 114 | 7.96, 8.17, 8.60 | 34.14, 35.90, 37.22 |
| A server and three shards are partitioned, then lose power | 8.43, 8.68, 8.84 | |
| The busiest site is killed and restarted | 11.63, 10.17, 10.66 | |
| One run, after each burst without a fault | 3.05, 2.88, 3.20, 2.64, 2.58, 2.70 | 5.50, 5.94, 5.46, 5.05, 5.80, 5.71 |

The mean accuracy of protein and RNA cells was 0.907 and 0.945 in 486 runs, against 0.916 and 0.943 in 246. Each version
generated its own sites, and the generator has changed, so this does not compare the methods. The uploads of 22 runs occupy
the busiest site's link for 3.8 s, about half of the p95.

## Choosing the mix of roles

A first trial at e52e1f1 had 25 servers, 100 sites and 121 shards on 250 machines. It finished 5,800 runs a minute with a p95
of 10 s. The servers were the bottleneck: a run cost 0.10 core-s in the process and 0.09 in the tunnel, while sites and
shards were 55% busy. At 5,100 a minute, partitioning 3 servers and 12 shards raised the p95 from 6.8 s to 7.9 to 8.9 s.
An idle server with 100 sites used 0.13 core, which led to rare heartbeats on idle links. It now uses 0.08 with 200.

The final mix therefore has 13% servers instead of 10%. It was balanced for Zen 5 cores, on which a run costs the shards
0.66 core-s. All 500 machines turned out to be Zen 3, without AVX-512, where it costs 1.22. The shards became the bottleneck,
and the two trials with 250 machines are not comparable.

## Sustained load

At b0aea5e. The four deployments of 60 machines and that of 250 ran at the same time, on disjoint subsets of the 500.

| Machines | Uniform, runs a minute | Utilization: sites, servers, shards | Server, ms a run: process, machine | Zipf 0.5 |
|---|---|---|---|---|
| 60 | 1,197, 1,203, 1,199, 1,217 | 68%, 54%, 94% | 123, 216 | 827, 854, 809, 608 |
| 250 | 5,005 | 69%, 61%, 93% | 133, 240 | 1,880 |
| 500 | 9,700 | 68%, 66%, 91% | 147, 271 | 2,896 |

The uniform load had 2.4 clients for each machine. The Zipf loads had fewer, but enough to keep the busiest site 94% busy;
further clients would only wait in its queue. The deployment with 608 had a slow machine as its most popular site.

Both sites of 80,018 runs held a result of the same version, with an accuracy of 0.825 or more. That is every submitted run
except the five below.

## The roofline for 1,000 machines

An extrapolation for 400 sites, 132 servers and 436 shards on Zen 3 cores.

| Resource | Demand of a run | Bound, runs a minute |
|---|---|---|
| Shards | 1.23 core-s | 21,000 |
| Servers | 0.33 core-s, if the cost keeps growing by 0.012 for each 100 machines | 24,000 |
| Sites | 0.85 core-s | 28,000 |
| The sites' links | 2.17 MB from each site | 69,000 |
| With Zipf 0.5, the most popular site | It has 3.7% of the runs, and finishes 150 a minute | 4,000 |

500 machines reach 91% of their shards' bound. With Zipf 0.5, the first site's share falls only with the square root of the
number of sites. 1,000 machines can therefore have at most 30% of the per-machine rate of 60, whatever the servers do. The
target of 85% needs more cores at the popular sites.

## Two failures of a tenth

The first trial partitioned 7 servers and 22 shards before their power loss, so that they would fail silently. Setting up the
partition took 15 s and reported an error, so the nodes lost their links at different and unknown times. The p95 rose by
13%, and by 38% in the worst 10 s. Every run ended.

The second trial cut the power of all 29 at once, so their peers got connection resets. I expected that to be the easier case.

| Seconds after the power loss began | Before | -2 to 8 | 8 to 18 | 18 to 28 | 28 to 38 | 38 to 48 |
|---|---|---|---|---|---|---|
| Runs a minute | 9,719 | 9,078 | 1,980 | 7,962 | 8,712 | 8,868 |
| p95, s | 12.0 | 12.5 | 28.5 | 21.1 | 19.9 | 11.9 |

In the collapse, 92 links between sites and live servers timed out. The shards fell to 16% utilization, while the server
processes rose from 0.36 to 0.63 core.

I first blamed the power loss, but the likely cause is the periodic pull. With 66 servers its period is 660 s, without
jitter, and the nodes had started together about 660 s earlier. Servers grew by 270 MiB and sites by 80 MiB, which is 1.35 MiB
for each link at both ends. All 13,200 links seem to have read 11 minutes of records again at once. This was inferred
afterwards, and the trial was not repeated.

Five runs that were submitted in that period were still `queued` or `running` seven minutes later, on an idle cluster. None
of their servers or sites had failed, no log names them, and new runs between the same sites ended in about 4 s. The
cluster was shut down before the next periodic pull, which might have resumed them.

The simulator then reproduced a stall with these symptoms. A client that times out repeats its submit at a second server,
and the two can prefer different drivers. The merge keeps the lower name, but no site announced that change, so one server
gave the run up and the other never learned that it was preferred. Sites now announce it, and the period of the pull is
random. Neither change has run on separate machines, so it is not proven that they remove what was seen there.
