# The shape of the round protocol

## Problem

The protocol had to run unchanged under a deterministic simulator, and the method behind it was going to change many
times: its number of rounds, its number of exchanges in a round, and its arrays.

## Options

These were compared on paper; only the third was built.

| Option | For | Against |
|---|---|---|
| `handle(event) -> instructions` with an explicit state table | The usual sans-IO form | A round is a straight line of a dozen waits. Each becomes a state, and the order of "persist, then send" is spread over a table |
| `async def` against abstract ports, simulated on a virtual-time event loop | Simulates timeouts and the scheduler too | Not free of I/O concepts, and an event loop per seed is slow for 500,000 seeds |
| Generators that yield instructions | Reads top to bottom, no I/O, and a host can stop it at any instruction | Timeouts and scheduling stay outside and need real-process tests |

## Decisions

**One recovery path.** The driver has no handling of lost messages, restarts or failover. Any failure ends the
generator, and the host starts a new one from the run record. The new one resumes from the last committed round whose
checkpoint both sites hold. Replay after a disk loss is the same code with a start of 0, so the rarest path is run by
every ordinary resume. A driver is bound to its two connections, which guarantees that a restarted site sees `Open`, and
with it both sides' records, before anything else.

**The protocol does not know the method.** A round is any number of lockstep steps on opaque bytes, ended by a step
flagged as the summary. The lead says which round is final. The server imports neither numpy nor numba: it took 83 MB
where a site took 249 MB on small data.

**Round trips.** Done naively, a refinement round of the baseline method takes six: three score blocks, the summaries,
the half, and the commit notice. Two are folded away:

- The acknowledgement carries step 0 of the next round. The server holds it back until it has committed.
- There is no commit notice. The record travels with the next `Accept` or `Finish`.

The first was measured by switching it off: one run of 60,000 meta-cells at 40 ms and 100 Mbit/s, alternately, at a load
of 26. It took 5.35, 5.55 and 5.37 s with the fold and 5.81, 6.43 and 5.43 s without, where ten round trips predict 0.4 s.
Updating both sites' loadings at once later saved ten more (`method-refinement.md`).

The second has a price: sites hear of a commit one round late, so after the loss of a server's disk the reported `rounds`
can step back until the round is recomputed. The version of a round never changes.

**Slot order.** An HMAC for each of 60,000 rows would be 60,000 Python calls that hold the GIL, in every run. One HMAC
keys a SHAKE-256 stream instead, which gives each row 8 pseudorandom bytes.

## Wrong guesses

- *Only the protocol layer can break a promise.* The first simulator found nothing in the driver and participant that the
  hosts had not caused: deletions and directory syncs that a crash interrupted (`simulator.md`).
- *A test can advance a stopped shard with SIGCONT and SIGSTOP back to back.* The process was never scheduled in between,
  and the test hung. It now waits 3 ms between the two signals.
