# Releases: pooling and transport

This is the design of version 1. [Labels](release-labels.md), [delivery](release-delivery.md) and the
[contributor floor](prepare-floors.md) have replaced parts of it.

## Problem

Label transfer and imputation move information between hospitals. The floor of 10 cells per meta-cell does not protect
a sparse gene: if one of ten cells expresses it, the mean is that cell's value over ten. A label column can be worse,
since a barcode or a rare diagnosis identifies a cell by its name alone.

## Options for genes

| Option | Verdict |
|---|---|
| Meta-cell means, suppressed below 10 contributors | With 10-cell meta-cells, only genes detected in every cell would survive. Not built |
| For each meta-cell, grow a neighbourhood until 10 cells contribute | The pools overlap. There are as many means as meta-cells, so solving the linear system returns the meta-cell means. Not built |
| Pool the matched meta-cells of a run | Two seeds give two pair sets, whose pools differ by single meta-cells. Not built |
| Runs of consecutive meta-cells in the partition's order | Disjoint, but a run crosses the top splits of the tree and joins unrelated types. Not built |
| Union-find over the neighbour graph, fixed per dataset and gene | Chosen |

Edges are visited by neighbour rank, so the pooling needs no floating point and is the same on every CPU. The first pass
joins two pools only if both miss a floor, which keeps pools small; the second attaches
the remainder to any neighbouring pool. The edge order ignores the values: joining expressing meta-cells first would
show which meta-cells are all zero.

The floor costs no accuracy. On `teaseq` the mean correlation with the measured genes is 0.2046 for plain meta-cell
means and 0.2351 for pool means; after one smoothing over the graph it is 0.2573 and 0.2591
(`experiments/release_variants.py`). Smoothing after pooling reads only pool means, so it reveals nothing more.

Three details came from asking how two releases could differ:

- **The floors are the dataset's actual minima, not the policy's.** A steward who raised the floor from 10 to 12 would
  otherwise publish a second pooling of the same cells.
- **Contributors are positive values, not nonzero ones.** In z-scored data a count of zero is a negative constant, and
  every cell would count.
- **Duplicated gene symbols are not summed.** A name selects one feature, so its spellings share one pooling.

## Labels

Treating each label as a 0/1 gene would let a small population merge into the large pool of its non-carrying neighbours
and vanish. Labels use the same kernel with one more rule: only meta-cells with the same majority label share a pool.
No matched cell of `teaseq` or `teaseq_shifted` lost its label to suppression.

The confidence is `match_score` times the label's share of the pool. Accuracy in the more confident half of `teaseq`
is 0.905 with it and 0.858 with `match_score` alone; on `teaseq_shifted`, 0.724 and 0.714.

A vote within the receiver's own meta-cell changed accuracy by -0.002 and +0.010 on `teaseq` (two versions of the
solver) and +0.030 on `teaseq_shifted`. It was left out, because it cannot return a type that is a minority of the
receiver's meta-cell, and `match_label` would no longer follow from `match_pair`.

## Transport

A release is not part of the run record: records are replicated to every server, and a release must not be stored
there. The client repeats one signed request; the server asks the sender, which answers with its progress or the
content, and passes the content to the receiver. No process keeps state that has to survive a crash, and a repetition
overwrites the receiver's file with the same content.

The sender computes in a child process at low priority. A thread would have been less code, but it would load pandas,
h5py and anndata into the serving site for good, and a reader that holds the GIL delays heartbeats. The child's start
is most of the 2 to 4 s that a release of 6,000 cells takes on a loaded machine.

## Removal by the steward

Deleting a run's files is not enough: the site would report a missing result and the server would replay it. The steward
cannot sign the researcher's tombstone, and the ledger can be lost and refilled from the servers. The marker is
therefore a file in the node directory, which survives the loss of the data directory.

## Swapped inputs

The test for MaxFuse's issue 14 expected swapped files to fail for lack of links. They succeeded with 17 links, because
CD4, CD19 and many other markers are named like their genes, and each side got the other's normalisation. `match` now
refuses a protein file that has over 1,000 features and more than the RNA file.
