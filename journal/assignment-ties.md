# Identical vectors in the auction

## Problem

Solves were 4 to 60 times slower on binarised markers and duplicate cells. The slow inputs have copies on one side and
distinct vectors on the other; with copies on both sides the loss was at most a factor of 2. Counters showed rescans: 742,000
instead of 23,000 for 8,000 rows, half of them identical. There are two causes.

- **As bidders**, copies have the same 24 candidates. After 24 bids all other copies are stale, and each is rescanned.
- **As targets**, copies fill a bidder's list. Its second best equals its best, so a bid raises one copy by epsilon.

## Options

CPU seconds on 8,000 rows of `skew_round0`, one run each. Without copies it takes 0.28 s.

| Design | Half identical, all matched | Each row 30 times | Each row 300 times |
|---|---|---|---|
| Before | 6.26 | 1.45 | 2.24 |
| Joint bids of a class | 0.22 | **5.26** | **5.06** |
| Joint bids, and a class as one target | 0.15 | 0.36 | 0.11 |

The first guess was that joint bids would suffice. They made many classes slower: the rescans moved to the reverse passes,
in which the copies are targets.

A joint bid scores all targets once, takes the best for the unmatched members, and prices all of the class's targets against
the best one that it leaves. As targets, the members of a class form a heap by dual, and scans see only its root. After a
pass, every member's dual drops to the root's and its partner's rises by as much, which keeps each pair's sum and all
constraints. This follows the known auction variants for similar persons and similar objects. The certificate is unchanged.

Not built: adding noise to the copies, which cannot exceed the tolerance of 1e-4 and so would hardly change their lists; and
a transportation solver with multiplicities, which would change the index, the coarse level and the pool.

A joint bid is a dense scan, so it pays only from some class size on. With a minimum of 16, rows repeated 8 and 15 times
took 0.64 and 1.05 s; with 8 they took 0.20 and 0.17 s, and with 4, 0.25 and 0.23 s. The minimum is 6.

## Result

CPU seconds in three alternating runs, at a load average of 30 to 45 on 32 cores:

| Input | Before | After |
|---|---|---|
| `skew_round2`, 60,000 rows, no copies | 1.18, 1.67, 1.77 | 1.65, 1.39, 1.19 |
| Each left row 5 times (no class) | 2.35, 3.13, 3.12 | 2.89, 2.89, 2.19 |
| 6 times | 2.05, 3.08, 3.04 | 2.09, 2.24, 1.74 |
| 15 times | 2.94, 4.64, 3.68 | 1.17, 2.02, 1.21 |
| 30 times | 5.52, 7.60, 6.08 | 1.94, 1.32, 1.22 |
| 300 times | 2.76, 3.90, 3.59 | 0.87, 0.81, 0.56 |
| Left rows binarised in 10 dimensions | 5.61, 6.71, 5.81 | 2.06, 1.36, 1.18 |
| `skew_round0`, 8,000 rows, no copies | 0.23, 0.25, 0.21 | 0.39, 0.26, 0.26 |
| Each left row 8 times | 0.53, 0.47, 0.43 | 0.35, 0.33, 0.21 |
| 15 times | 0.86, 0.77, 0.72 | 0.32, 0.28, 0.19 |
| 30 times | 1.62, 1.20, 1.47 | 0.25, 0.20, 0.14 |
| 300 times | 1.37, 1.29, 1.57 | 0.18, 0.16, 0.11 |
| Half of the left rows identical, all rows matched | 11.97, 12.23, 10.53 | 0.29, 0.24, 0.18 |

Inputs without copies give the same objective as before. Their best times rose by 3% to 6% (1.046 to 1.076 s, and 0.234 to
0.248 s), because every kernel call passes the class arrays. Near-copies that differ in any coordinate form no class.

2,400 random cases of up to 900 rows with copies agreed with scipy and passed a dense check of the duals; 1,000 of them used
only the exact fallback. 90 cases of up to 15,000 rows passed the check on every seventh row, and the slowest took 0.9 s.
