# The preparation's CPU time

**Problem.** With [the sample](prepare-sampling.md), 3 million cells took 0.60 of release 0.4.0's CPU time for protein and 0.99 for RNA, against a
target of 0.5. Six threads kept 2.3 cores busy. In a profile of RNA, the second fit had 18%, and packing and unpacking rows 23%. The protein
profile was flat: its largest item, the two searches of an unsampled cell, had 17%.

## The second fit

Twelve of 1.2 million sampled cells were local, so the model was fitted again. That changes only the scales and the axes, which come from 111,000 model cells.

| Option | Verdict |
|---|---|
| Skip it if no model cell is local, which is exact | It would apply in a third of such datasets |
| Decide who is local in a pilot on the model cells | Two fits of the axes again, and the pilot misses small clones too |
| Skip it up to a share of local cells | A threshold without a reason |
| **Skip it up to the cells that one donor may have in the smallest shared meta-cell** | Five cells of one donor can be in the model and in a shared mean of any dataset, however unusual they are |

A dataset whose cells are all model cells has at least a whole local meta-cell, so it is fitted again as before. In one cohort, purity was 0.951
and the accuracy from RNA 0.941, with and without the second fit.

## Each change

On a busy Zen 4, so good to about 20%. All but the last give the same bytes in a dataset.

| Change | Before | After |
|---|---|---|
| Packing: a vectorised loop for the values' codes; ns a value | 3.5 | 2.0 |
| Unpacking: codes and escapes in one table | 2.9 | 2.1 |
| Byte planes before zstd: encoding; decoding | 4.0; 1.4 | 2.5; 1.2 |
| The sparse product on flat arrays: protein; RNA | 6.3; 5.5 to 7.5 | 3.3; 4.4 to 5.9 |
| The linkable genes in a file of their own, for the means and the noise; decodings of the sample | 2 | 1 |
| The assignment unpacks no sampled row; share of 3 million rows | 100% | 60% |
| Sums by meta-cell in sorted batches, on all threads; serial seconds | 3.6 | 0.3 |
| The six nearest landmarks from int32 instead of int64 keys | Not timed alone | 0.87 µs a cell |

| Tried | Result |
|---|---|
| The first two iterations of each fit of the axes on a quarter of the model cells | 2 s less. I took them for a warm-up, but the weak axes of subtypes have not converged after the others: one cohort's accuracy from RNA fell from 0.941 to 0.919. Reverted |
| A tree of 2-means boundaries for an unsampled cell's meta-cell (`experiments/key_tree.py`) | 0.76 instead of 1.2 µs, but the purity of rare types fell from 0.88 to 0.84 |
| Eight entries at a time in the sparse product; flat arrays in the transposed one | No gain |
| Huge pages | Within the noise |

## Result

Alternately on one thread, with the import, on cores that other jobs shared. **Only `tumour` meets the target.** The protein changes are within the noise of the earlier 0.60.

| 3 million cells, core-s | Now | 0.4.0 | Ratio of the means | GiB, now and 0.4.0 |
|---|---|---|---|---|
| Protein | 53, 52, 55 | 93, 93, 90 | 0.58 | 1.1, 1.4 |
| Protein with local cells (`tumour`) | 76, 77 | 162, 155 | 0.48 | 1.3, 2.1 |
| RNA with 5,000 genes | 116, 121, 110 | 164, 151, 145 | 0.76 | 1.5, 2.1 |

30 million protein cells took 408 core-s and 203 s on six threads, of which the import had 82, while other jobs used the other cores. A run of 30 million RNA cells
beside it, with their generation, did not end within 9 minutes.

**The use of the cores has not improved.** About 19 s of 3 million protein cells are serial: 2 for Python's imports, 2 for h5py's strings, which hold
the GIL, 1 for the check of unmeasured markers, 1.4 for appending segments, 8 for a dozen steps of the fit, and the flushes and the mirror's copy.

Against the commit before these changes, three `balanced` cohorts of 2 million cells differ in accuracy by +0.001, +0.003 and +0.008 from protein, and by -0.001,
+0.002 and +0.005 from RNA. The last two include the noise's equal weights.
In the two cohorts each of `balanced` and of 200 donors for which it was recorded, the mean recall over the types was up to 0.03 lower with the sample than with
every cell. Whether that is noise is open.

## Rare types with the sample

