# A population of two donors was partly shared

**Found by** a review of a test whose bound had become a mean.

**Symptom.** In 2 of 10 draws, up to 5% of the population was in shared meta-cells.

**Cause.** One cell of another type gave such a meta-cell its third donor.

**Fix.** If any cell is local, a meta-cell stays shared only if it has enough donors without its distant cells: those at over 8
times the median squared distance from their centroid.

**Test.** `test_population_of_too_few_donors_stays_local_and_unmixed` in `tests/datasets/preparation/test_mixing.py` again demands
99% in every draw.

**Cost.** The shared cells fall from 16,246 to 16,186 in `mibi_breast`, and from 44,980 to 44,840 and 2,883 to 2,805 at the two
sites of `mibi_dcis`. Datasets of 0.3.0 [keep their rules](pool-dominated-after-cap.md).
