# Releases beside runs

**Problem.** 120 releases tripled the p95 of a burst. Their jobs also had a program of their own, with a second framing and a second
supervision of processes.

## One program for runs and jobs

A job is now a message to the [workers'](remote-workers.md) service, in a process that starts like any local worker.

| Option | Assessment |
|---|---|
| **Further local workers, which take no runs** | Chosen. A large job's niceness belongs to its thread, so its process can take the next one: 100 genes of 200,000 cells take 1.7 s instead of 3.6 to 4.0 |
| The workers that compute the runs | Not built. A job imports pandas and holds the GIL for long, which would delay steps and heartbeats. A one-core site has no such worker |
| Remote workers | Every kind reads annotations, the cell store or stored results, which stay on the site's machine |
| Pings as the sign of life | A job that is blocked on a disk would answer them. [CPU time](bugs/stopped-release-worker.md) remains the criterion |

At first, small and large jobs shared the idle worker of their dataset, and all queues counted as one backlog. Behind 20 large releases,
labels then took up to 1.2 s instead of 0.15, and one gene 2.5 s instead of 1.0. Both are separate again.

## Where a backlog costs

`benchmarks.disturbed_burst` on six cores: four sites of 20,000 meta-cells, and three releases for each run. Each ratio is the median of two
trials, on a machine whose other cores were busy, so a difference of 0.2 is noise.

| Change, each after the one above | Runs | p95 with releases, over that without |
|---|---|---|
| None | 40 | 1.74 |
| The sender holds a request for 5 s instead of 1 s, and queues 256 jobs instead of answering `busy` to the 17th | 40 | 1.41, and 1.66 in a third trial |
| A job gets its run's record, and a backlog has niceness 19 | 20 | 1.67 |
| Rejected: the site starts no job of a backlog while it has open runs | 20 | 1.58 |
| Rejected: it also waits 0.3 s to see whether a backlog follows | 20 | 1.18 and 1.26 |
| **Instead of both, the server relays four requests of a researcher at a time while it drives runs** | 40 | 1.27 |

The wrong guess was that the jobs' CPU time is the cost. With the jobs deferred, the first requests of 60 releases still took 1.0 core-s at the
server and 1.3 at the sites' own processes, which are the serial parts of a burst. A request exchanges the record with both
sites, fetches a key and asks the sender. Only the server can defer all of that. A gate at the site would also have delayed an atlas's
labels, which overlap its runs by design; the server's gate omits them, because a site requests at most four.

Two findings matter on a one-core site, which this benchmark does not show:

- Jobs had niceness 5 and the runs' results 10, so a release went before most of a run's work. A job now has 10, and a backlog 19.
- To find one record, each job read the site's whole log: a third of the samples of a marker profile's worker during a burst.

A job that nobody has polled for 30 s loses its turn, so the longer queue does not keep a site busy for a client that has gone.

## At full size

With 14 sites, one server and an idle 32-core machine, the one trial gave a p95 of 3.69 s against 2.42: 1.52 times, where the target is 1.5. The next
undisturbed burst took 2.79 s. The slowest status took 0.8 s. [Later trials](burst-idle-cores.md#wrong-guesses) gave 1.1 to 1.2 times.

What remains comes before the gate: each release opens a connection and asks for its run's status. On the six cores, 120 of these took 1.0 core-s at
the server, two thirds of it in TLS handshakes, and one server's loop already bounds the burst. Limiting a client's handshakes was not built, because it would
slow the burst's own submits over a long link. A backlog that arrives 2 s before the burst has paid this: on the six cores its ratio was 1.08, against 1.25.

## The rules and their cost in 0.5.0

These jobs read the cell store and the annotations, so they run in further local workers, which take no runs. A site starts one for each
queue in use, and keeps up to three for 30 s. One that uses no CPU time for the round deadline, at least 10 s, is killed.

New runs go first:

- A job has the CPU priority of a run's result. A large release, and any in a queue of four or more, has the lowest.
- While a server drives runs, it relays four requests of each researcher at a time. The others wait for up to 10 s.

120 releases that arrive with the burst raised its p95 from 2.4 to 3.7 s, and the slowest status took 0.8 s. They were delivered within 86 s
(`benchmarks.disturbed_burst --seed 232`, one server, one trial).
