# Five runs stalled after a power loss on 500 machines

- **Found by** [the scale test](../scale-machines.md#two-failures-of-a-tenth).
- **Cause**, inferred: two servers preferred different drivers for a repeated submit, and no site announced the merge.
- **Fix.** Sites announce it, and the period of the pull is random.
- **Test.** `test_run_that_two_servers_have_assigned_ends_without_a_periodic_pull` in
  `tests/simulator/cluster/test_ownership.py`.

## The repetition on one machine

`experiments/power_loss.py` ran 72 sites of 5,000 cells, 24 servers and 72 shards, in 23.5 GiB on 8 shared and saturated
cores, under 144 clients. In each trial, 3 servers and 8 shards failed at once for 50 s. The code was that before the
[change of admission](slow-partners.md).

| Failure | Runs | Runs that did not end | Slowest run, s |
|---|---|---|---|
| Killed, with connection resets | 765, 852, 828 | 0 | 95, 100, 82 |
| Silent, then killed | 762, 859, 757 | 0 | 113, 89, 108 |

All 4,823 runs succeeded, and the 20 slowest of each trial gave equal versions when repeated. The median was 16 to 20 s.
There was no trial without a failure, so the slowest runs do not separate the outage from queueing. This has a third of the
processes and a thirtieth of the rate of the original, so it does not prove that the stall is gone on 500 machines.

Two more trials at f436335, with the new admission, also ended all their runs: 828 after a kill, and 800 after a silent
failure. Their slowest took 119 and 94 s.
