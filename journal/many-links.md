# 400 sites and 100 servers, before their one test on 1,000 machines

## Problem

Every site dials every server, so that test has 40,000 links. 1,584 links had needed 88 s on three loaded cores, which says nothing about
separate machines, and an earlier power loss on 500 machines had raised the p95 by 60%. The test can run only once.

## Method

| Tool | Real | Missing |
|---|---|---|
| `tests/simulator/cluster/large.py` | All 900 nodes, with their ledgers. A site's or server's callbacks wait for the measured CPU time of its earlier ones | The method, flush times, heartbeats and the start of Python. TLS costs a constant |
| `experiments/many_site_links.py` | One server process with 400 links over TLS | It has only three other servers, so it pulls 25 times as often |
| Four real sites against 100 real servers | Everything at a site | The sets of 400 sites in each page |

All ran on a machine with a load average of 40 to 80, so the CPU times are pessimistic. Each figure is one attempt.

## The cost of a link

| Real processes | Start, core-s | Idle, share of a core | Memory, MiB |
|---|---|---|---|
| A server without links | 0.8 | 0.1% | 84 |
| With 400 sites: before | 12.1 | 8% | 177 |
| With 400 sites: now | 9.8, 10.3 | 8% | 154 |
| A site with 100 servers | 5.7, with its imports | 2.4%; 1.6% with three servers | 399 |

The server's start lasted over a minute, because the sites joined in eight groups, and includes that much idle time. In the simulator a link's start
costs the server 11 ms and the site 14 ms, with 7.6 pulls. So CPU time was never the risk. **Flushes were.** A first contact stores a site's three
restrictions and its catalog, on the server's one ledger thread: 802 transactions and 2,006 further flushes in the experiment, whose sites have only two restrictions.
At 10 ms each, that alone is half of the 60 s. Concurrent sites now share a batch, whose empty files are all created before the first
flush: 164 transactions and 491 flushes, most of which find nothing left to write. A site also flushed its audit log for each server's catalog, 100 times in turn.

Sending restrictions only to their three holders would have saved more. I left it: a reverted site publishes its catalog to a server
only after that server's restrictions, so every server needs them.

## The simultaneous start and the power loss

8,000 runs a minute with Zipf 0.5, each from a new client; then 10 servers and 40 shards go silent. A simulated run takes only 2.2 s, so a
fixed delay weighs more than it will with real ones.

| Sites, servers | Ready, s | p95, s: before | Arrivals in the 5 s before the loss | In the next 5 s | Runs that did not end, or changed |
|---|---|---|---|---|---|
| 400, 100 | 14 | 2.65 | 3.76 | 2.86 | 0 of 3,335 |
| Another seed, with the catch-up of atlases | 13 | 2.70 | 3.55 | 2.88 | **1** of 3,335 |
| 200, 50, at half the rate, with all changes of this entry | 7 | 2.70 | 3.51 | 2.79 | 0 of 2,331 |

No node's callbacks waited for over 0.9 s, and the start cost a server up to 4.5 core-s and a site 1.4. The lost nodes of the first two rows never
returned. The one run's client was still waiting for timeouts after 20 s, so all three of its servers were probably down, which was to be expected
in a fifth of these trials. The output does not prove it. Nodes that return after 10 s raise the p95 to 3.6 s for the next 10 s, because the simulator sends
no resets on their old idle links. After 40 s they do not: 2.7 and 2.8 s, with 300 sites and 10 servers.

A failed owner costs its runs about 1.4 s and a round, after [the probes](slow-servers.md). Before the probes of a driver, that was the link's 3 s.

## A run's cost

| Core-ms a run, above the idle cost | Sites | Servers |
|---|---|---|
| Simulator, 40 sites and 10 servers | 35 | 26 |
| 100 and 30 | 42 | 32 |
| 400 and 100 | 48 | 35 |
| Real, with small datasets: one site, against 3 servers | 103 | 92 |
| The same with 48 servers | 112 | 117 |

The messages of a run do not grow. The simulator's rise includes the cache misses of one process of 8 GiB. What does grow is small, and I left it: a
page carries the names of all sites, about 9 kB and 0.2 ms, and a site's pass over its links takes 1% of a core under load.

From three servers to more there is a step, because links are then no longer shared by all runs. A site watched all three servers of each run, with a heartbeat each
second in both directions, and the busiest site's main process is what binds on one-core machines. It now watches the owner, probes the other two when that
fails, and watches them once the run is 8 s old. With runs of 1 s that saved 8% of its packets and 6% of its CPU time; longer runs save more.

## Wrong guesses

- **That the first full simulation showed a storm of redials.** The simulator took a server's backlog for a reset.
- **That a server's return is harmless.** After a short outage, one site of a run had redialled, while the other still had its dead, idle link. Only the protein site's probes
  counted, so the run waited 3 s for an owner that could not reach the RNA site. Both now count: with 300 sites and 8 servers, the worst p95 after a return
  fell from 5.4 to 3.7 s.
- The exchange of atlases compared all servers for each link twice a second, which took 3% of an idle server's core.

## What only separate machines can answer

- Does the busiest site's main process keep up? It gets 296 runs a minute, at about 0.16 core-s each with tunnels. Its runs and those of its
  counterpart are 7% of all, so its queue decides the p95.
- Is the start within 60 s with real flushes and 1,000 cold interpreters?

**A run can wait for good reason.** With 10 of 100 servers down, a run has lost all three of its own with probability 0.00074, so one of 700 unfinished runs
does in 40% of such failures. It ends when one of them returns or is removed. A fourth server could drive it, but no status could show that: three holders
that were only cut off would later be a read quorum without it. Fewer distinct groups of servers would make such a failure rarer, and as much larger.
