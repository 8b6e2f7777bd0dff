# The start and the end of a burst

**Problem.** [The burst](where-the-time-goes.md) took 2.4 s against a bound of 1.5 s from its CPU time. Idle cores at its start cost about 0.4 s, and those at its end 0.3 s.

**Result.** Three small changes save about 2% of the CPU time and 5% of the p95, and change no computed byte. Nothing larger was found.

## Conditions

The variants were switches in one commit, on an otherwise idle virtual machine with 32 Zen 3 vCPUs and 14 full-size sites. After a restart, each variant ran four bursts,
of the tuning seeds 212, 232, 212 and 232. The variants alternated three times, always in the same order. Every run succeeded, but none was scored.
The host's speed drifted by 10% within minutes, more than any gain, so the tables also have a CPU time that the variant should not affect.

| First comparison | Mean p95 of the four bursts, s | The workers' core-s a run | Median of their ratio | Mean submit, s |
|---|---|---|---|---|
| Unchanged | 2.52, 2.38, 2.31 | 0.529, 0.503, 0.492 | 4.73 | 0.18 to 0.22 |
| **A. A shard counts the idle cores before each scan**, not once for a solve | 2.47, 2.10, 2.12 | 0.522, 0.455, 0.466 | 4.62 | 0.16 to 0.19 |
| B. TLS handshakes on four threads | 2.41, 2.17, 2.17 | 0.515, 0.456, 0.478 | 4.68 | 0.13 to 0.17 |
| C. A busy site continues its oldest run first | 2.49, 2.31, 2.21 | 0.515, 0.499, 0.476 | 4.64 | 0.16 to 0.21 |
| D. A result takes up to 8 threads on idle cores, instead of always 2 | 2.60, 2.40, 2.31 | 0.554, 0.516, 0.499 | | 0.18 to 0.21 |
| A, B and D | 2.44, 2.39, 2.31 | 0.540, 0.530, 0.508 | | 0.13 to 0.15 |
| Those, one session for all nodes, and final solves at niceness 10 | 2.42, 2.29, 2.42 | 0.524, 0.491, 0.512 | | 0.15 to 0.16 |

| Second comparison | Mean p95, s | The workers' core-s a run | The shards' | Ratio of the two |
|---|---|---|---|---|
| A and B | 2.32, 2.22, 2.48 | 0.511, 0.490, 0.536 | 0.573, 0.553, 0.592 | 0.89, 0.89, 0.91 |
| Also **E. A result takes its second thread only on an idle core** | 2.21, 2.13, 2.31 | 0.473, 0.458, 0.489 | 0.554, 0.544, 0.571 | 0.85, 0.84, 0.86 |

| Change | Gain by itself | Decision |
|---|---|---|
| A | 2% of the p95, which is within the noise | Kept, because it only moves a call |
| B (`experiments/handshake_threads.diff`) | 0.05 s of a submit, and 1% of the p95 | Rejected. It needs 90 lines of TLS state handling in place of asyncio's. It was not tried with releases |
| C (`experiments/site_step_order.diff`) | 2% of the p95, within the noise | Rejected, like [the same order at the server](burst-server.md#scheduling-no-gain). It was not tried on one-core machines, where it has more to gain |
| D | None. It raised the workers' CPU time by 4%, and a single run was no faster | Rejected |
| E | 4% of the workers' CPU time, and 4% to 7% of the p95, of which drift may explain half | Kept |
| No `reshape` in the solver's `store_lane`. It was in every variant above | In a sampled profile, numba's helper for reshapes took 8 ms a run, 2% of the shards' time. Not timed alone | Kept |

## The site's main process

Its profile is still flat. With the CPU clock of each thread (yappi, which doubles the time), a run made 17,000 calls on the event loop. These are shares of the loop's time:

| Part | Share | Count a run |
|---|---|---|
| Choosing a worker and awaiting it | 9% | 13 calls |
| Starting group commits | 9% | 15 |
| The egress check and the audit entry | 6% | 12 messages |
| Writing frames, with TLS | 6% | 22 |
| Reading the inputs of the permissions again | 5% | 17 times 14 `stat` calls |
| SHA-256 | 2% | 43 |

Keeping a run's state in its worker would save little of the 6 MB that a worker returns. They are the result, the checkpoints and the messages, and the site has to
store or send each. Only the final state, 0.6 MB, goes back to a worker. It was not built.

## Wrong guesses

- *The last results can use the idle cores.* A result did not get faster beyond two threads. The cause, probably the GIL between its kernels, was not traced.
- *Building the certificate chain is a large part of a handshake.* With a stored chain it took 4.5 ms at the server, as without.
- *120 releases raise the p95 by half.* That was [a single trial](release-priority.md#at-full-size). With A, three trials of seed 232 gave 1.13, 1.21 and 1.20 times, with a slowest status of 0.39 s.
  The releases were delivered after 77 to 87 s.
