# The server's work for a run

## Problem

One server process spent 0.12 to 0.17 core-s on a run, 89% of it on the event loop's thread. Forty runs were to end in
3.6 s, so the server alone exceeded the budget. The target was 0.03 core-s.

**The target is missed.** In a real cluster the cost fell from 127 and 148 ms to 64, 67 and 69 ms. Part of that gain belongs
to the method, whose messages shrank from 16 to 7 MB and from 26 to 12 steps in the same period.

## Method

All figures are CPU times on a 32-vCPU machine with a load average of 50 to 120, where equal work varied by 25%.

- **Real cluster:** 4 sites of 600,000 cells and 60,000 meta-cells, 4 shards, bursts of 12 runs before and 20 after.
- **`experiments/relay_load.py`:** a real server and client, with 14 sites and 32 shards that reply at once. It saturates the
  server, so it gives the server's own bound on a burst: 48 to 54 ms a run, and 21 to 27 ms with empty arrays.

A saturated server is cheaper because one wake-up and one flush serve many runs. A single run with 500 meta-cells costs
50 ms, in about 90 wake-ups with cold caches.

## Each change by itself

Each variant ran with empty arrays, at the same time as the full version, in three pairs of 200 runs.

| Change | With, ms a run | Without |
|---|---|---|
| Concurrent commits share a transaction and its flush | 24.1, 24.4, 26.1 | 34.8, 36.7, 38.9 |
| A site pushes a new request or outcome, instead of asking for a pull | 24.5, 26.4, 24.3 | 28.0, 30.4, 29.2 |
| The ledger keeps the decoded form of recent rows | 25.6, 25.4, 24.5 | 27.6, 26.6, 25.8 |
| Garbage collection after 10,000 allocations instead of 700 | 22.6, 24.4, 24.6 | 24.7, 25.3, 25.7 |

These were only profiled, with cProfile, which doubles the cost of Python code:

| Removed or reduced | ms a run before |
|---|---|
| SHA-256 of every array. The sender now adds the digest | 6.5 |
| Selecting the owner of every run in every pass and at every submit | 5.0 |
| Parsing the certificate and building four paths for each request | 4.2 |

The server's hash protected nothing. Each site computes the version from its own hashes of what it sent and received, and a
commit needs both versions to equal the server's.

## The roofline of the arrays

`experiments/relay_floor.py` receives and returns 1 GB.

| Path | CPU s |
|---|---|
| Plain TCP | 0.55, 0.64, 0.66 |
| TLS that decrypts straight into the message's buffer | 2.09, 2.06, 1.91 |
| The transport: TLS, WebSocket, chunks and MessagePack | 2.67, 2.80, 2.67 |
| The same on `aiofastnet` 1.2 instead of uvloop's TLS | 2.52, 2.61, 2.61, against 2.86, 2.60, 2.78 |

TLS alone therefore costs 15 ms for a run's 7.3 MB, and the client's handshake 6 ms. I counted eleven passes over each
received byte and expected them to dominate. They are a quarter.

## Rejected

| Option | Why |
|---|---|
| Our own WebSocket parser, without copies or masking | At most 5 ms a run, for hand-written code at the trust boundary |
| `aiofastnet` | 6% of the arrays' cost, and handshakes failed with the callback that reloads certificates |
| One connection for all of a client's threads | 6 ms a run at the server, and only in a client's first burst. It needs batches in the quorum client. Not built |
| Step 0 in the reply to `Open` | It saves 40 ms, but a site would send its lineage header for a run that its partner refuses |
| Deciding the success in the protein site's `Finish` | It saves 40 ms, but a pull could carry that outcome to an RNA site that has no result, and never will |
| Reporting an outcome once it is copied | It saves 40 ms, but an export at the protein site could then fail after `run wait` |

No round trip outside the rounds was removed. The submit's write to the sites already overlaps with `Open`.

## Order on a link

A call's id now carries a rank, which its reply inherits, so a site orders its arrays without knowing the rule. The rank
follows the admission within each researcher. Strict order by age would have put a second researcher's only run behind a
whole burst. The rank's gain was not measured.

Ranks help only while the backlog is in our queue. `experiments/transport_link.py overtake` times an empty call behind 20 MB
at 100 Mbit/s:

| Unsent KiB in the kernel, and in TLS | Median ms | `relay`, CPU s |
|---|---|---|
| 256, 512 (release 0.2.0) | 123, 125, 125 | 2.8, 3.0, 3.2 |
| 256, 64 | 84, 84, 84 | 3.0, 3.1, 3.4 |
| **64, 64** | 64, 64, 66 | 3.1, 3.1, 3.2 |
| 16, 16 | 64, 64, 65 | 2.6, 2.7, 2.9 |

The rest is the chunk size of 256 KiB, which is part of the wire format.

## Two delays that depended on chance

- After a scheduling pass the server slept for ten times its duration, so a preemption of 20 ms would have stopped admissions
  for 200 ms. The delay now follows the number of runs.
- The 3 s timeout of a link was checked once a second. The check now falls on the deadline.
