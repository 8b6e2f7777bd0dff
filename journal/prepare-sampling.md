# Preparing from a sample

**Problem.** 30 million protein cells took 955 core-s and 10.2 GiB, and reading their names alone took 7.9 GiB. The cell store had
made it slower still. A profile of 3 million protein cells on one loaded core gave 143 s: 37 for comparing each cell with 2,048 landmarks,
19 for the import, 17 for the averaging, 16 for the partition, 13 for the neighbour graphs and 12 for decoding the store five times.
A million RNA cells took 202 s, of which 47 were decoding.

**Roofline.** Exact float32 products reach 45 to 60 GFLOP/s on a shared core, and a sparse product is bound by the L2 cache at 6 ns a
value. An unsampled protein cell needs about 1,200 scores of 49 terms (2.3 µs), two decodings and one projection (0.6 µs), and
three writes and one SHA-256 of 180 bytes (0.5 µs). That is about 100 core-s for 30 million cells, without the import.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Which cells? | Those whose hash is below a threshold, so that row order has no effect. Small donors get a higher one | The first rows, or a random subset: meta-cells would depend on the file |
| Do the others enter the means? | No. Floors, noise, labels and releases then concern at most 1.5 million cells, and a wrong assignment discloses nothing | Admitting them would need the donor floor again for each meta-cell, and two more passes over all values |
| How are they marked? | As `is_duplicate`, which every reader already excludes | A new array: a new format makes every dataset of 0.4.0 unusable for new runs |
| Where is the sample? | Packed in a temporary file, also if it is the whole source | In memory: 3,000 genes a cell are 29 GB. Filtering the store: five full decodings |
| Stored order | Runs sorted by meta-cell, and then one merge for each array by precomputed indices | Buckets of meta-cells: one of empty or identical cells has no bound |
| Resuming | The runs and the fit are files named after their checksums, so they need no flush | Resuming inside the import: its hashes have no serialisable state, and it is a third of the time |

What a killed command keeps is valid only with the tombstones that the site had at its start. That covers a withdrawal
*during* the preparation, which a deletion at the withdrawal would miss, because the directory is locked then.

## Finding an unsampled cell's meta-cell

Purity is the share of a cell's meta-cell that has its type; a million `balanced` cells in 10,000 meta-cells, a fifth sampled.

| Search | Protein purity | Accuracy, protein / RNA |
|---|---|---|
| No sample | 0.928 | 0.928 / 0.970 |
| Nearest plain centroid, as in the prototype | 0.915 | 0.909 / 0.962 |
| Denoise the cell first, and compare it with denoised centroids | 0.925 | See below |

A centroid of 20 cells is too noisy to compare with a raw cell. Searching each mixed lineage with its own donor offsets took
38 s for `tumour`, which has four; now 32 clusters select one lineage, and only that is searched.
Where donors differ strongly, the local surplus of a donor attracts that donor's unsampled cells: 36% local against 19% in a small test
cohort. On `tumour` the two shares differ by at most 3 points.

## Rare types

I expected the sample to lose rare types, and planned to sample by density. With six types of 0.01 to 0.1%, the first version did lower their
recall, from 0.27 / 0.17 to 0.18 / 0.13. But their purity was the same with every cell sampled. The cause was older: a type of
0.01% has 8 of the 81,920 smoothed cells, gets no landmark, and is moved three quarters of the way into another type.

| Landmarks, for 1.2 million protein cells | Core-s | Purity | Of rare types |
|---|---|---|---|
| 0.4.0: exact graph, all 2,048 compared | 14.4 | 0.9315 | 0.57 |
| 64 centres, each landmark listed under 4 | 7.7 | 0.9297 | 0.50 |
| The same under 8 | 8.8 | 0.9311 | 0.50 |
| 128 centres under 4 | 8.4 | 0.9275 | 0.52 |
| 64 under 4, and the graph on 20 of 80 tiles | 3.8 | 0.9293 | 0.51 |
| 128 under 8, and the graph on 10 tiles | 3.2 | 0.9297 | 0.49 |
| 64 under 4, and 512 further landmarks from the farthest 2% of the cells | 9.7 | 0.9304 | **0.84** |

The choice is 112 centres under 8, 12 tiles, and the further landmarks. The recall in a run rises much less than the purity,
because a run samples 4,000 meta-cells and has 64 populations.

## Each change's gain

Seconds of the profile above, each for its own step. The load varied, so they are good to about 20%.

| Change | Before | After |
|---|---|---|
| Two-level search of landmarks, for all 3 million cells | 37 | 4 |
| Regions, meta-cells and averaging on the sample, with the new assignment and sort | 40 | 12 + 11 |
| Smoothing on 12 tiles, with the outliers' landmarks | 7.9 | 2.8 |
| The meta-cell graph on 32 tiles, not 64 | 3.9 | 2.3 |
| Names: one read, and sorted hashes instead of Arrow's hash table | 10.0 | 2.2 |
| A kernel for expanding sparse rows | 5.8 | 0.4 |
| Whitening with a constant width | 420 ns a cell | 98 |
| One byte for a count before zstd, a million RNA cells: encoding; one decoding | 10; 6.5 | 4.2; 2.3 |
| No source hash, a million RNA cells | 2.9 | 0 |
| With local cells: no graph after the first fit | 6 | 0 |

