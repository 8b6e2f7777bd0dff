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

## Limit

An outcome can be lost only if both sites lose their disks before the first has caught up and no server that knows it is
reachable.
