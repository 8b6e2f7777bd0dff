# Pruning scans by block or by single target

Version 0.3.0 replaced parts of this design; see [a faster lead shard](assignment-speed.md).

**Problem.** With only whole blocks pruned, the certificate of `skew_round2` scored 27% of all pairs, and that of the
30-dimensional `skew_round0` 68%. Scans were three quarters of a solve. Conditions are in `assignment-kernel.md`.

## Share of pairs that each exact bound leaves

Computed in numpy from final duals, for sampled queries.

| Bound | Queries that share a selection | skew_round2 | Its 8,000 sample | skew_round0 |
|---|---|---|---|---|
| Block radius, group centroid | 4 | 27% | 60% | 68% |
| Block radius, centroid of 64 queries | 4 | 24% | 55% | 62% |
| Each target's own radius, whole blocks kept | 4 | 21% | 50% | 57% |
| Each target's own radius, single targets kept | 4 | 4.1% | 14% | 14% |
| The same, centroid of 64 queries | 64 | 8.4% | 29% | 25% |
| Cone around the queries' centroid; needs no target index | 64 | 22% | 55% | 62% |

A block's best score and its largest radius rarely belong to the same target, which is why single targets prune so much
better. They have to be gathered into blocks, though, and that pays only when 64 queries share them. The built scan
uses the group centroid and selects 11-12%, 31-33% and 27-30%.

## Both designs, built

CPU milliseconds of a whole solve, best and worst of three alternating runs, with the same tile kernel and auction. The
block design (radius x 5/16 in candidate scans) is `experiments/assignment_block_scan.py`.

| Input | Single targets | Blocks | No pruning |
|---|---|---|---|
| skew_round2 | 766-1,317 | 776-1,081 | 4,690-5,170 |
| skew_round0 | 4,991-6,261 | 4,325-5,431 | |
| skew_round2, 8,000 | 44-70 | 57-80 | 95-145 |
| bal_round4, 8,000 | 38-40 | 34-37 | 103-110 |
| skew_round0, 8,000 | 82-112 | 79-106 | 189-234 |
| 8,000 rows twice x 8,000 | 104-106 | 119-124 | 223-278 |
| Equal cluster sizes, 60,000 | 1,102-1,657 | 864-1,004 | |
| 200,000 | 4,795-5,386 | 4,371-5,838 | |

"No pruning" still gathers, so a plain dense scan would be faster than that column.

**The expected factor of two did not appear.** Selection and gathering take back what they save: in a profile of
`skew_round2` the scoring of gathered targets was 20%, the pass that evaluates the bound 10%, gathering 8% and compaction
4%. Per-target estimates also miss more candidates at the same scale (below), and a rescan of one row shares its
selection with nobody. The two designs are level on partial matchings, and blocks win on long auction tails.
Single targets were kept for the runs' usual case, and because the last change below came after this table. It is a
close decision. A hybrid (blocks for candidates, single targets for the certificate) is untested and would need both.

## Each change by itself

| Change | Effect |
|---|---|
| Estimated instead of exact bound in candidate scans (9/16) | skew_round2 983-1,483 to 766-1,317 ms; its sample 53-78 to 44-70 |
| Radius x 5/16, 6/16 or 7/16 | The first certificate of skew_round2 fails, and a second costs more than was saved |
| Radius x 8/16 | As fast as 9/16, but it needs a repair on some 8,000-row inputs |
| Seeds: best target of each of 512 lanes, instead of the 8 best blocks | No clear gain; it removed the search for the best blocks |
| A second, cheap pass that tightens the cutoffs first | None or slower: skew_round0 scans 2.4 to 3.0-3.9 s. Loose cutoffs were a wrong guess |
| Groups of 128, 192, 256 or 384 queries | Within the noise; 128 selects 7-9% fewer targets than 256 |
| Estimates test a block at its smallest radius | skew_round2 722 to 646 ms; skew_round0 3,765 to 3,208; 1-6% at 8,000; one more repair in 12 inputs |

## Roofline

`skew_round2` scores about 22% of its pairs over three full scans: 12e9 multiply-adds, or 0.075 s at the int16 peak.
The solve takes 0.65 s at best, so it is nine times above that bound and below two ideal dense scans (0.70 s). The tile
kernel is 40% of the time, half of which evaluates bounds. The rest is scalar work per target and per bid.
