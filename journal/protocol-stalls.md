# Nodes that hang instead of failing

## Problem

Heartbeats show that a process runs, not that it works. An independent check of release 0.1.0 found three endless stalls:

- A server with a frozen volume stayed ready, so its runs waited without a reason beside two healthy servers.
- A shard whose solver hung blocked its runs, and one that ran out of memory got 27 of 27 retries, because the first idle
  shard always got the work and a failing shard is always idle.
- A site listed the first four lost results of each partner, so four runs that could not be replayed blocked all others.

Reading for the same kinds gave five more. The options below were compared by reasoning; the fault check and
`tests/server` test the chosen ones.

| Stall | Cause |
|---|---|
| A site with a frozen volume stopped sending its status | The status loop waited for the audit log, and deleted files on the event loop |
| A round longer than 5 s never committed beside a server with a full disk | That server announced readiness again every 5 s and took the run back |
| A step longer than the round deadline repeated for ever | The server cancelled the attempt at the deadline, and the site discarded the step |
| No server had a usable shard | The only shards had the frozen server, or one of another version, as their home |
| A hung lead kept all other shards busy | They were reserved as its scan shards |

## Disks

| Option | Result |
|---|---|
| A probe thread that writes a file | Idle flushes on every node, and it misses a lock on one file |
| Time the real operations | Chosen. No idle cost; an idle frozen server is found by its first write, 2.5 s later |

After a failed write the server repeats that very write until it succeeds, and only then is ready again. A probe file
would succeed where the ledger's log, at its larger offset, does not.

## Solves

| Option | Result |
|---|---|
| A fixed timeout | A large solve that exceeds it never ends |
| Progress reports from the solver | It cannot report from inside a compiled kernel, which is where it would hang |
| A child process for each solve | It can be killed, but the scan connections would have to pass through it |
| A second attempt after a quarter of the deadline, and a restart of the shard after the whole; both doubling for that run | Chosen |

A shard restarts with `exec`, because a local cluster has no supervisor. It counts its timeout in ticks, so that a
suspended process does not restart when it continues.

A failing shard is ranked last, not excluded: a solve that fails everywhere would otherwise take every shard out of use.
For the same reason a quick failure does not make the server unready. One oversized run would move the ownership of all
runs every few seconds. The server declines only that run, and the protein site relays this to the other servers.

The first version ranked only the responsive shards. While the working shard was silent for two seconds, the failing one
got all three attempts of a solve within 0.1 s, which the fault check reported. Silent shards now count in the ranking, and a
solve ends once every shard has replied with an error.

## Replays

Listing every lost result makes the status grow with their number, and it is sent after each replay. Rotating the list by
time would cancel replays in progress. The server's `Close` now carries the cause of a failed replay; the site moves that
run to the end of its queue and writes the cause where export reads it.

## Versions

A node of release 0.1.0 ignores unknown fields and disconnects on an unknown message type, so versions travel as new fields
of the status messages. Such a node also drops unknown fields from the records that it stores. Sets merge back by union.
The warning of an inconclusive run must never be missing, so the outcome repeats it in `reason`, which every release keeps.
Withholding newer records from older servers was rejected, because their run lists would lose finished runs.
