# One catch-up rule

## Problem

An independent check of 0.2.0 found three wrong answers with one cause: a node answered before it had heard from any node
that held a confirmed write.

- A restored site that reached only the server which had missed a withdrawal sent the donor's data.
- Two servers confirmed a cancellation while the sites were down, and the third completed the run.
- An emptied server gave 6 of 15 lists without any run, and a restored one hid a removal.

Nine of the first ten tests in `tests/server/test_catch_up.py` fail on 0.2.0; the tenth checks availability.

## Options

| Write | Read | Result |
|---|---|---|
| One site and one server, or two servers (0.2.0) | One server that has heard one site | No intersection |
| Two of three servers | Two of three servers | Correct, but nothing runs on one surviving server, and every submit needs a second one |
| One site and one server, or all servers | Both sites and one server, or all servers | Correct, but with one site and one server down, no status could name the absent site |
| A majority of the two sites and three servers | At least half of them | Chosen |

The chosen rule adds no message to a healthy run: the driver and its two sites are a majority. A submit waits for its
second site, for at most 1 s. The price is that a cancellation with both sites and one server down is not confirmed.
Making the returning sites ask two servers instead would have fixed the reported case, but not its twin: sites that never
stopped, and reach only the third server.

Servers have no links to each other, so the client collects the quorum. Each reply names the nodes whose knowledge it
includes.

## Telling an intact disk from an old one

Treating every start as a restore needs no detection, but a restarted sole server could not list its runs while two sites
are down. A stamp that holds a file's status change time detects emptied directories and every copy. A site's cursor from
an unknown ledger also exposes a new machine with an old name.

I first let the stamp excuse a site from asking for its withdrawals. Review pointed out that a volume snapshot, the usual
hospital restore, keeps that time. A site now asks two of three servers at every start. With two servers, a withdrawal
needs both, so that a start needs only one.

Withdrawals had travelled only as notices in run records, so a dataset without runs had none, and the command never
learned whether a server had one. The command now posts the token itself. Requiring the steward's word after every restore
would be simpler, but would turn each disk replacement into a manual step.

## What I got wrong

| Assumption | Found by | Fix |
|---|---|---|
| A site counts if it has reported since the server's start | The fault check: 11 lists in a row lacked a run that the third server had confirmed | It counts while connected, or once all servers answer |
| A connected site's records are all stored | The fault check: a list 0.3 s after a full disk | Not after a failed pull |
| The servers' newest 150 runs contain the newest 150 | The fault check: 4 of 486 lists were one run short after a removal | The client asks for more if a server has cut off a needed run |
| Once all servers answer, a restored site may send | The fault check: two ledgers were corrupted 20 s after the restore | A second copy in the server's node directory; a restored site counts only servers that have lost none |
| Either site knows the outcome | The simulator, 3 seeds: the RNA site never learns that its copy was settled | It does not count for that stage without the protein site |
| Catching up takes under 10 s | A first `match` paused while its kernels compiled | A run pauses only if a needed server is absent |

One exception remains on purpose. With one server emptied and both sites down, the three servers together still answer,
from what the sites had sent the other two. Strictly, that misses a write which only the emptied server and the sites
held. Without it, such a cluster could list nothing.

## The cluster simulator

The first simulator chooses drivers freely, which suits the state machines but hides the scheduler and the API.
`tests/simulator/cluster` runs the production services on an event loop with a virtual clock, with greenlets for threads
and real ledgers. A seed costs about 2.4 s of CPU time, too much for the 5,000 seeds of the first, so both stay.

It also found that going from three servers to two copied nothing, and that replacing a dead sole server left the sites
without any known address. Its random schedules are weak against mutations: 25 seeds caught 2 of 7, because a violation
needs three particular nodes to fail in order. Each safeguard therefore has a fixed schedule that fails without it.
