# Version 1 against its accuracy targets

The evaluation of release 0.1.0, before tissue data was available. [The real-data benchmark](accuracy-benchmark.md) shows
what it overlooked.

On four real datasets, fedmatch is ahead of centralised MaxFuse by 0.096 in accuracy and 0.108 in macro recall on
average, and ahead on each of them. `make accuracy` meets 63 of its 73 checks; the [misses](#misses) are listed below.

The figures come from `make accuracy` at commit b130cef, at the defaults, unless another command is named. They are deterministic, so they do not depend on
the hardware. The benchmark of that commit defines the metrics. Each entry
is **current / baseline / ceiling**. The baseline is commit 319fce7, so the gain includes that of better preparation. The
ceiling is a CCA fitted on the true partners, which the method can exceed. Unmatched cells count as errors.

## Real data

The defaults were tuned on these datasets and on random splits of them, so expect somewhat less elsewhere. All four are
blood cells measured with sequenced antibodies; no imaging or tissue data was scored.

| Dataset | Accuracy | Macro recall | Rare recall | FOSCTTM | MaxFuse: accuracy / macro recall / FOSCTTM |
|---|---|---|---|---|---|
| `teaseq` | 0.779 / 0.720 / 0.774 | 0.630 / 0.562 / 0.720 | 0.199 / 0.224 / 0.562 | 0.076 / 0.120 / 0.054 | 0.747 / 0.579 / 0.134 |
| `teaseq_shifted` | 0.642 / 0.561 / 0.729 | 0.601 / 0.560 / 0.711 | 0.306 / 0.433 / 0.467 |  | 0.553 / 0.460 |
| `mimitou` | 0.720 / 0.564 / 0.731 | 0.602 / 0.431 / 0.622 | 0.540 / 0.304 / 0.533 | 0.041 / 0.078 / 0.022 | 0.641 / 0.495 / 0.081 |
| `mimitou_shifted` | 0.605 / 0.469 / 0.639 | 0.508 / 0.348 / 0.562 | 0.191 / 0.033 / 0.392 |  | 0.420 / 0.373 |

`teaseq` and its labels are from [PYangLab/Matilda](https://github.com/PYangLab/Matilda); `mimitou` and its labels are
from [PeterZZQ/scMoMaT](https://github.com/PeterZZQ/scMoMaT). The shifted versions give each cell to one site only, with
different type proportions. The rare types of `teaseq` have 3 to 47 cells, near the meta-cell size of 10, and their
recall is below the baseline's.

## Held-out simulations

No default was chosen on these biologies of `fedmatch simulate`. One rule, the exemption of tiny groups from site-only
detection, was added after they had been evaluated once.

| Scenario | Cells | Accuracy | Macro recall | Rare recall | FOSCTTM |
|---|---|---|---|---|---|
| `balanced` | 20,000 | 0.922 / 0.689 / 0.898 | 0.908 / 0.513 / 0.821 | 0.864 / 0.190 / 0.637 | 0.041 / 0.079 / 0.026 |
| `shifted` | 20,000 | 0.866 / 0.654 / 0.874 | 0.861 / 0.518 / 0.786 | 0.781 / 0.222 / 0.616 | 0.046 / 0.086 / 0.028 |
| `site-only` | 20,000 | 0.917 / 0.766 / 0.913 | 0.873 / 0.557 / 0.840 | 0.836 / 0.296 / 0.687 | 0.048 / 0.075 / 0.028 |
| `weak` | 20,000 | 0.880 / 0.610 / 0.895 | 0.818 / 0.380 / 0.821 | 0.697 / 0.086 / 0.650 | 0.045 / 0.145 / 0.026 |
| `unequal` | 20,000 | 0.865 / 0.634 / 0.869 | 0.724 / 0.439 / 0.740 | 0.321 / 0.127 / 0.463 | 0.044 / 0.106 / 0.023 |
| `balanced` | 1,000,000 | 0.912 / 0.806 / 0.896 | 0.884 / 0.587 / 0.831 | 0.829 / 0.191 / 0.695 | 0.039 / 0.063 / 0.026 |
| `shifted` | 1,000,000 | 0.815 / 0.682 / 0.870 | 0.826 / 0.547 / 0.802 | 0.629 / 0.189 / 0.660 | 0.045 / 0.075 / 0.029 |
| `site-only` | 1,000,000 | 0.881 / 0.797 / 0.911 | 0.803 / 0.616 / 0.833 | 0.736 / 0.360 / 0.683 | 0.048 / 0.073 / 0.030 |
| `weak` | 1,000,000 | 0.895 / 0.694 / 0.892 | 0.847 / 0.418 / 0.821 | 0.788 / 0.137 / 0.671 | 0.044 / 0.102 / 0.027 |
| `unequal` | 1,000,000 | 0.912 / 0.796 / 0.897 | 0.875 / 0.568 / 0.830 | 0.781 / 0.142 / 0.693 | 0.042 / 0.069 / 0.027 |

## Second generator

| Scenario | Cells | Accuracy | Macro recall | Rare recall | FOSCTTM |
|---|---|---|---|---|---|
| `balanced` | 20,000 | 0.935 / 0.876 / 0.940 | 0.873 / 0.740 / 0.902 | 0.730 / 0.428 / 0.820 | 0.014 / 0.015 / 0.011 |
| `shifted` | 20,000 | 0.921 / 0.802 / 0.927 | 0.801 / 0.585 / 0.855 | 0.600 / 0.358 / 0.745 | 0.018 / 0.038 / 0.013 |
| `site-only` | 20,000 | 0.936 / 0.889 / 0.947 | 0.841 / 0.747 / 0.910 | 0.686 / 0.531 / 0.865 | 0.019 / 0.020 / 0.014 |
| `weak` | 20,000 | 0.899 / 0.667 / 0.938 | 0.809 / 0.484 / 0.898 | 0.649 / 0.203 / 0.814 | 0.016 / 0.091 / 0.011 |
| `unequal` | 20,000 | 0.889 / 0.695 / 0.939 | 0.725 / 0.436 / 0.898 | 0.328 / 0.152 / 0.821 | 0.018 / 0.077 / 0.009 |

The first evaluation failed all three `weak` cases by verdict. The [fit test](../docs/method.md#verdict) was added in response,
with limits chosen on other seeds of this generator, so that row is not an independent result. Of those eight other
seeds, two still fail; their matchings are 37% to 69% accurate. The structure check likewise followed a failed control.

## Confidence

| Cases | Coverage | Confident-half error ratio | Calibration error |
|---|---|---|---|
| `teaseq`, `teaseq_shifted` | 0.934 to 0.989 | 0.459 to 0.559 | 0.052 to 0.075 |
| `mimitou`, `mimitou_shifted` | 0.995 to 1.000 | 0.715 to 0.747 | 0.099 to 0.131 |
| Held-out simulations | 0.934 to 0.997 | 0.225 to 0.481 | 0.062 to 0.148 |
| Second generator | 0.910 to 1.000 | 0.212 to 0.460 | 0.159 to 0.325 |

The mean error ratio is 0.398. `match_score` ranks cells well, but its level depends on how fine the types are.

## Site-only populations

| Cases | Site-only cells unmatched: protein / RNA | Other cells unmatched: protein / RNA |
|---|---|---|
| Held-out, 20,000 cells | 0.598 / 0.798 | 0.001 / 0.010 |
| Held-out, 1,000,000 cells | 0.644 / 0.778 | 0.035 / 0.009 |
| Second generator | 0.630 / 0.516 | 0.007 / 0.004 |

A population that is several times larger at one site can be taken for site-only: 6.6% of the protein cells of
`teaseq_shifted` stay unmatched.

## Verdict and invariance

| Input | Cases that fail the verdict | Largest change in accuracy |
|---|---|---|
| Unmodified | 0 of 44 | |
| Shuffled links | 20 of 20 | |
| Links to unrelated genes | 8 of 8 | |
| Each marker's values permuted over the cells | 8 of 8 | |
| One marker scaled by 1,000 | 0 of 8 | 0.016 |
| Input sorted by type | 0 of 8 | 0.025 |

## Misses

| Target | Measured | Cause |
|---|---|---|
| 70% of site-only cells unmatched | 52% to 64% in four of the six figures above | A missing subtype beside a shared one resembles a difference in composition. A higher threshold unmatches more shared cells |
| Rare recall at 80% of the ceiling's | `unequal` at 20,000 cells: 69% held out, 40% on the second generator. Its `site-only` and `weak`: 79% and just under 80% | In `unequal` the smaller site has 200 meta-cells, so there are at most 200 pairs, and a rare type fills about one meta-cell |
| Confident half has half the error rate | 0.56 on `teaseq_shifted`, 0.72 on `mimitou`, 0.75 on `mimitou_shifted` | Whole clusters are confused with similar ones, with high similarity |
| Sorting the input changes accuracy by under 0.02 | 0.025 on `mimitou_shifted` | Probably the meta-cell partition, which depends on input order; run seeds alone change it by 0.003 |
