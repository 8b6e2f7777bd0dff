# Donor-keyed noise and caps

## Problem

A review of release 0.2.0 defeated the [differencing guard](prepare-differencing.md). With renamed cells and one more gene,
an added donor's profile was recovered at r = 0.98, and a withdrawn donor with eight times the others' cells at 0.75. Five
withdrawals among 20 donors left 893 of 3,000 cells shared. Links also located 163 of 212 bright cells, because a noisy
background satisfies the contributor floor. The guard's code is in `experiments/differencing_guard.py` and
`sharing_records.py`.

## Options

Figures of prototypes: r over ten additions and withdrawals, for 6 to 100 donors. The floors permit 0.52 to 0.57.

| Mechanism | Equal donors | Fourfold donor | Covariance within a type |
|---|---|---|---|
| None | 1.00 | 0.99 to 1.00 | 0.48 to 0.89 |
| Withholding, one withdrawal | 0.58 to 0.67 | 0.74 to 0.77 | 0.27 to 0.74 |
| Offset keyed by the set of donors, multiple 2 | 0.47 to 0.52 | 0.61 to 0.68 | 0.48 to 0.89 |
| Weights keyed by the set, multiple 4 | 0.35 to 0.85 | 0.53 to 0.77 | 0.39 to 0.87 |
| Offset keyed by each donor, multiple 2 (chosen) | 0.45 to 0.51 | 0.45 to 0.49 | 0.08 to 0.42 |

A set-keyed offset cancels if only half of a donor's cells go (0.94). With a donor's own draw, the difference is its
deviation times `1 + 2 z`, so r is near `1 / sqrt(5)` at any size. A multiple of 1.5 gave 0.55 to 0.62. The pool cap alone
left 72 of 212 bright cells located, and both caps 20 of 282. Quantised or trimmed compactness hid no extreme cell.

## Results

`experiments/donor_noise.py`: five pairs of datasets for each cohort, 260 genes, donors of 200 to 600 cells.

| Donors | r without and with noise | The same for an eightfold donor | Shared cells, in the two cohorts |
|---|---|---|---|
| 6 | 1.00, 0.41 | 0.70, 0.31 | 99%, 73% |
| 8 | 0.99, 0.48 | 0.65, 0.26 | 100%, 100% |
| 20 | 0.95, 0.51 | 0.94, 0.49 | 97%, 95% |

The 73% is the donor floor's: 14 further cohorts of six donors share 91% on average, and 92% before the change. Plain
means locate 102 of 500 bright cells, and the pool means 19.

Mean accuracy from protein to RNA / from RNA to protein, from `benchmarks.accuracy` on the commits around the change:

| Part | Before | After |
|---|---|---|
| `real` (no donors, so caps only) | 0.773 / 0.768 | 0.766 / 0.771 |
| `independent` (caps only) | 0.890 / 0.922 | 0.886 / 0.927 |
| `donors`, with donors | 0.629 / 0.815 | 0.624 / 0.813 |
| `held-out` | 0.897 / 0.903 | 0.893 / 0.893 |
| `tuning` | 0.895 / 0.908 | 0.882 / 0.883 |

`tuning` missed the limit of 0.01, until [sampling errors got less noise](#less-noise-for-sampling-errors). The loss is in `weak` (0.02 to 0.05 in both parts) and `unequal` (0.04 to 0.05 in
`tuning`). The noise causes it. On `held-out`, the first version gave 0.889 / 0.893, and without one element at a time:

| Without | Accuracy |
|---|---|
| The noise | 0.901 / 0.914 |
| The pool cap | 0.890 / 0.892 |
| The cap before projection | 0.895 / 0.899 |
| Axes within donors | 0.892 / 0.895 |

## A wrong guess: subtracting the donors' covariance is enough

The first version scaled features by their total deviation and subtracted the covariance between donors. Genes without a
donor effect, such as rare ones, then had the most variance left, and the spare axes followed them one by one: the
components explained 83% of a rare gene's variance, against 6% in 0.2.0. `tests/privacy` caught it.

| Variant | AUC of locating one expressing cell (limit about 0.67) | Bright RNA cells located | `held-out` | `tuning` |
|---|---|---|---|---|
| First version | 0.88 | 24% | 0.889 / 0.893 | 0.875 / 0.877 |
| Equal variance within donors (chosen) | 0.64 | 9% | 0.893 / 0.893 | 0.882 / 0.883 |
| Feature weights from the total covariance | 0.63 | 6% | 0.894 / 0.896 | 0.876 / 0.879 |
| Both | 0.62 | 3% | 0.887 / 0.893 | 0.878 / 0.886 |

