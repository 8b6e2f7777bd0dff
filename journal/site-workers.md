# Worker processes

[Remote workers](remote-workers.md) have since replaced the thread and the socket of each run.

**Problem.** On 32 cores, the busiest site of a burst used 3 while half the machine idled. Its threads spent their time
handing over the GIL.

## Design

| Option | Assessment |
|---|---|
| **A few long-lived workers, with a thread and a socket for each run** | Chosen. Closing the socket frees the run |
| One forked process for each run | The simplest failure handling, but each run would fault in its memory and read the dataset again |
| A fork server | Saves 1.5 s and 90 MiB for each worker, but is one more process that can hang |
| Workers that also write checkpoints and audit entries | Less serial time, but a stopped worker could hold a lock, or write after its replacement |

Only the first was built. Workers compute with the same class as a site without them, which is also the fallback while none
is ready. They load their kernels after the site has, so only one process compiles. The site waits for them before it
connects, because the runs that await a restarted site would otherwise all stay in its own process.

An erased dataset leaves a worker's memory because the worker is killed. That reuses the path of a crash, and also clears
freed heap pages.

## Gain

18 runs between two sites of about 650,000 cells and 60,000 meta-cells, on 6 shards, with 26 steps a run. The 32 cores had a
load average of 32 to 45 from other work, which limits the gain. Three alternating repeats:

| Workers | p95, s | A site's CPU time a run, ms | Context switches a run | Site, MiB |
|---|---|---|---|---|
| 0 | 8.2, 7.0, 8.0 | 505, 559, 494 | 3,800-5,800 | 452-466 |
| 4 | 6.9, 5.7, 7.6 | 490, 510, 468 | 2,200-3,500 | 1,029-1,068 |

Before the pass over the cells was fused, and with two results at once in each worker, the site took 2.1 GiB.

## The site process

Its CPU time for a run, at load averages of 57 to 94:

| State | ms |
|---|---|
| First version | 176-197 |
| Audit files opened outside the lock; one check of the withdrawals for each message; cached paths and struct fields | 134-158 |
| Mirrored files encoded once, and 12 steps instead of 26 | 99-121 |

The load fell between the first two rows, so **that gain is not established**. Encoding a result of 9 MB takes 3 to 11 ms,
which the second copy no longer pays. py-spy found the GIL held for 76 ms a run in the last state, including the time for
which a holder was preempted. **The target of 50 ms was not reached at this load.** The rest is flat:

| Part | ms a run |
|---|---|
| Event loop, TLS and framing | 26 |
| 14 record writes | 19 |
| Policy, schema and audit of 12 messages | 16 |
| 9 checkpoints | 15 |
| 22 calls of the worker | 8 |
| Storing the result | 6 |

- 3, 5 or 12 threads for steps changed neither the p95 nor the context switches.
- Signatures (1.6 ms) and the policy's text were suspects, but were already cached.
- The egress function still hashes each message itself, for 1.8 ms a run, so that the audit entry describes what left.
