# The map's missing values named the genes of one donor

**Found by** an independent test of the new [flags](../released-means.md), before their release.

**Symptom.** Five genes that only one donor's T cells express were NaN in the T populations, and fifteen that no T cell expresses were 0: r = 0.97.

**Cause.** A population's flag compared the released mean with a measured one that has no donor floor.

**Fix.** Under a donor floor, a population without a valid pool is NaN whether or not anybody expresses the feature. Any other population is flagged only if the distortion does not rest on one donor.
If it does, the whole feature is omitted, like an absent one.

A value that one donor distorts cannot be both flagged and indistinguishable from a right one. So the feature's status still depends on that donor, as it did in 0.5.0 for a donor with most of the signal.

**Test.** `test_omitted_populations_do_not_locate_one_donor`.

**Cost.** The map has fewer values, and fewer markers have a fold change against all other labels.

**Since then.** Omitting the whole feature [named the genes too](map-omissions-name-donor-genes.md), and was replaced.
