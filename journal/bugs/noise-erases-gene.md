# The donor noise erased or doubled imputed genes

**Found by** an independent test of small datasets: three site secrets gave T cells an imputed CD3D of 0.19 to 1.27.

**Symptom.** In 6,000 cells of `mibi_dcis`, which has four RNA donors, 60 secrets gave CD4 T cells a CD3D of 0.25 to 2.48; without
noise it is 1.08. In 2,000 cells, one secret removed LYZ from the myeloid cells.

**Cause.** The noise grows with each donor's share and deviation, and had no bound. It depends on the number of donors more than on
that of cells, so the [rescaling of small datasets](small-dataset-genes.md) missed most cases. No factor restores a mean that
has reached the background.

| Option | Verdict |
|---|---|
| Clip or shrink the noise | With a dataset of 0.3.0 of the same cells, the means could be solved for. Not built |
| Refuse such a gene | Its link would stay wrong, and the refusal would last as long as the secret. The other genes have the same noise as below. Not built |
| Draw again, with a counter in the key | Chosen |

**Fix.** A feature gets the first of 32 draws whose error is at most half of its signal, as root mean squares over the meta-cells,
or else the closest one. The first draw is that of 0.3.0.

| `mibi_dcis`, six secrets | Features beyond that error | Largest error | r of a withdrawn donor's effect, for three donors |
|---|---|---|---|
| RNA, 4 donors, before | 28% | 3.37 | 0.71, 0.69, 0.67 |
| After | 0 | 0.50 | 0.69, 0.72, 0.70 |
| Protein, 6 donors, before | 13% | 1.74 | 0.68, 0.42, 0.67 |
| After | 0 | 0.48 | 0.71, 0.49, 0.70 |

Here r compares the difference of two datasets with that difference without noise. Further draws could be averaged, so I also
averaged 12 pairs of synthetic datasets that lack a random 2% of the cells: three cohorts gave r = 0.41 to 0.54 before, and 0.33 to 0.51 after.

**Test.** `test_the_noise_of_four_unequal_donors_erases_no_marker_gene` in `tests/datasets/preparation/test_noise.py`.

Two expected failures in `tests/privacy/` began to pass, because two datasets can now use different draws. That of one added donor
is a plain test now (r = 0.45). That of renamed donors renames all of them, and still shows its bug (0.78).

**Cost.** With few donors, r rises: by about 0.03 above, and from 0.62 to 0.68 in an independent test of the four RNA donors. There,
averaging five meta-cell sizes added 0.01 to 0.04, and nothing before. The bound is on the whole feature, so one population can be
further off: a marker gene had 0.48 to 1.51 times its level in its type (1st and 99th percentile), and 0.32 at worst.

**Still open,** as an expected failure of the same test: a dataset of 0.3.0 keeps its first draw. Its stored means are part of its digest.
