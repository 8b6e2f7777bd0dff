# A diagnosis with three values passed in the label of one cell type

**Found by** an independent test on real tissue.

**Symptom.** The tumour cells of `mibi_dcis`, reduced to 40% of the cells, were labelled with one of three subtypes by donor. The
column was transferred and accepted in a filter.

**Cause.** The test of pairs of values needed them to hold most of the cells. The test of disjoint values needed two of them to
cover 90% of the donors.

**Fix.** One pair suffices if the donor explains over half of it, and 1.5 times as much as the meta-cell. Up to eight disjoint
values can cover the donors.

**Test.** `tests/releases/test_attributes.py`.

In `experiments/noisy_attributes.py`, with a donor floor of 3, no subtype leaves in any of 18 exact cases, or in 8 of 9 with 10%
wrong values. The 6 real columns and all 93 of one type against the rest pass, and so did the 20 columns of subsets with 4 to 30
donors.

**Open.** Wrong values lower the share that the donor explains, and a small type has a wide sampling margin. Of 2,000 synthetic
cells, two subtypes of 250 cells pass in 5 of 10 draws with 10% wrong values, and those of 500 cells in all draws with 15%. Three
subtypes of 250 cells pass in 8 draws with 20%. The test has a strict `xfail` for each.
