# One rule for what a status may show

## Problem

The fault check with seed 503 reported statuses with fewer rounds than earlier ones, and a queued status of an ended run. Four scripts
then made a status go back on real processes, each 3 of 3 times:

| Schedule | Cause in 0.4.0 |
|---|---|
| A server restarts with a commit that only it holds | It hid the commit by a counter in memory, and replies from all servers counted as copies |
| A site and two servers hold a round; the servers stop and the site is emptied | The emptied site counted for "both sites have replied" |
| The same with an outcome | The same. The outcome was also shown when only the protein site and one server held it |
| A submit is repeated at restored sites | A write quorum needs no level, and its status was returned |

Rounds, notices, outcomes, cancellations and lists each had their own condition, five in all.

## Options

| Option | Result |
|---|---|
| Show all but the last commit, which both sites provably hold | Not monotonic: a reader without the owner sees one commit less, and subtracts again |
| Show only what a write quorum holds | One kind of quorum, and the reads of 0.4.0 suffice. But a paused run's last commit can never be confirmed while its site and one server are down, and that would block every list |
| Keep the smaller quorums, and count nodes from level 1 | Tolerates one lost disk. A server that has pulled an emptied site is at level 1 without the round (`empty_a_site_and_a_server_that_hold_a_round`) |
| **Keep them, and count nodes at level 2** | Holds while any of the three copies remains. `tests/replication/test_quorum.py` checks every combination of levels and losses for up to four servers |

No rule answers in both of these states and is right: (1) a site and a server are down and the other three hold a new round; (2) those
three have one down and two restarted. After (1), (2) may hide two lost disks. An offline hospital with a restarting server is common, so (2) is refused.

## How a server knows of copies

A list must not cost a request for each run. The first design trusted a record's origin: a settled outcome comes from a site. A
cancellation that the servers settle and a commit that two servers compute do not. Instead, a server remembers the progress in each site's
replies, and the cursor of its last pull, which proves every earlier change and survives restarts.

## Wrong guesses

- **That the replies of all servers have to be merged.** A status wrote the owner's commit to one site, and was then refused for the whole
  partition, although the other side was a quorum by itself. The client now falls back to the replies without the last round.
- **That a removal always gets its reply.** The simulator's checker took the new refusal for an unconfirmed write, and an unrelated expected
  failure passed. It now tells the two apart.
- **That random schedules would find the faults.** The first version, which drew the cut links and lost disks independently, needed about
  100 s for one planted fault. Aimed at the reporting nodes, 24 seeds find the four planted faults 4, 14, 9 and 18 times.

## Cost

No message or flush is added to a round. A simulated burst of 40 runs has 2,319 messages, against 2,418 in 0.4.0. In ten random
schedules, 67 of about 740 requests were refused, against 56; that preceded the fallback above. [Replication](../docs/replication.md#statuses)
lists the states. A client of 0.4.0 keeps its faults.

The simulator of the state machines has no client, so it does not model this rule.
