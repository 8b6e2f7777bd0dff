# Wrong links passed if a panel repeats its markers

**Found by** an independent test of the method. With each antibody of `teaseq` split into two channels, 9 of 20 runs with
shuffled links succeeded.

**Cause.** The link test permuted single links. Two channels of one gene agree with each other under any gene, and nearly every
permutation separates them.

**Fix.** `method/shard/link_groups.py` averages redundant links first. I expected equal genes to be the whole problem, but pairs
that merely correlate at both sites pass as often. The table has the percentage that pass the p-value, on the populations of
the ten real datasets with noisy copies of each link, and 399 permutations. *Partial overlap* is the declared cases that succeeded before.

| Grouping | Wrong: one gene | Wrong: r = 0.93 | The same, triples | Wrong: r = 0.8 | Right: partial overlap |
|---|---|---|---|---|---|
| Average equal genes | 0 | 68 | 93 | 55 | 98 |
| Average from r = 0.9 | 2 | 2 | 2 | 55 | 98 |
| Average from r = 0.8 | 0 | 2 | 2 | 42 | 97 |
| Average only pairs, from r = 0.7 | 0 | 2 | 70 | 0 | 94 |
| Permute whole groups, from r = 0.7 | 2 | 2 | 0 | 0 | 85 |

A limit of 0.6 failed `codex_pancreas`, which has 11 links. The choice is 0.8, and 0.7 while over 14 groups remain. Merging down
to 0.5, also for the test of structure, lowered the succeeded partial overlaps from 59% to 43%.

On `teaseq` with split channels, 0 of 200 shuffled runs succeed, and 0 of 200 with split genes too. The right links succeed in both.

**Test.** `tests/method/test_link_groups.py`.

**Cost.** About 4% of the declared partial overlaps newly fail the link test. Pairs that correlate by less than 0.7 at both
sites still count as evidence, as the markers of one lineage do.
