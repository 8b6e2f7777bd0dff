# Who decides a run's outcome

## Problem

A cancellation can race with the last commit, on two servers at once, and a reported outcome must never change.

## First design

The protein site keeps the first proposal that it stores, the RNA site copies it, and after any start a site asks its
partner before it arbitrates. Working through it on paper showed a hole:

1. The protein site stores outcome A, which is on its way to the RNA site through a slow server.
2. The protein site loses its disk, restarts and asks its partner through another server. The partner has nothing yet.
3. The protein site stores B. Then A arrives at the RNA site.

Each site now keeps its first outcome, and they differ. Asking does not help, because the answer can be stale.

## Options

| Option | Result |
|---|---|
| Fence each copy with the arbiter's boot id | Closes the hole, but needs a fresh exchange before each copy, so gossip cannot carry outcomes |
| The RNA site alone decides | The same hole with the roles swapped |
| Stages, where the higher stage wins a merge | Chosen |

With stages, A at the RNA site is *copied* and beats B, which is only *decided* and was never reported. The protein site
adopts A. No extra message is needed, and any path that carries a record (a driver or a pull) moves the outcome forward.

The third stage, *settled*, exists for users: without it, `run wait` could return before the protein site knows of the
copy, and an immediate `site export` there would fail. It costs one round trip per run.

## Two settled outcomes

An outcome can be lost only if both sites lose their disks before the first has caught up and no server that knows it is
reachable. The first design stopped there, and the simulator skipped its liveness check for such runs. That hid a
permanent split: on a tie the stored outcome won, so two servers said `cancelled` and one `succeeded` for ever.

| Option | Result |
|---|---|
| A site that has started decides nothing until a majority of the servers has answered | A site cannot tell a restored backup from a restart, so every restart beside one surviving server would stall. A cancellation is on one server only, so a majority would not suffice either |
| A copy of each outcome in the mirror | Two more flushes for each run, and a backup restores the mirror too |
| `cancelled` always wins, or `succeeded` always does | Converges, but in half of the cases on the outcome that was reported second |
| The smaller `run_seconds` wins | Chosen. It restores the first outcome, up to the skew of the servers' clocks, and needs no new field that an older node would drop |

The order alone would have been a regression. The protein site advanced a received *copied* outcome to *settled* before
the merge, so a stale outcome could have tied with the reported one and won. A site now merges first and advances then.
Without the order, seed 49 of the simulator ends with different records.

## A cancellation while sites are down

It showed as `paused` until the site returned, and with both sites down it was refused, so the run later succeeded.

| Option | Result |
|---|---|
| A server reports `cancelled` as soon as it holds the request | A server that is cut off would report it for a run that another one has completed |
| A state `cancelling` | Earlier clients cannot decode it, and `run wait` still would not return |
| The remaining site settles alone | No help when both are down, and one lost disk can change the outcome |
| All servers confirm that they have neither the final commit nor an outcome, and then settle | Chosen. The client coordinates, because only it reaches all servers |

I expected the remaining race to be negligible: the protein site has decided on a failure that no server has stored, and
returns between the client's two phases. The simulator hit it in 3 of 12,000 seeds, without any lost disk. The RNA site now
copies a failure or refusal as `cancelled` if the record has a cancellation, which every path to it then adds.
