# Catching up between ledgers

## Problem

Every server keeps the full run list, and any node can come back with an old or empty disk. Exchanging all records on
each connect would be 600 MB with 100,000 stored runs (6 KB each).

## Options

| Option | Cost of a reconnect | Old disk |
|---|---|---|
| Exchange hashes of buckets of records | History / buckets for each difference | Correct |
| A sequence number as cursor | The changes | **Wrong**: a restored ledger reuses sequence numbers, and the peer skips them |
| A cursor of (epoch, sequence), with a new epoch at each opening | The changes | Correct |

The ledger remembers at which sequence number each epoch began. A cursor is valid up to the start of the epoch that
followed its own in this copy, and an unknown epoch restarts from 0. The receiver stores its cursor in the transaction that
stores the records, so its own backups are consistent too.

## What is announced

Announcing every change would make each of S servers pull 13 or more times per run. Sites announce only what another
server needs in order to take over or to list the run: the request, a cancellation or removal, and the settled outcome
(once, by the protein site). Commits reach a new owner with `Open`. That leaves three pulls per run and server, which is
the part of a server's load that grows with the whole cluster.

## Measured

`python -m benchmarks.history`, first version, on a busy 32-core machine:

| Operation | No history | 100,000 runs |
|---|---|---|
| One small run | 0.48 s | 0.46 s |
| Status | 2 ms | 2 ms |
| List of 100 | 6 ms (1 run) | 15 ms |
| Server restart until caught up | 1.0 s | 1.4 s |
| Site restart until caught up | 1.6 s | 2.1 s |
| A server with an empty disk | | 333 s |

The last figure was a surprise: 3.3 ms a record, where signatures explain about 0.3 ms. Each record crosses four times
(from both sites, and back to both), and a profile put 40% in decoding, which allocates some 100 small objects a record
and so triggers garbage collections. The record structs are now untracked (`gc=False`) and the imported modules frozen.

## Clients

The first client opened a TLS connection for each request, at 16 ms of CPU over both ends. 1,000 waiting runs that poll
every 1.5 s would have cost each of 12 servers about 0.4 of its core. The client now keeps idle connections for 20 s.
