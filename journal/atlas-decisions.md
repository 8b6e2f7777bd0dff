# The decisions of an atlas

## Problem

Independent tests of 0.5.0 found, without any fault, a [cancellation that replaced a success](bugs/atlas-cancel-changes-outcome.md)
and [two versions with one number](bugs/concurrent-updates-fork-atlas.md). A run has a site that decides its outcome. An atlas had
nobody: commands were unconditional writes, and every reader ranked what it found. Its state was also derived in four places from
the sites' latest reports, so it could go back, change, or wait for something that could never come.

## Options for the decision

| Option | Result |
|---|---|
| A pure function of the runs' outcomes and the commands | It cannot exclude that an absent site has finished, and cannot choose between two successors |
| One vote for each server | Three rivals split three ways, and a server with a lost disk votes twice |
| Report a value if a read after its confirmation shows no rival | Blocks for good once two rivals are stored |
| The same, and otherwise go on to a second round | Unsafe: a client that had read the empty slot can write a higher value later. `tests/atlas/test_proposals.py` refutes it |
| **Rounds of proposals, decided at a lead of two rounds** | Chosen. Servers and sites only merge a set, so the catch-up rule and changes of servers need nothing new |

A version has three slots: its start, its outcome or successor, and its successor or removal after an outcome. An update of an
unfinished version competes with its end in one slot. With two independent slots, it could keep runs that a cancellation is ending.

- **The commands of 0.5.0 remain what sites act on.** A client writes them together with the decision, so the egress and a site of
  0.5.0 need to understand no proposal.
- **A successor starts in a write of its own,** after the decision for it is confirmed. Otherwise a lost disk could leave two
  active versions. Its record is stored before it is proposed, so that any client can complete the update.
- **A first version holds its own proposals,** and so does the first after a removal, because the removed version's sites may have left.
- **A status completes any open decision.** If it cannot, it shows the earlier state only while every proposal is in round 1.
  A later round may already have been reported.
- **The client verifies the signatures of what it adopts.** A server could otherwise have it sign a removal.
- **The header says whether a version needs a decision.** A node of 0.5.0 drops appended fields, so a flag outside the signed bytes
  would let a losing version return as one that has started. Such nodes get no new version, and confirm nothing.

The marks of 0.5.0 are not converted. The first status proposes the outcome that they imply, and shows it also without a quorum.

## Options for the progress

| Option | Result |
|---|---|
| Show what most of the replying servers hold | Goes back: the next majority can share only one server with this one |
| Copy the progress to the sites | A site must not learn the failures of other pairs |
| **Merge the replies, and write the result back unless most servers hold it** | Chosen. If both sites of a run have been absent since most servers started, it is `unknown` |

A run whose labels arrive just as a donor is withdrawn can be shown as failed and then as succeeded. The version's outcome stays.

## Costs

**Availability.** The quorums are those of 0.5.0, but more needs them.

- An end that no client has seen stays `paused` until a write quorum decides it. 0.5.0 refused that status.
- A client that stops in the second half of a decision leaves the status unavailable until a write quorum answers.
- A repeated submission or cancellation needs its sites again, because a remembered copy no longer counts.
- During an upgrade, every atlas command needs an upgraded client and most of its servers upgraded. A write also needs half of the
  sites upgraded, or three servers and one site. Ordinary runs are unaffected.

**Requests.** Without rivals, a cancellation or an end takes three confirmed writes of two requests each, a submission four, and an
update five. Each took one before.

**Time.** `python -m benchmarks.atlas` with 6 sites of 5,000 cells and three servers, four times in turn, on four cores of a machine
with a load of 30 to 75. The exports were equal.

| Seconds until | Before | After |
|---|---|---|
| The submission returns | 0.3 to 0.4 | 0.6 to 0.7 |
| The atlas has succeeded | 4.8, 5.9, 6.2, 6.7 | 5.8, 7.2, 7.3, 7.6 |

The servers' CPU time rose from 0.15 to 0.19 s for each run to 0.22 to 0.26 s. With a record of 2,500 runs, a server needs 0.2 to
0.3 s to merge and index one proposal. A whole atlas of that size was not timed again.

**Storage.** The record of a version that loses, or whose command stops before its proposal, stays at the servers and sites.

## Checks

- `tests/atlas/test_proposals.py` searches all interleavings of two clients up to round 4, and refutes two shorter protocols. A
  separate model with three clients (338,735 states) found no violation of `choose_proposal` either.
- The simulator's `--atlases` lets two clients send random commands to one name, under its faults and changes of servers. The code
  before this change violated a promise in 9 of 20 seeds: lost updates, a forked version, a success that became a cancellation,
  runs that went back, and a version that failed. The new code did so in none of 229 seeds, with 194 lost disks and 135 completed changes of servers.
- The fault check's cluster `atlases` has the same two clients. With 24 and 100 faults on real processes, their 212 replies had no violation.

## Open

A submission does not wait for every absent site, so it can reuse a name whose only remaining copies are at such sites. When they
return, the higher version hides the other atlas. Waiting would let one site that has never connected block every new atlas.

From the code, without a test: a submission that stops after its first proposal blocks its name until its sites return or are
retired. A site that is restored with earlier annotations fails an unfinished version, which an update then completes.
