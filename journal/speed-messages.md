# Fewer round trips, and the server's work again

## Problem

A run made 20 sequential round trips to its sites, most with a flush at each end, and the one server process
[used 0.072 core-s a run](where-the-time-goes.md). The targets were 1.4 s for a run over 40 ms and 100 Mbit/s, and 0.025 core-s.

**One process does not reach 0.025 core-s.** RESULT

## Round trips

| Change | Saves | Why it is safe |
|---|---|---|
| `Opened` carries step 0 | A round trip and a flush | The site applies every check of a step first. [Earlier](speed-relay.md#rejected) this was rejected, because the lineage header now reaches the server even if the partner refuses. The partner still gets nothing, and a site could never verify its partner's consent |
| A waiting status uses the replies that settled the run | With one server, a round trip and a flush. With three, one of two messages | They answer requests that followed the status request. The RNA site is awaited if the report quorum needs its copy |
| The next round's steps and solve overlap with the server's commit | Eight flushes of the server | No site learns of the commit, or gets another assignment, before the write has ended |
| The result is computed during the final commit | Up to a round trip and two flushes | It is stored only on `Finish`, and only if the committed checkpoint has the same state |
| `Accept` carries one commit instead of the record | 70 KB a site | Additions reach a site by its pulls, and `Finish` still has the whole record |

WAN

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

RELAY

The profile is flat. With real nodes, TLS, the sockets and the copies of 7.5 MB in and out are about two fifths of it. The rest is
16,000 Python calls a run, in about 90 wake-ups with cold caches; no function has more than 3%.

- **The ledger.** Twelve writes of a run cost 9.6 to 12 ms in transactions of their own, and 4.5 to 4.9 ms in transactions of four.
  Commits that nobody awaits therefore collect for 10 ms. Without the reports in the row they cost 7.6 to 9.8 and 3.2 to 3.5 ms,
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

## Wrong guesses

- The 18 KB record looked like a main cost. Decoding, comparing and encoding all its copies take about 5 ms a run.
- The run that "waited 4 s for admission" met no limit: those are 32 runs for a site and 21 for a pair. A site computes for
  its oldest run first, so the youngest sent its first message last.