The store shrank from 1.2 to 0.85 bytes a count. Arrow's allocator reserved 1 GiB of a data segment limit; the command now selects the system's.
Keeping the model cells packed saved another 0.3 GiB.

**No gain:** sums in a local array in the sparse products (6.3 against 6.9 ns) and in the move to landmarks; a constant length in the
partition's dot product, which was 60% slower; smaller BLAS tiles. Halving the sample would save only 5 of 56 s at 3 million cells, because an
unsampled cell costs half as much as a sampled one.

## Result

These are the first figures. [The later changes](prepare-speed.md) have the current ones.

Core-seconds of `site prepare` with the import, alternately with 0.4.0 on one thread, while other jobs used most of the 32 cores. The
first repetition shared its core with another job.

| Cells | 0.4.0 | Now | Ratio of the later repetitions | GiB, 0.4.0 and now |
|---|---|---|---|---|
| 3 million protein | 85, 70, 69 | 50, 42, 41 | 0.60 | 1.4, 0.9 |
| 3 million protein, `tumour` | 132, 119, 122 | 68, 55, 55 | 0.46 | 2.1, 1.1 |
| 3 million RNA | 123, 122 | 153, 121 | 0.99 | 2.1, 1.5 |
| 30 million protein, 6 threads, limit 3 GiB | | 466, of which 86 import | | 1.7 |
| 10 million RNA, the same | | 446, of which 120 import | | 1.7 |

The first version, without the changes to the landmarks and graphs, had ratios of 0.81 and 0.83 for protein. 16 million protein cells took
187 core-s on 4 threads of another machine, so much of the 466 may be contention.

**The targets that are missed** are half of 0.4.0 for `balanced` protein and for RNA, 250 core-s for 30 million protein cells, and 750 for
RNA, which would take about 1,100. The RNA sample had 12 local cells, where the whole dataset had none, so it was fitted twice. That takes a quarter
of the time, and the import into the store, which 0.4.0 lacks, a fifth. I kept the second fit, because skipping it for few cells would
let them shape shared values. A test of 100 million cells was stopped after 13 minutes, before it had a dataset.

Accuracy under the default floor, for 1.5 million cells in 30,000 meta-cells with 40% sampled; three cohorts of four runs each, protein / RNA
(`experiments/sampled_accuracy.py`):

| Cohort | Every cell, as in 0.4.0 | Sample | Recall of types under 0.15%: every cell | Sample |
|---|---|---|---|---|
| `balanced` | 0.928 / 0.952 | 0.925 / 0.946 | | |
| 200 donors | 0.923 / 0.947 | 0.922 / 0.943 | | |
| Six rare types | 0.915 / 0.945 | 0.922 / 0.948 | 0.25 / 0.22 | 0.29 / 0.24 |
| `tumour` | 0.762 / 0.827 | 0.751 / 0.837 | 0.15 / 0.47 | 0.22 / 0.45 |

The mean difference is -0.001. Four of the eight exceed 0.005: -0.006, -0.011, +0.007 and
+0.009. A single `tumour` cohort differs by up to 0.05 either way, because whole subtypes change their partner. Accuracy was not measured
with less than a fifth of the cells sampled.

## Privacy

With 70% of the cells sampled in every preparation, 36% of the changed labels were at one of ten edits, where the limit is a third.
I suspected the sample, but the cause was the test's set-up, which also lowered the number of meta-cells. Each row has 1,000
trials (`experiments/sampled_label_edits.py`):

| Cells | Sampled | Meta-cells | Changed labels at an edit | Share | Trials over the limit |
|---|---|---|---|---|---|
| 3,200 | All | 312 | 8.7 of 34.5 | 0.256 | 5% |
| 3,200 | 2,240 | 224 | 8.6 of 26.2 | 0.335 | 42% |
| 2,240 | All | 222 | 8.8 of 26.0 | 0.346 | 53% |
| 4,576 | 3,200 | 308 | 8.7 of 34.5 | 0.256 | 6% |
| 32,000 | 3,200 | 312 | 8.7 of 34.8 | 0.254 | 5% |

A real sample has twice the cells that the requested meta-cells need, so it lowers their number only if most cells stay local. A test now
holds that rule. `experiments/sampled_privacy.py` runs all of `tests/privacy` with a sample and a cohort that is larger by as much. It found two more things:

- A gene of pure noise counted as usable, because the share that chance explains was computed from all cells. That is fixed.
- About 1% of a clone's unsampled cells join a shared meta-cell; none of its sampled cells did, in 16 cohorts. They enter no
  mean and no label, only the catalog's number of shared cells, so the test counts contributing cells.

With the plugin, the test that sets its own sample fails its set-up, and one expected failure passes.
