# Three servers for each run

## Problem

Every server stored every run. With 24 servers instead of 3, the servers' CPU time per run grew 3.6 times. Balance
depended on one client choosing all run ids, and a change of servers restarted every node.

## Partitioning by run id, or home groups

With home groups, each site has three servers, and the RNA site's homes drive. `experiments/placement_designs.py` draws 21
unfinished runs a server between 400 sites, and reports the busiest server (mean of 20 draws). It is a model; only the
chosen design was built.

| Design | 48 servers: uniform, Zipf 0.5, Zipf 1 | 150 servers | Site links of a server |
|---|---|---|---|
| Run id | 32, 32, 32 | 34, 34, 34 | 400 |
| **Run id, least loaded of three** | 22, 22, 22 | 22, 22, 22 | 400 |
| Homes | 32, 36, 77 | 33, 56, 194 | 78 to 136 |
| Homes, least loaded of three | 22, 22, 58 | 22, 40, 180 | 78 to 136 |

Homes save connections, but a popular site overloads its three servers, and its partners must dial on demand. Partitioning
by run id needs neither, and an id finds its servers without a hint. Withdrawals are placed by the site's name, so the
[catch-up rule](catch-up-rule.md) is unchanged.

A ring replaces rendezvous hashing for this purpose: a lookup is a binary search instead of a hash for each server, and the
groups can be enumerated, which a list needs to prove that it is complete.

## Balance

Probing the three servers fails for a simultaneous burst, in which every probe sees no load. On paper, a submit that a
busy server refuses needs several round trips and ends the same way. The receiving server therefore chooses, and counts
its own pending choices. With three servers it sees every run, and needs no probe. In the simulator, 40 independent
clients gave none of three servers more than 15 runs, and none of 24 more than 4. On real processes, one of 12 bursts was
split 9, 14, 17, because all three servers corrected the same deficit. With a server's pending choices counted three
times, the worst of 12 was 12, 13, 15.

Only three servers can drive a run, so a server without shards borrows one. Outdated statuses on idle links made servers
lend a shard every second, and 24 servers then exchanged 1.6 times the messages of three. A server that has a shard now
declines the loan: 1.07 times.

## Changes of servers

| Option | Result |
|---|---|
| The new server pulls from the sites | Never completes while a pair of sites is down |
| A new list, then a copy in the background | The new server could complete a run whose cancellation it has not copied yet |
| A joint membership, a copy between servers, then the final one | Chosen. The operator's command directs it and keeps no state |

A site's pages skip the runs of other servers, so a server that gains runs has a cursor beyond them. Resetting the cursors
would send all history again; the site instead renews the sequence numbers of the moved records.

The rolling upgrade stalled twice. An old server ignores the preferred owner, so each server left a run to the other; now
only a ready server of the sites' release is preferred. With five servers, an old one may leave a run to a server outside
its three, and no status named the node to upgrade.

## Measured

Core-seconds per run with 3 and with 24 servers, at 5,000 cells a site, on 32 cores with a load average of 60 to 110 from
other work. The target was a ratio of 1.25.

| Cluster | Servers | Ratio | Sites | Ratio |
|---|---|---|---|---|
| 12 sites, 120 runs; this change alone | 0.113, 0.154 | 1.36 | 0.403, 0.416 | 1.03 |
| The same, after the relay and the rounds became cheaper | 0.057, 0.086 and 0.060, 0.096 | 1.50, 1.60 | 0.215, 0.227 and 0.222, 0.255 | 1.06, 1.15 |
| `make bench-scale`: 120 sites, 300 runs, once | 0.064, 0.104 | 1.64 | 0.306, 0.355 | 1.16 |
| The same, with rare heartbeats on idle links | 0.060, 0.088 and 0.065, 0.088 | 1.47, 1.35 | 0.296, 0.310 and 0.295, 0.299 | 1.05, 1.01 |

**The servers miss the target**, although the simulator counts at most 10% more messages with 24 servers. I expected the
probes' handshakes to be the cause; without them, a run saved only 2 ms. A sampling profile put 22 of the 30 additional
milliseconds into the event loop and reading. Three saturated servers handle several messages in each wake-up, and
24 do not: 80 against 240 context switches a run. At an equal load of five runs a server, the figures were 0.071 and
0.087, a ratio of 1.22.

Heartbeats explained about a third of the difference with 120 sites: an idle server used 0.033 core, and 0.015 once idle
links sent them rarely. Delaying reads to batch them would add latency, and was not built.

On an otherwise idle machine, two runs gave ratios of 1.28 and 1.14 at the servers, and 1.06 and 0.92 at the sites.

Two small costs still grow with the number of servers: a site's pull skips the ids of other servers' runs, and a client
draws ids until a server that it has just reached holds the run.