The last two start the final fit from axes that hold the donors' deviations, which four iterations may not remove; that was
not measured. With the chosen one, the components explain 12%.

## Less noise for sampling errors

Three biologies cannot resolve 0.01. On 20 new ones in each of the five paired scenarios, with two seeds each, the noise and
the caps cost 0.010 / 0.019, with standard errors of 0.003. `unequal` and `weak` lost 0.02 to 0.04.

Each variant below replaced only the noise of the same prepared datasets, on biologies 721 to 730. Entries are the gain in
mean accuracy over runs that succeed in both; standard errors are 0.002 to 0.005.

| Variant | Gain | Outcome |
|---|---|---|
| No noise | 0.008 / 0.017 | The noise explains the whole loss |
| None at the protein site | 0.000 / 0.001 | Only the genes' noise matters |
| No offset, but donors' deviations removed | 0.009 / 0.015 | The offset is the cause |
| No clamp at the background | -0.001 / 0.001 | A wrong guess: its bias costs nothing |
| Links weighted down by their noise variance | -0.002 / 0.000 | It would have cost no privacy, but gains nothing |
| A multiple of 1.7 | 0.001 / 0.005 | Too little, and it weakens the protection of the whole profile |
| Multiple 2 for the donor's gain, 0 for its residuals | 0.011 / 0.019 | It would expose whatever is specific to a type |
| The same with 1 for the residuals | 0.005 / 0.009 | Large residuals would approach r = 0.7 |
| 2 for the gain and large residuals; 1, 0.5 or 0 for sampling errors | 0.005 / 0.010, 0.006 / 0.011, 0.009 / 0.015 | Chosen, with 0.75 |

A donor has one draw for all clusters, so noise on its gain only rescales a gene, and the calibration of links removes that.
Noise on its sampling errors multiplies the standard error of each cluster's mean by 2.5, and no smoothing removes that.

The choice costs some privacy. These are the ranges over four cohorts of 5 to 20 donors that differ little, where sampling
errors matter most, with 10 or 50 cells in a meta-cell:

| Multiple for sampling errors | r of the whole profile | By type | Between types |
|---|---|---|---|
| 2, as before | 0.39 to 0.48 | 0.38 to 0.45 | 0.31 to 0.38 |
| 1 | 0.39 to 0.47 | 0.40 to 0.48 | 0.43 to 0.53 |
| 0.75 | Not measured | 0.39 to 0.46 | 0.49 to 0.56 |
| 0.5 | 0.39 to 0.47 | 0.41 to 0.49 | 0.49 to 0.61 |

For twelve genes with planted effects of a donor in each type, r by type was 0.36 to 0.58 before, and 0.42 to 0.61 with 1 or
0.5. Over twelve draws, the denoised values locate 12.0% of the bright protein cells (before: 10.9%) and 6.2% of the RNA
cells (5.9%). The one draw of `tests/privacy` went from 7% to 14% for protein.

On biologies 701 to 710, which took no part in the choice, the loss against the commit before the noise fell from
0.010 / 0.018 to 0.002 / 0.008, with standard errors of 0.003; on 721 to 730 it is 0.001 / 0.008. Over all 20, `unequal`
still loses 0.005 / 0.024, and mean macro recall 0.006 / 0.011. These figures include the speed work, and leave out the 2 of
200 runs that fail in each tree. On declared `imaging` and `tumour`, the noise changes accuracy by +0.002 / -0.002. The caps alone change the nine real datasets by
-0.004 / +0.004 over 16 seeds.

## Implementation

- **A further pass.** The noise needs each donor's capped sum, and the caps are known only after pooling. Sums for each
  meta-cell and donor would avoid the pass, but about double the memory of a feature, and so the passes for many features.
  CPU time for 200,000 cells, three alternating runs on a busy machine: RNA 32, 36 and 38 s before, and 35, 39 and 35 s
  after; protein 9.3, 8.9 and 9.9 s, and 10.0, 9.7 and 10.4 s. The pass itself takes 0.9 s and 0.3 s.
- **The secret** has a third copy in the node directory, because a site that loses its data and mirror disks must reproduce
  its digests. A backup creates it, or a site restored from an early backup would draw a second one. Each manifest holds it
  too, so a release needs only its dataset.
- **Without a donor floor there is no noise**, so `fedmatch match` stays a function of its files. A synthetic source keys
  its noise by its content.
- **Earlier datasets release without caps.** A capped mean minus an earlier uncapped one would describe two cells.
