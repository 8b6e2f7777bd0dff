# A diagnosis with three values passes in the label of one cell type

**Found by** an independent test on real tissue. The tumour cells of `mibi_dcis`, reduced to 40% of the cells, were labelled with
one of three subtypes by donor. The column was transferred and accepted in a filter. With two subtypes it is refused.

**Cause.** In `releases/attributes.py`, the test of pairs of values needs them to hold most of the cells. The test of disjoint values
needs two of them to cover 90% of the donors.

**Not fixed.** The floors still apply to each label, but the partner receives an attribute of groups of donors. How many donors'
values it can recover was not measured. A site must keep such a column out of `released_labels`.

**Test.** `tests/releases/test_attributes.py`, an expected failure.
