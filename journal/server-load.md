# Shared shards, overload and a long history

All figures are from one machine with a load average of 50 to 100, measured once.

## Shards

An idle shard could not help a busy server, and a silent server's shards were unused until their links timed out.

| Option | Result |
|---|---|
| Every shard attaches to every server | Heartbeats and status messages grow with the number of servers |
| Three servers, and a busy shard rejects a solve | Each rejection wastes the upload of two summaries. Not built |
| **Three servers, and the shard reports when it works for another** | Chosen. Two solves that cross only queue |

A shard reports after 25 ms, so back-to-back solves cause no messages. A saturated server would then keep a borrowed shard
for ever, which is why the home server may queue a solve at a busy shard. That solve could wait behind a very long or hung
one, so after 2 s it also starts on an idle shard.

## Silent failures

`experiments/relay_failover.py` stops one of three real servers and three of 32 shards with SIGSTOP. Its sites and shards
sleep instead of computing, so it shows the timeouts and not the lost capacity of real machines.

| Failure after | None | 0.01 s | 1 s | 2 s | 4 s | 6 s | 8 s |
|---|---|---|---|---|---|---|---|
| p95 of draw 7, s | 9.8 | 10.6 | 10.4 | 10.2 | 11.0 | 10.9 | 11.4 |
| p95 of draw 10, s | 9.1 | 9.2 | 9.4 | 8.8 | 9.1 | 10.1 | 8.2 |

The busiest site keeps working on the other servers' runs during the 3 s timeout. A client needs up to 5.5 s to leave a
silent server. I planned to shorten that, but a client that leaves before the sites do is sent back to the same owner, and
waits twice. Both timeouts are fixed, so a shorter burst suffers relatively more.

## Idle links

On separate one-core machines, an idle server with 100 sites used 0.13 core, most of it for packets. Every site sent every
server a heartbeat each second, and its whole status after any server's change.

Each end of a link now says in its heartbeats whether it needs frequent ones. It does while it holds an unfinished run that
involves the peer, or has a call pending. A node of 0.2.0 always does. With 10 servers, 12 sites and 10 shards on one machine:

| | Before | After |
|---|---|---|
| Writes of an idle server a second, 3 of them to shards | 15.0 | 3.8 |
| CPU ms a second of an idle server's and site's event loop | 4.1, 3.4 | 3.1, 2.3 |
| Slowest of 12 runs when two servers stop silently, s | 5.7 | 5.7 |
| Status of an ended run whose links are idle, ms | 3 | 25 |

A longer timeout alone would have been unsafe: a connected site counts towards a read quorum, so answers could have been
24 s stale instead of 3 s. A site now counts only if it was heard in the last 3 s, and a read probes it first. A list probes
every site, so an open dashboard brings back part of the idle traffic. Each link also keeps its timer, once a second.

## Waiting and overload

A client whose run no server drives asked each of its three servers five times a second. It now doubles its interval up to
1.5 s.

12,000 submits over 1,500 connections, for runs with an absent site, took 29 s at one server, and no link timed out. The
server then held about 10,000 runs in 243 MiB at 12% of a core, and had refused the rest. Each submit had counted all
unfinished runs, so a long queue is now counted only at intervals.

81 of those submits failed because the ledger seemed blocked. The probable cause was a group commit of hundreds of records,
in which every statement waits for the GIL. A group now has at most 32. A repetition had no such failure.

## Lists

A researcher sees their own runs, and those between two datasets that list them. CPU ms for the newest 100 of a million
rows, between 200 datasets of each side:

| Visible datasets a side | 1 | 7 | 50 | 200 |
|---|---|---|---|---|
| Index by time, with a filter | 98 | 5 | 0.4 | 0.3 |
| **Index by pair of datasets, then time** | 0.4 | 0.5 | 3 | 35 |

The second does not grow with the history. It has its own table, because a round's commit rewrites every index of `runs`.

`benchmarks.history --runs 10000`, with a million further runs at the server. Those have no rounds or signatures, to save
16 GB; none of these operations reads more than 100 of them.

| Seconds | Empty | Full |
|---|---|---|
| List by their researcher | 0.005 | 0.013 |
| List by a researcher who sees none of the newest million | 0.017 | 0.029 |
| Restart of the server | 1.45 | 1.52 |

## Starts

A ledger above 256 MiB is verified in the background. Until that ends, a corrupt index can hide a record, as it always could
if the damage occurred after the start.

A site merged every mirrored record into its ledger at each start. The ledger now stores a time of the mirror's clock up to
which it is complete; a restored ledger brings its own older time. With 10,000 succeeded runs, the history's share of a start
fell from 11.2 to 1.4 CPU s.

**A site's start still grows with its history.** The 1.4 s are directory listings, which find lost copies and temporary
files. The erasure thread then decodes all records once, in the background, for 5.4 CPU s.
