# Fewer round trips, and the server's work again

## Problem

A run made 20 sequential round trips to its sites, most with a flush at each end, and the one server process
[used 0.072 core-s a run](where-the-time-goes.md). The targets were 1.4 s for a run over 40 ms and 100 Mbit/s, and 0.025 core-s.

**One process does not reach 0.025 core-s.** It needs 0.06 and is the burst's floor. Three servers need 0.026 to 0.029 each.
**A run over 40 ms takes 1.6 s**, so that target is missed too.

Unless a figure says otherwise, it is from an idle virtual machine with 32 EPYC vCPUs, and 14 sites of 600,000 cells and 60,000
meta-cells. Each cell has the three repeats of the first burst after a start, with 22 runs at the busiest site. These bursts checked
that every run succeeded, but not the accuracy.

| | One server | Three servers |
|---|---|---|
| p95, s | 2.72, 2.77, 2.92 | 2.34, 2.50, 2.47 |
| Median time of a submit, s | 0.28, 0.31, 0.36 | 0.11, 0.11, 0.14 |
| CPU time of the busiest server, core-s | 2.39, 2.56, 2.64 | 1.12, 1.13, 1.15 |
| CPU time of all nodes, core-s | 54, 57, 59 | 56, 57, 57 |

## Round trips

| Change | Saves | Why it is safe |
|---|---|---|
| `Opened` carries step 0 | A round trip and a flush | The site applies every check of a step first. [Earlier](speed-relay.md#rejected) this was rejected, because the lineage header now reaches the server even if the partner refuses. The partner still gets nothing, and a site could never verify its partner's consent |
| A waiting status uses the replies that settled the run | With one server, a round trip and a flush. With three, one of two messages | They answer requests that followed the status request. The RNA site is awaited if the report quorum needs its copy |
| The next round's steps and solve overlap with the server's commit | Eight flushes of the server | No site learns of the commit, or gets another assignment, before the write has ended |
| The result is computed during the final commit | Up to a round trip and two flushes | It is stored only on `Finish`, and only if the committed checkpoint has the same state |
| `Accept` carries one commit instead of the record | 70 KB a site | Additions reach a site by its pulls, and `Finish` still has the whole record |

Each change was switched off in turn, for one run through the relay of `--wide-area`:

| Without | Seconds |
|---|---|
| Nothing | 1.65, 1.63, 1.55 |
| Step 0 in `Opened` | 1.60, 1.70, 1.60 |
| The reuse of replies | 1.66, 1.64, 1.61 |
| The overlap of the commit | 1.59, 1.57, 1.60 |
| The early result | 1.60, 1.61, 1.64 |
| Single commits, so that an `Accept` has all earlier ones | 1.59, 1.56, 1.56 |
| All five | 1.73, 1.74, 1.76 |

Together they gain about 0.1 s. **No single gain exceeds the noise of three repeats**, although the first two each remove a round trip.
The server's flushes are short on this disk.

Seventeen round trips remain: the opening, nine assignments, three further steps, `Finish` and three stages of the outcome. With
3.6 MB at 100 Mbit/s they take 0.97 s, before any computation.

| Not done | Why |
|---|---|
| Lineages in the catalog | The first summary could then leave with `Opened`, but also for a run that the partner refuses |
| Deciding the success in the protein site's `Finish` | A pull would carry it to an RNA site that has no result. If that site then loses its dataset, a success is settled without one |
| Finishing the RNA site first, and deciding in the other `Finish` | Safe, but equally many round trips |
| Both sites store a tentative success, and the server settles it | It saves two round trips. But after the loss of the protein site's disk, a cancellation could win against a settled success, and 0.4.0 would misread the stages |
| Dropping the exchange of scores in round 1 or 8 | It changes the results |

## The server's CPU time

`experiments/relay_load.py` saturates a real server with sites and shards that reply at once. Each row adds to the previous one, and
has ten bursts.

| Version | Median, ms a run | Range |
|---|---|---|
| Before | 50 | 48 to 58 |
| Single commits, step 0 in `Opened`, the overlap of the commit | 52 | 47 to 57 |
| Our own WebSocket frames | 48 | 40 to 50 |
| The reuse of replies | 47 | 45 to 50 |
| No empty merges, and no ranking of idle shards | 43 | 38 to 51 |
| **Now:** aiohttp's frames again, a cache of verified certificates, grouped commits, fewer scheduling passes | 46 | 43 to 48 |

That is a gain of a tenth. Keeping to aiohttp costs about 4 ms.

The profile is flat; it and the next two items were measured on a loaded machine. With real nodes, TLS, the sockets and the copies of 7.5 MB in and out are about two fifths of it. The rest is
16,000 Python calls a run, in about 90 wake-ups with cold caches; no function has more than 3%.

- **The ledger.** Twelve writes of a run cost 9.6 to 12 ms in transactions of their own, and 4.5 to 4.9 ms in transactions of four.
  Commits that nobody awaits therefore collect for 10 ms. In the real burst, the server needed 2.45, 2.46 and 2.46 core-s with
  that and 2.50, 2.57 and 2.62 without. Without the reports in the row they cost 7.6 to 9.8 and 3.2 to 3.5 ms,
  so a table for the reports would save about 1 ms, on a thread of its own. It was not built.
- **The handshake** costs 5.4 ms at each end, and [its cause](transport-framing.md#mistakes) is now known: over half is the key
  exchange on P-384, which these machines' OpenSSL configuration prefers. We do not override a host's choice of groups, which may be
  a hospital's policy or a post-quantum group.
- **Our own WebSocket frames** (`experiments/own_websocket_frames.diff`) need six passes over a received byte instead of eleven, and
  no task for a frame. They were removed again, because the system builds on maintained libraries, and they omitted the masks of
  RFC 6455. picows has its own listener, so it cannot share a port with the HTTP API.
- **One connection for a client's threads** would save most handshakes of the benchmark, but none of 40 researchers. Not built.
- **Several processes behind one server** would pass every array through shared memory, and use more CPU time in all, which a
  machine of one core cannot afford. Further servers are the existing way to drive runs in several processes.
- **Fewer runs in the early rounds at once** might overlap those rounds, which wait for the server, with the final solves, which
  wait for cores. It was not tried. Over a long link it would need a measure of the server's backlog.

## Wrong guesses

- The 18 KB record looked like a main cost. Decoding, comparing and encoding all its copies take about 5 ms a run.
- The run that "waited 4 s for admission" met no limit: those are 32 runs for a site and 21 for a pair. A site computes for
  its oldest run first, so the youngest sent its first message last.
