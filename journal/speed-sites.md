# CPU time and memory at the sites

**Problem.** In a profile of one run, the passes over cells took 2.7 of 6.9 core-seconds, on one thread a site. In the
burst, `perf` put 25% of the sites' time in the kernel, and the busiest site peaked at 947 MiB, or at 1,282 MiB with
16 runs of `--sample-size all`. Conditions are in `speed-roofline.md`. Unless a row says otherwise it is one measurement
of each variant on a loaded machine, so differences below about 20% in time are not established. No change here
alters a result's bytes.

## Kernels

Nanoseconds a cell for the embedding, best of 30:

| Shape | Time |
|---|---|
| One loop over cells that converts, multiplies and normalises | 113 |
| The same with aligned loadings | 112 |
| One loop per step over a meta-cell's cells, unaligned | 96 |
| **The same with aligned loadings and output** | 58 |
| Four cells at a time, 5 or 10 terms a pass | 68, 88 |
| Cells in the vector lanes, with two transpositions | 67 |
| All 50 terms in one pass | 768: it is not vectorised |

Neither alignment nor separate loops gain much alone. With the same treatment of the choice of pairs, and a sort of
distinct keys instead of an insertion kernel for the exemplars, the finish of two sites fell from 2.1 to 1.0 s. The
parts that were not changed ran 1.2-1.5 times faster in that second profile too, so the true gain is smaller than that.

## Threads and the GIL

Chunks of cells go to one first-in, first-out pool that all runs of a site share. Median of 4, for 2.8 million cells:

| Meta-cells in a chunk | 1 thread: wall s | 8 threads: wall s | CPU s | Context switches |
|---|---|---|---|---|
| 128 | 0.95 | 1.34 | 2.42 | 39,000 |
| 512 | 0.87 | 0.42 | 1.33 | 10,000 |
| 2,048 | 0.91 | 0.18 | 0.95 | 790 |

The guess was that chunks should fit in the L2 cache. That gains nothing, and eight threads are then slower than one,
because each of the numpy calls of a chunk hands over the GIL. A chunk now has 80,000 cells, whatever the meta-cells' size.

## Page faults

Half of the sites' kernel time, and 53% of the shards' whole time early in a burst with `all`, was the zeroing of new pages.

| Change | Effect |
|---|---|
| One malloc arena, no mmap below 32 MiB, trim above 256 MiB | Sites' system time 1.19 to 0.51 s a run; peak 947 to 843 MiB |
| Trim above 64 MiB instead of 128 | Worse: shards' system time with `all` 2.9 to 5.7 s a run |
| Trim above 512 MiB, and no `madvise` for huge pages in numpy | 5.7 to 0.3 s. These two were not measured apart |

The cost is that an idle node keeps up to 512 MiB of freed heap. A first touch of memory is unusually slow on this virtual
machine, so the gain may be smaller on others.

## Peak memory with 16 runs of `--sample-size all` at one site

| Change | Effect |
|---|---|
| The server drops score blocks before the solve | Server 491 to 289 MiB |
| A summary's temporaries are freed before the solve | 27 to 18 MiB in each waiting run |
| With that, 4 instead of 8 steps at once | Site 1,282 to 1,208 MiB, of which 244 are mapped cell components |
| `madvise(MADV_DONTNEED)` on the cell components after each chunk | Removes those 244 MiB, for 0.02 s a pass (0.19 to 0.21 s) |

The last one lowers the resident set and not the machine's memory use: the pages stay in the page cache, which the
kernel could already reclaim. A new mapping for each chunk (0.19 s against 0.14 s in its own comparison) and
`np.fromfile` (0.16 s) were rejected, because they open the file by its path again, after it was verified.

Afterwards the largest process had 852 MiB in a burst of 40 runs with `all`, and 616-676 MiB in the default burst.

## Export

An h5ad file of 3 million cells with a label and ten genes has 918 MB, and its time was mostly first touches of memory
and of the page cache. Without huge pages it fell from 15.2 to 9.6 s. The embedding is now written in input order at
once, which saves a copy of 384 MB. One malloc arena did not help here (8.3 s without, 15.0 s with, during a burst).

**The target of 5 s is missed** at a load average of 25: without releases, h5ad took 7.2-9.4 s, Parquet 6.3-6.6 s and CSV
5.4-7.0 s. For h5ad, 4.1 s are h5py writing 615 MB and 1.8 s are imports. For CSV, 1.8 s are the writer, 1.5 s the check
for spreadsheet formulas and 1.5 s imports.

## The demo

On two cores, with the kernels of preparation and simulation still to compile, 600,000 cells a site took 75 s and
117 core-seconds. 400,000 took 80 s, on cores shared with other work, and 81 core-seconds. The smaller size was chosen
for its margin on slower machines.

## Not built

- Fewer round trips. The acknowledgement already carries the next round's first step, and the next request carries the
  commit notice. Folding the two PLS exchanges into one would change the method, and save 10 of 37 round trips.
- 8-bit scores. Summaries are already 8-bit, and the upload is 7.1 of the allowed 12 MB.
