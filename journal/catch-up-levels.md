# Two levels of catch-up, held in memory

## Problem

Random faults had changed no outcome in 2,522 runs, but directed ones did. A stamp let a disk certify itself, which a volume
snapshot, a damaged write-ahead log and a rebuilt machine all defeat. A heartbeat within 3 s made a site a witness. And
catalogs, removals and policy edits had no version. The `bug-*.md` entries that link here have the cases, and
[replication](../docs/replication.md#the-catch-up-rule) has the rule.

## Options

| Option | Result |
|---|---|
| Better stamps, shorter timers | A snapshot restores any marker, and a suspension outlasts any timer |
| Majorities of the five holders | Two servers and one site can confirm a write, and no node pulls from server to server |
| A node counts once it has pulled all peers; reads need a server and both sites, or all servers and one site | Safe, but one server down and one restarted site stops runs |
| **Two levels** | An exhaustive model of one write found no stale answer in 297 million states with up to two lost copies. With three, which is every copy, it finds one |

For withdrawals, keeping the stored list of sites that a server vouches for would have spared the steward a confirmation after
a restore and a restart of the servers. It was dropped, because a server's snapshot has that list too. Instead, a site stamps all
three of its directories, so that one which has kept any of them needs no steward.

## Wrong guesses

- **Resetting every level at a change of servers** made one server's death during the change stop its runs. Sites now keep theirs.
- **Not counting a lone site for an unsettled cancellation** prevented every cancellation with one site down and one server
  restarted. Such a status now needs a reply from every server, at any level.
- **Passing on configured site names** made a misspelling permanent.
- **Two read quorums always agree on the rounds.** The simulator's third seed split the sites and the servers, and one side
  lacked the last commit. That took [a further condition](bugs/partition-hides-round.md).

## Evidence

The cluster simulator now has snapshots with valid stamps, rebuilt servers, suspensions, single cut links and up to two lost
disks, and allows no delay for a confirmed request or an outcome. It found no violation in 285 seeds. With release 0.3.0 it found
one in 40, so the fixed schedules of `test_safeguards.py`, each of which fails under one mutation, are the stronger check.

Three reduced runs of the fault check, with 4 to 6 sites, had no violation in 237 faults and 666 runs. They preceded the change
that lets sites keep their levels.

## Cost

Availability is in the table of the rule. The main losses: no submit with a site and a server down, no cancellation with both
sites down, no first start without every server, and no list until each known site has connected.

Three servers and two sites of 4,000 cells on one shared machine, alternately, three times each:

| | 0.3.0 | With the levels |
|---|---|---|
| Median status, ms | 1.3, 1.1, 1.0 | 6.5, 5.9, 3.9 |
| Median `plan_run`, ms | 3.9, 4.2, 4.0 | 30, 29, 27 |
| From stopping a site to a new run's first round, s | 2.5, 2.6, 2.0 | 3.2, 2.8, 2.0 |
| The same for all nodes, s | 2.3, 2.6, 2.4 | 4.2, 2.9, 2.2 |

The second column also has the other changes since that release. Nothing was measured with hundreds of sites.

## The loss of every confirming copy

A submit that a server and both sites confirm is unknown if all three lose their disks while the other servers are down
(`test_submit_survives_the_loss_of_all_three_confirming_copies`, an `xfail`). Afterwards every disk and every process is in
the state of a history without that submit, so no rule can answer differently in the two. A site already announces a new
run to every connected server before it replies. Only a confirmation by all five holders would add copies; it would refuse
every submit while one node is down, and the loss of five disks would remain.

The same holds for a policy edit at a stopped site that then reverts, and for a withdrawal after snapshots of the site and all
its servers. `tests/simulator/cluster/test_restrictions.py` has each as an `xfail`, beside a passing case with one more copy.