That question was measured with five cohorts of 2 million cells, three runs each (`experiments/sampled_accuracy.py --cells 2000000 --seeds 5 --runs 3`).
The entries are the sample minus every cell with the landmarks of 0.4.0, as mean and standard error over the cohorts. `rare` has six types of 0.01 to 0.1%.

| Cohort and side | Accuracy | Mean recall over the types | Recall of types under 0.1% | The same, cells outside the sample |
|---|---|---|---|---|
| `rare`, protein | +0.004 ± 0.005 | +0.011 ± 0.005 | +0.046 ± 0.020 (0.35 against 0.30) | +0.050 ± 0.020 |
| `rare`, RNA | -0.003 ± 0.001 | +0.004 ± 0.003 | +0.028 ± 0.014 (0.34 against 0.32) | +0.023 ± 0.010 |
| `balanced`, protein | -0.005 ± 0.003 | -0.002 ± 0.001 | | |
| `balanced`, RNA | +0.003 ± 0.002 | -0.006 ± 0.007 | | |

Rare types are not worse; the gain is probably that of the outliers' landmarks. The 0.03 appeared again in one of the ten cohorts from RNA (-0.033, while its accuracy rose by 0.007), and the other nine lie
between -0.005 and +0.013. That is the size of one small type that changes its partner, but I did not identify the type. No rule was changed.

An earlier comparison covers other cohorts. The sample changes the accuracy as follows, from protein to RNA / from RNA to protein, against a preparation of every cell under the default floor
(`python -m journal.experiments.sampled_accuracy DIR --cells 2000000`). A site of 30 million cells has the same sample, and 96% of its cells are outside it.
Single cohorts differ by up to 0.03, because a whole subtype can change its partner.

| Cohorts of 2 million cells | All cells | Cells outside the sample |
|---|---|---|
| 4 of `balanced` | -0.003 / +0.001 | -0.003 / 0.000 |
| 3 with 200 donors | +0.005 / -0.001 | +0.005 / -0.001 |
| 3 of `tumour` | +0.008 / +0.017 | +0.011 / +0.010 |

## The final measurements

No prepared byte changed for these. Every command now collects garbage less often, and the mirror's copy bypasses the page cache ([large-results.md](large-results.md)).
`benchmarks.prepare --threads 1 --repeats 3 --python NEW OLD`, with the import, at a load of about 100 on 32 cores:

| 3 million cells, core-s | Now | 0.4.0 | Ratio of the means | GiB, now and 0.4.0 |
|---|---|---|---|---|
| Protein | 41, 43, 47 | 84, 79, 78 | 0.55, missed | 1.1, 1.4 |
| Protein with local cells (`tumour`) | 61, 65, 64 | 133, 128, 130 | 0.48 | 1.3, 2.1 |
| RNA with 5,000 genes | 111, 97, 90 | 137, 127, 138 | 0.74, missed | 1.5, 2.1 |

| Cells and threads | Core-s with the import | Of that, the import | Wall s | GiB |
|---|---|---|---|---|
| 30 million protein, one thread; three runs side by side | 241, 227, 240 | 70, 56, 65 | 264, 254, 263 | 1.36 |
| 30 million protein, six threads | 421 | 90 | 201 | 1.49 |
| 24 million RNA, six threads | 1,051 | 310 | 605 | 1.93 |

**The target of 250 core-s is met on one thread, with 170 to 175.** The earlier 326 came from the threads: six nearly double the CPU time and save a quarter of the wall time. I suspect the GIL, because the
searches make about 100,000 short BLAS calls for 6 million cells, but did not trace it. Ten times the cells take 5.4 times the CPU time.

30 million RNA cells need 98 GB of disk, and 24 million were the most that fitted. Scaled to 30 million, they would take about 925 core-s without the import on six threads, against the
target of 750. One thread was not measured.

**What binds at 3 million cells** is the work that 0.4.0 did not have, and the sample of 1.2 million cells, which costs the same at any size. The import is a fifth of the protein time and 30% of the RNA time.
For RNA, no function has over 7%: the sparse products have 9%, packing and unpacking 11%, and zstd 7%. For protein, the searches' products have 11% and run at about 65 GFLOP/s.
Packing one donor's rows out of a block of 12 MB takes 6.4 instead of 2.6 ns a value; packing first and splitting afterwards would save about 3%, and was not built.
