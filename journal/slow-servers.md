# Slow servers, many links, and restarts while a server is down

## A slow server cost more than a dead one

A server whose flushes took 1 s stayed the owner of its runs, because only a blockage of 2.5 s counted. A hung server accepts
TCP connections, so each new command that asked it first waited for the whole timeout of 4 s.

| Cluster simulator, virtual seconds | Before | Now |
|---|---|---|
| The slowest of nine runs, with three healthy servers | 0.8 | 0.8 |
| The same if one server takes 1 s for each write | 4.4 | 1.0 |
| The longest run if a server hangs as they arrive | 3.4 | 1.5 |
| A status, record, list or submit of a new client, with one hung server | up to 4.2 | under 1 |

**The server measures itself.** After a ledger operation of 0.4 s it tells the sites, which pass that on with the servers that
they reach. It then counts as having declined every run, so it still drives one that no other server can, and nothing changes if all
are slow. The flag lasts 10 s, because each change of owner repeats a round.

A hung server reports nothing, so a site probes each holder when it announces a run, and reports one that is silent for 1 s.

**The client asks the next server** once a request is overdue, and keeps the first request open.

| Option | Why not |
|---|---|
| Report the slow server as not ready | A server without shards would rank equally, and could become the owner |
| List its runs in `declined_runs` | Up to 10,000 ids in every status |
| A short timeout for the first attempt | Under load every attempt would be discarded and repeated |
| A fixed delay of 0.5 s | Over a long link every submit would go to two servers. The delay is therefore at least three times the client's usual latency |
| Ask all three at once | Three times the exchanges with the sites |
| Abandon the others once the replies suffice | If a site is absent, every server waits for it, and only the owner's reply has the reason. The time that one server has needed is therefore granted to the others |

With real processes on 32 idle vCPUs, three servers and 40 runs, in one attempt each:

| One of the servers | p95, s | Slowest of six statuses from new clients, s |
|---|---|---|
| Is healthy | 2.38 | |
| Takes 1 s for each flush | 2.48 | 0.52 |
| Has hung for several seconds | 2.57 | 0.52 |
| Hangs as the burst starts | 4.12 | 0.52 |

The last case missed the target of half again. The runs had moved after 1.1 s, but their clients waited for the whole long poll of 3 s
at the hung owner: a long poll is silent, so it cannot be told from a hang.

| Option | Verdict |
|---|---|
| Polls of 1 s | Three times the exchanges with both sites, for every healthy run |
| A second poll at another holder | Twice the exchanges, or a new request that a server of 0.4.0 refuses |
| Heartbeats in a streamed reply | No further request, but the client requires a length, and a proxy may buffer |
| **After 1 s, a `GetLoad` each second, shared by the client's threads** | Chosen. It touches no site and no disk. A slow ledger refuses it, so the client also leaves a slow owner |

A server that hung in the middle of a run kept it for the link's timeout of 3 s. A site now probes a server that drives one of its runs
and has been silent for 0.25 s. A submit no longer waits 1 s for the load of a dead holder, which would have been 27% of all submits
with a tenth of the servers down: it waits as long again as the first reply took.

`benchmarks.slow_server` at full size, on 32 idle vCPUs, one attempt for each of three draws:

| One of the servers | p95, s: seeds 212, 232, 701 | Ratio | Slowest status, s |
|---|---|---|---|
| Is healthy | 2.20, 2.58, 2.22 | | 0.13 |
| Takes 1 s for each flush | 2.45, 2.58, 2.30 | 1.00 to 1.11 | 0.58 |
| Hangs as the burst starts | 2.47, 2.80, 2.65 | 1.09 to 1.19 | 0.60 |
| Hangs after 0.8 s | 2.85, 3.35, 3.13 | 1.30 to 1.41 | 0.56 |

The earlier code was not measured again on that machine, so the 4.12 s above is the only comparison.

**What remains.** If the next server of a run is dead too, nothing has probed it, and the run moves on after the 3 s of its link's timeout.
`cluster servers` waits 4 s before it calls a hung server down. The atlas commands did too, [until 0.6.0](bugs/hung-server-delays-atlas-commands.md).

## The catch-up was quadratic

Each pull of one server extends a site's set of pulled peers, and the site then asked all its servers to pull again. A node now
announces such a change at most once in 10 ms times the number of servers or sites, so no node serves more than about 100 of
those pulls a second. Reaching level 1 is still announced at once. A site also has at most eight handshakes in progress. A dial
counts for 1 s at most, or a tenth of the servers being unreachable would take all eight.

| | Before | Now |
|---|---|---|
| Pulls a link, 12 servers that start 50 ms apart (simulator) | 11.6 | 10.4 |
| The same with 48 servers | 20.6 | 9.9 |
| 12 sites start against 132 servers, all on three cores: until ready | not within 150 s | 88 s |
| Dials that timed out meanwhile | 1,859 | 142 |

The last two rows are one attempt each, with real processes on a machine with a load average of 50 to 100. They show the
mechanism, and no time that separate machines would need.

The pages still carry the whole sets of sites. With the bounded rate, sending only changes was not needed.

A link that either end watches, because it has an unfinished run, is pulled within 10 s instead of 22 minutes with 132 servers.
The puller's own view would not do: the end that has missed the run is the one that has to pull.

## Replays went first

Every queue served the oldest run first, and a replay is always older than a new run. It now has the time at which it entered the
queue, plus 10 s. Putting replays last for good would starve them at a site that is always busy. After the loss of 210 results, a new
run ended after 3 replays; before, it waited for most of them.

## Restarts while one of three servers is down

Both sites of a pair restart, and neither can pull the dead server. By [the levels](catch-up-levels.md) neither counts, so even a
run that is submitted afterwards waited. But a process cannot have lost a write of a run that did not exist when it started.

| How a site learns that a run is new | Result |
|---|---|
| The client's `is_new` flag, passed on by the server | Unsafe. A hung server can deliver the first submit after a cancellation, a rollback and a restart |
| The submit's time | Clocks only order lists |
| **The signed request quotes a random value of the site's process** | Chosen. It needs no state, no trust and no new format: the value is part of the nonce |

The exhaustive model of the levels was extended by one bit for each site, which a restart clears and which counts as level 1. With
two losses at a time, none of its 591 million states gives a stale answer. If the bit survives a restart, one does. Half of the
runs of the cluster simulator's schedules now quote the epochs.

**Two cases are impossible.** Intact nodes cannot be told from reverted ones.

- *Older runs, after both sites have restarted.* The dead server and both sites confirm a cancellation, and both sites return with
  older snapshots. The two live servers and the sites then hold exactly what they would after plain restarts without it.
- *A site and a second server restart together.* The dead server, that second one and the site confirm a withdrawal, and the latter two
  return with older snapshots. The site must then send nothing, and cannot tell that from plain restarts. `test_absent_server.py` plays
  both histories. Restarts one after another work, because each node catches up from the others in between.

A list, after all servers have restarted during a site's absence, has [its own entry](partial-lists.md).
