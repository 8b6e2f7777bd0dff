# From one machine to 1,000

All machines had one core and 4 GiB, except the client. Their traffic passed through user-space tunnels on that same core.
Sites were behind 40 ms and 100 Mbit/s. Each figure is one burst unless two are given.

## Expected

With about 0.2 core-seconds of server time per run on loopback, one server for every 64 shards looked ample, and the
busiest site was expected to be the only bottleneck. 200 processes on one machine agreed: 300 small runs took 0.14
server core-seconds each, and an idle server with 120 sites used 1.6% of a core.

## Servers saturate first

| Machines | Servers | Runs | Runs per minute | p95 |
|---|---|---|---|---|
| 60 | 1 | 60 | 58 | 60 s |
| 60 | 3 | 60 | 85 | 37 s |
| 250 | 4 | 250 | 165 | 79 s |
| 250 | 12 | 250 | 332 | 34 s |

The clue was that uniform site popularity changed nothing with few servers (61 and 174 runs per minute), so the sites
were not the limit. A server finished one run a second. Its process took only 0.3 to 0.45 s of that; the rest of the
machine, mostly the network path, took the remainder. Every array crosses a server twice. At 250 machines the overload
also made heartbeats time out, which repeats rounds.

Two changes followed: one server for every 20 runs instead of 60, and at most 48 driven runs on a server instead of 96.
The second rows of each pair have both, and also half an hour of speed work on the sites and the solver, so their separate
gains were not measured. The cap is not reached at 20 runs a server.

Not built: sending summaries from sites straight to shards. It would remove a large part of a server's traffic, but
hospitals would have to allow connections to hundreds of hosts instead of a few.

## Hashing is uneven

At 1,000 machines and 48 servers, p95 was 47 to 49 s but the last run took 67 to 78 s. In the first burst, all of the 12
slowest runs belonged to one server, which had 31 runs; in the second, 9 of them belonged to one with 26. Rendezvous hashing
of random ids gave the busiest server 33 to 36 runs, against a mean of 21.

| Option | Result |
|---|---|
| Servers report their load, and ownership follows it | Not built: ownership would flap, and in a burst every report is stale |
| The client draws nonces until the run id ranks the next server in turn first | Chosen. Ownership stays a pure function of the id |

| Run ids | Busiest server | Runs per minute | Last run |
|---|---|---|---|
| Random | 36, 33 | 767, 900 | 78 s, 67 s |
| In turn | 21, 21 | 974, 1,023 | 62 s, 59 s |

Only the client changed between these rows. Separate clients, such as separate `run submit` commands, start at random
servers, so they are as uneven as before.

## What is left

Throughput per machine at 1,000 is 68% of that at 60; the target was 70%. Over its start and two bursts of about 21
runs, a server process used 52 to 79 core-seconds at 1,000 machines (in 7 minutes) and 17 to 23 at 250 (in 2 minutes). The difference grows with the cluster: heartbeats
with 400 sites, and three pulls for each of the 1,000 runs, because every server keeps the full run list. The next step is
to send a run's record only to its first few servers and to merge lists in the client. The machines also lost 10 to 40 s
each to their hosts (steal time) in that period.

## A silent lead is not a dead lead

The first run of 500,000 meta-cells took 198 s and was paused on the way. The lead sent its problem to seven scan shards,
its heartbeats were 1.4 s late, and the server abandoned the solve, three times. The abandoned solves kept computing on
shards that the server thought idle. Now a silent lead keeps its solve, a second attempt starts beside it, and a shard is
busy until it replies. Together with a final assignment in 16 instead of 32 dimensions, the run took 45 s.

## A check that had to be repeated

The first fault test on separate machines ran 35 faults, but one server's record was not copied before the machines were
shut down, so the checker could not judge it. The repetition, at b7846da, had 14 faults and a replaced machine,
and no violation.
