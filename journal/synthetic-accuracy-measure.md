# The accuracy measure

## Problem

The method's defaults were first tuned and scored on the same inputs, one run each. Accuracy work needs a measure that
shows overfitting, separates a gain from run noise, and says how much is left to gain.

## In process, on cached prepared data

Running `fedmatch match` for each case would prepare the data and start four kinds of process every time. The benchmark
calls the same preparation and matching code in one process and caches prepared datasets under a digest of the code
that generates and prepares them. Raw files are deleted at once, because a million RNA cells take 2 GB. On one simulated
input both paths gave the same dataset digests.

## One run is not a measurement

That comparison first looked like a bug: `fedmatch match` scored 0.674 and the benchmark 0.770. The cause was the slot
order. Ten run seeds on those datasets (`balanced`, seed 1, 20,000 cells) gave nine results from 0.757 to 0.771 and one
of 0.669; three further seeds of `fedmatch match` gave 0.768 to 0.772. The starting method has more than one fixed
point, and the slot order can select between them. Over three seeds the range of accuracy averaged 0.10 in `weak` and
0.005 to 0.03 elsewhere, which is as large as the 0.02 allowed for sorted or rescaled input. Small cases therefore
average three run seeds and print their range.

## The ceiling

A weak ceiling flatters the method, because targets are stated as a share of the gap to it. The first version used 16
components, as the method does. Its rare-type recall was 0.45, while the rare types' RNA meta-cells were 0.89 pure in
seed 1, so meta-cells were not the limit. Accuracy / macro recall / rare recall, with the simulated column a mean of
three biologies at 20,000 cells:

| Ceiling | `teaseq` | `mimitou` | `balanced` |
|---|---|---|---|
| 16 components, cosine | 0.758 / 0.683 / 0.473 | 0.701 / 0.586 / 0.468 | 0.826 / 0.714 / 0.451 |
| 24 components | 0.760 / 0.690 / 0.494 | 0.706 / 0.590 / 0.460 | 0.844 / 0.749 / 0.511 |
| **32 components** | 0.762 / 0.699 / 0.515 | 0.707 / 0.590 / 0.465 | 0.847 / 0.759 / 0.543 |
| 32, Euclidean distance | 0.759 / 0.679 / 0.458 | 0.705 / 0.580 / 0.423 | 0.843 / 0.747 / 0.492 |
| 32, each cell plus half its meta-cell | 0.768 / 0.689 / 0.472 | 0.714 / 0.590 / 0.470 | 0.856 / 0.771 / 0.558 |

Rare types live in the later components. The ceiling uses 32 and stays a plain CCA; adding the meta-cell is a part of
the method, and it is not better on every column. The ceiling is fitted on the cells that it scores and uses the current
preparation, so it rises when preparation improves. The real shifted datasets have no paired cells; their ceiling takes
each cell's embedding from the paired dataset that they are a subset of.

## Held-out data

Other seeds of one generator test only for overfitting to parameter values. `benchmarks/accuracy_generator.py` tests for
overfitting to the model: it has a random tree of types in a dense latent space, heavy tails, softplus genes with
negative binomial counts, and saturating continuous intensities contaminated by a neighbouring cell. Its `unequal`
scenario shrinks the protein side instead of the RNA side. It was written once and not calibrated; the starting method
finds it easier (0.88 in `balanced`, 0.67 in `weak`).

## Negative controls

Two simulated biologies are not unrelated data: they share their cell types and markers, and matching them is correct.
The controls instead remove the links' meaning while both sides keep their structure (`shuffled-links`,
`unrelated-genes`), or remove the structure (`permuted-values`). A shuffle is redrawn until no marker keeps a gene of its
own, since a plain permutation leaves one true link on average.
