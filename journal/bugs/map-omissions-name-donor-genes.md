# The genes that a map omits can be those of one donor (open)

- **Found by** an independent test of [the fix of the flags](flags-name-genes-of-one-donor.md), before its release.
- **Symptom.** With real ambient counts, the genes that are NaN throughout a map are those that one donor's T cells express, at
  r = 0.85 to 0.96. [The find](../finds/values/dominant_donor_voids_pools.md) has the steps and the cause.
- **Fix.** None was tried after the first. The flags stay, because without them a tumour's genes are reported in T cells by
  default, and the earlier zeros [described a dominant donor](dominated-pools.md).
- **Test.** `test_omitted_means_do_not_name_the_genes_of_one_donor`, an expected failure.
