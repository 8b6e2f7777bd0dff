# A filter on a minority type gave its label to another lineage

**Found by** an independent test of the matching.

**Symptom.** Under a filter on the myoepithelial cells of `mibi_dcis`, 47% of the matched RNA cells were of another lineage and had a confident label.

**Cause.** A filter offers a population by its rate of selection relative to the typical rate, which was a quarter. Every cell that chose such a population got its few selected meta-cells.

**Fix.** The score is capped if under half of what a population would choose is of the filter's types. The cells stay matched.

**Test.** `test_filter_on_a_minority_of_its_populations_gives_no_confidence`.

**Cost.** Right matches to a type that is the majority of no population are not confident either.
