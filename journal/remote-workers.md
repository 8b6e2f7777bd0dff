# Remote workers

**Problem.** On one-core machines the busiest site decides the rate of a consortium, and a site was one machine: about 150 runs
a minute. Its [local workers](site-workers.md) could not leave the machine. They got a socket and a thread for each run, by
descriptor passing, and exchanged pickles. A frozen one blocked shared threads, so it stopped every run of the site for 9 s.

## One channel

Local and remote workers now run the same service behind one stream of msgspec messages, which the site's event loop reads.
They differ in how the stream is opened and where a dataset comes from.

| Decision | Alternative | Reason |
|---|---|---|
| A round's state and the next step are one call | Two calls, with the state sent back in between | One message fewer, and the checkpoint can share a flush with the audit entry |
| The site keeps the calls of the current round, and repeats them elsewhere | Reject the step, so that the server restarts the round | It deletes an error type, and the partner computes nothing twice. It costs a state and two messages of memory a run |
| The site holds the queue, with one slot for steps and one for results | A queue in each worker | The site knows for how long a call has executed, without a message. The worker idles for one round trip between two steps |
| A result may go to any worker | It stays with the rounds | A result is four fifths of a site's work at 2 million cells, and depends only on the final state |
| A stream of its own | The WebSocket connection of the servers | That needs a certificate of the consortium's CA, and its priorities and reconnection are of no use here |

## Admission

The CA must not be able to admit a machine that receives cells. `site add-worker` therefore writes two self-signed
certificates, each the other's only trust anchor. A key that is made on the worker and pinned by its fingerprint would never
travel, but needs two more steps on two machines. The key moves only inside the hospital, and whoever steals it must also answer at
the worker's address. The entries are directories, not keys of `node.toml`, so a removal is one deletion, and a restored backup
cannot bring a revoked worker back.

## Datasets

| Option | Assessment |
|---|---|
| **Blocks of rows on demand, cached in memory** | Chosen. The site reads them through its verified copies, so damage is found and repaired where it is |
| Whole files, verified by the worker | The manifest has the donors' names. At 30 million cells the components, which only filters read, take 3 GB |
| An encrypted scratch file | Not built. The arrays that every run reads take 1 GB at 30 million cells, and fit |

What a worker may read is derived from the interface that the method is typed against, so there is no second list to keep.
Its memory is cleared by `execv`, which also frees the allocator's pages.

## Slow workers

Pings find a dead or frozen worker in 1 s. They do not find one whose thread hangs, or a machine that is ten times slower.

- *A timeout that suspends the worker* was the first design, and was not built. In a burst all results run at once at a low priority,
  so healthy workers would be suspended in turn, and a dataset's first result has no duration to compare with.
- *Repeating a call only in an idle worker* never helps at full load, when no worker's queue of results is empty.
- **A second attempt races the first**, once the first worker's slot has been held for 1 s and three times the last duration. Results are
  deterministic, so either output will do. Only a worker that loses the race is avoided, so a false alarm costs one repeated call.

## Long messages

Silence was first the time since the last whole message, and a heartbeat waits behind a result. One that took over 1 s on the link
was therefore discarded in every worker, until the run was rejected: 66 MB of 30 million cells do so at 500 Mbit/s. Loopback
benchmarks could not show it; it came up while computing the link's bound. Now any byte ends the silence, in both directions.

## The fault check

Remote workers have a cluster of their own, because a new kind in an existing one would change every seed's schedule. A frozen relay
stands for a partition. With seeds 1 and 2 and 32 faults each, 980 runs had no violation. A site that does not disconnect its workers
after a withdrawal fails the check.
