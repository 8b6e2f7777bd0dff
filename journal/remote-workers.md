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

## Rate and roofline

`make bench-site` on an idle 32-core machine: one core for a site of 3 million cells, and one for each worker. Each figure is one measurement.

| Commit | Runs a minute: no worker; four | Ratio | Core-s a run: no worker; the site process with four |
|---|---|---|---|
| 81004860 | 114; 492 | 4.3 | 0.52; 0.097 |
| 4a046045, whose computation takes half the time | 251; 784 | 3.1 | 0.24; 0.066 |

With `s` core-seconds a run in the site process and `w` in the workers, `n` workers allow `min(60 / s, 60 n / w)` runs a minute.

| Bound at 4a046045 | Runs a minute |
|---|---|
| The site's core, `s` = 0.066 | 910; measured: 86% of it |
| Four workers, `w` = 0.243 | 990. Two allow 470 at their 0.256, and reached 454 |
| 1 Gbit/s from the workers, 6.0 MB a run | 1,250 |
| A 100 Mbit/s uplink, 1.4 MB a run | 530 |
| A disk of 200 MB/s for each copy, 6 MB a run with the log | 2,000 |

The site process was expected to keep 15% of the work. Of a run's CPU time without workers it kept 19%, and 28% now
that the computation is faster. A faster method therefore lowers the ratio while it raises the rate.

The guess that the result dominates that process was wrong. In a profile, the interpreter had 41% of its CPU time, the kernel 29%, copies 7%,
TLS and SHA-256 7%, and CRC-32 4%. A run has 14 group commits and 12 calls to a worker, and the channel was about a quarter of the main thread.

| Option | Gain a run | Choice |
|---|---|---|
| `BufferedProtocol` instead of `StreamReader`, which saves three copies | 3 to 5 ms with TLS and 3 without, in a test of one run's messages | Taken |
| Not sending the final state back to the worker that has just returned it | 0.6 MB, an estimated 1.5 ms | Not built. A restarted round can change the session's state while the result waits, so it would need a digest |
| The site process computes too | Estimated: 1.5 times the rate with one worker, nothing with four | Not built. Its GIL would delay every message |

## Measurements and timeouts of 0.5.0

`make bench-site ARGS="--workers 4 --clients 32 --warm-up 6 --duration 16 --seed 1"` measures a protein site of 3 million cells and 60,000
meta-cells. These are single measurements on an idle 32-core AMD EPYC, with the site and each worker pinned to a core, and 8, 16 and 32 clients:

| Workers | Runs a minute | Core-seconds a run: site process; workers |
|---|---|---|
| 0 | 251 | 0.24 |
| 2 | 454 | 0.08; 0.26 |
| 4 | 784 | 0.07; 0.24 |

A worker is ready 3.5 s after its start. For each run it receives 1.6 MB and sends 6.0 MB. Its work grows with the cells, and most of the site
process's does not, so a small site gains less: at 60,000 cells, both took equally long. Separate machines add the network's CPU time to the site process.

With four workers and 390 runs a minute (`--clients 7 --fault kill`, `freeze` or `cut`), a fault of one delayed one or two runs, by at most 0.9 s
over the median of 1.0 s. The slowest other run took at most 0.04 s longer than the slowest before the fault. A frozen local worker changed the p95 of
[the burst](../docs/benchmarks.md#the-burst) by less than its noise (`benchmarks.disturbed_burst`, two trials).

| Failure | Effect |
|---|---|
| A worker ends | The site repeats its runs' calls of the current round in another. The server notices only the delay |
| It is silent for 1 s. A message that is still arriving counts as an answer | The same. Late replies are discarded, and it gets work again when it answers |
| It is silent for 5 s | The site disconnects it. A local one is replaced, and a remote one is dialled every few seconds |
| A call takes over 1 s, and three times as long as the last of its kind | A second worker repeats it and those that wait behind it. If that one is faster, the first gets no work for ten times the duration of its call |
| Four workers fail during one call | The site rejects the call, and the run retries |
| A block in a remote worker's memory fails its checksum | It is read again |
