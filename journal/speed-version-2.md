# The burst of version 2 against version 1

**Problem.** The method, the preparation and the storage were rewritten, and each change was timed alone, on a loaded machine.
Their combined effect on the burst was unknown.

**Result.** The burst became slower: its p95 rose by a third, from 17.6 to 23.5 s, where the target was 5 s. One run alone takes
the same time, and uploads 22% less. [One cause](#the-structure-was-computed-for-every-run) explained the rise, and its fix
restored version 1's time.

## Method

Commits f719981 (version 1) and 27b2977 (version 2) ran alternately, three times each and without a warm-up, on an otherwise
idle virtual machine: 32 AMD EPYC vCPUs at 2.4 GHz, 125 GiB, Python 3.11.7, numpy 2.4.6, numba 0.68.1 and
`OPENBLAS_NUM_THREADS=1`. Each commit generated and prepared its own 14 full-size sites. A repeat was:

```sh
.venv/bin/python -m benchmarks.burst --directory DIR --seed 7
.venv/bin/fedmatch match --protein teaseq/protein.h5ad --rna teaseq/rna.h5ad --links teaseq/links.csv --output OUTPUT
.venv/bin/python -m benchmarks.burst --directory DIR --seed 7 --wide-area
```

No run failed a check. In version 1's second repeat, the vCPUs waited 109 s for the host, against 2 to 6 s in the other five.
That repeat is listed, and it is the median of no row for the loopback burst. Changes to the verdict and the preparation that
followed 27b2977 are not measured.

## Every repeat

| Measure | Version 1 | Version 2 | Version 2 / version 1, medians | Target |
|---|---|---|---|---|
| 40 runs at once, p95, s | 17.61, 23.41, 17.29 | 24.31, 23.49, 22.26 | **1.33** | 5, missed |
| p50, s | 9.99, 14.22, 10.15 | 14.47, 13.43, 13.41 | **1.32** | |
| One run alone, s | 3.04, 3.78, 2.89 | 3.18, 2.89, 2.95 | 0.97 | 1.2, missed |
| CPU per run, core-s | 8.62, 9.45, 8.66 | 9.24, 9.02, 8.75 | 1.04 | 3, missed |
| Of that, sites | 5.36, 5.81, 5.37 | 6.18, 6.01, 5.83 | **1.12** | |
| Shards | 3.10, 3.46, 3.13 | 2.91, 2.86, 2.78 | 0.91 | |
| Server | 0.16, 0.17, 0.16 | 0.16, 0.15, 0.14 | 0.94 | |
| Upload per site and run, MB | 7.11 | 5.53 | 0.78 | 6, met |
| Largest process (a site), MiB | 680, 689, 681 | 892, 863, 863 | **1.27** | |
| Accuracy: mean / worst run | 0.907 / 0.886 | 0.918 / **0.859** | | |
| A restarted site is ready, s | 1.34, 1.49, 1.38 | 1.87, 1.83, 1.99 | **1.36** | |
| A restarted server, s | 1.19, 1.53, 1.33 | 1.48, 1.34, 1.42 | 1.07 | |
| A restarted shard, s | 1.18, 1.29, 1.18 | 1.43, 1.44, 1.49 | **1.22** | |
| `fedmatch run status`, s | 0.30, 0.39, 0.28 | 0.43, 0.36, 0.31 | 1.20 | |
| `--wide-area`: p95, s | 21.46, 20.23, 21.22 | 24.81, 25.98, 23.71 | **1.17** | |
| p50, s | 12.18, 11.57, 12.00 | 14.05, 14.61, 14.03 | **1.17** | |
| One run alone, s | 5.45, 5.17, 5.39 | 4.69, 4.90, 4.79 | 0.89 | |
| CPU per run, core-s | 8.51, 8.01, 8.54 | 8.86, 9.08, 8.68 | 1.04 | |
| `fedmatch match` on `teaseq`, s | 5.19, 9.75, 4.65 | 5.29, 5.36, 5.03 | 1.02 | |
| Its user and system time, s | 10.6, 9.9, 9.7 | 12.1, 12.0, 11.5 | **1.21** | |
| Generating and preparing the 14 sites, once, core-s | 1,902 | 1,705 | 0.90 | |
| The cluster's directory after the first repeat, MiB | 4,224 | 10,428 | **2.47** | |

Bold marks the clear regressions. The two commits prepared their sites at the same time,
three sites at once with 10 threads each, in 648 and 561 s.

Version 2 alone, once each:

| `--seed` | p95, s | p50, s | One run alone, s | CPU per run, core-s | Largest process, MiB | Accuracy: mean / worst |
|---|---|---|---|---|---|---|
| 10 | 18.88 | 14.49 | 3.15 | 8.94 | 875 | 0.915 / 0.846 |
| 14 | 19.37 | 15.65 | 2.82 | 9.12 | 882 | 0.917 / 0.860 |
| 28 | 22.23 | 14.69 | 2.55 | 8.58 | 925 | 0.919 / 0.858 |

`benchmarks.prepare --threads 8` took 29.8 s: reading 8.3, projecting 7.3, denoising 4.3, partitioning 3.4, the graph 0.7 and
averaging 5.7.

## Where the time goes

The machine is not the limit: 40 runs of 9.0 core-seconds in 23.5 s occupy 15 of the 32 cores, where version 1 occupies 20.
The p95 follows the busiest site, at 1.0 to 1.2 s for each of its runs, against 0.9 s in version 1. The sites' CPU time rose by
12%, which explains only about a third of the difference.

A profile of version 2 alone, with `py-spy` on a loaded machine, sampled two sites of 2 million cells during 24 runs at once.
Both sites agreed within 2 points. Shares of the samples of active threads:

| Work | Share |
|---|---|
| The two passes over cells, on the site's pool of 8 threads | 65% |
| Of that: embedding the cells and meta-cells | 26% |
| Choosing and scoring each cell's pair | 27% |
| Reading the cell components and verifying each chunk's checksum, which version 1 did not do in a pass | 11% |
| The rounds' steps | 17% |
| Writing the result, with the search for candidates | 9% |

The verified reads are as large as the rise in the sites' CPU time, and the checksums are three quarters of them. A site had
3 to 4 active threads on average, and held the GIL for 24% of the time, so neither its threads nor the GIL were saturated.
The profile did not show the rest of the difference, because it omits threads that wait for a lock.

The disk space grew mainly because a site now keeps a second copy of each dataset.

## The structure was computed for every run

The graph, masses and populations of a dataset were cached by the dataset's object. Verified reads give each run its own
object, so each run computed them again, under one lock for the whole site. The benchmarks in one process share the object,
and never showed it. The key is now the content, with a lock for each entry.

With `--seed 7` on another machine of the same kind, and not alternating with version 1:

| Threads of a site | p95, s | CPU per run, core-s | Largest process, MiB |
|---|---|---|---|
| 8 (kept) | 17.2, 18.6 | 8.1, 8.6 | 766, 775 |
| 12 | 19.1 | 8.4 | 934 |
| 16 | 19.1 | 8.4 | 1,066 |

More threads gain nothing, so something serial still limits the busiest site; it was not traced. The method needs 4.2
core-seconds for 2 million cells a side in one process, half of what the cluster spends on a run.

Not tried: one pass over the cells instead of two; one checksum call for each read instead of one for each 256 KiB; several
processes at a site; and more than 16 open runs at a site, beyond which the busiest site's runs wait in a queue.
