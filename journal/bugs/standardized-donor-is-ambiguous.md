# Single donors of a z-scored cohort needed an option

Found by an independent test of matching. Three of the nine donors of `mibi_breast` stopped for their scale, unlike in 0.3.0.

**Cause.** Their tails, 0.247 to 0.295, lay between the limits for logarithms and for linear values.

**Fix.** Centred, unclipped values have one limit again: 0.265, or 0.23 if a value exceeds 20. In 360 z-scored subsets of six other
panels, logarithms measured up to 0.25 and linear values from 0.35. The tail's growth did not separate them (0.5 to 1.25,
and from 0.85), which also leaves z-scored logarithms over a high background open. The three donors are now linear like
their cohort, with 16%, 17% and 22% wrong lineages, against 16%, 24% and 35% as logarithms.
A fourth donor, with a tail of 0.199, is read as logarithms as in 0.3.0, with 27% instead of 20%.

**Test.** `tests/datasets/sources/test_public_files.py::test_one_donor_of_a_standardized_cohort_keeps_its_scale`
