# The genes that a map omitted were those of one donor

- **Found by** an independent test of [the first fix of the flags](flags-name-genes-of-one-donor.md), before its release.
- **Symptom.** With real ambient counts, the genes that were NaN throughout a map were those that one donor's T cells express, at
  r = 0.85 to 0.96.
- **Cause.** A feature that one donor distorted in any population was omitted entirely, and got the status `suppressed`.
- **Fix.** The flags compare the released mean with a measured one in which a donor has at most the share that a pool allows.
  That deletes the special case. The find's script gave r = 0.27, in one run.
- **Rejected.** Also ignoring a donor who has most of a feature's whole signal gave r = 0.38, and made genes usable that 0.5.0 had
  flagged.
- **Tests.** `test_omitted_means_do_not_name_the_genes_of_one_donor` and `test_flags_of_a_gene_do_not_depend_on_one_donor`.
- **Cost.** A mean that is too low because one donor has most of a population's signal has no flag, as in 0.5.0. A value cannot be
  both flagged and independent of that donor, and a disclosure cannot be undone. In the map of `mibi_dcis`, about 200 of 27,000
  values over 0.5 are off by a factor of 2, instead of 25 to 68 of 22,000; 0.5.0 had 1,800.
  `test_no_unflagged_population_mean_is_twice_or_half_the_measured_one` exempts those values, and its former assertion is an
  expected failure.
- **Not fixed.** In that run, 4 of the donor's 30 genes were still NaN everywhere and 1 in its lineage, against none of 30 others.
  [A further test](../finds/values/flags_name_genes_of_small_lineage.md) reached r = 0.9 with genes of which the donor has over two
  thirds of the whole signal. 0.5.0 gave those the same status. `tests/method/test_dominant_donor_flags.py` is an expected failure.
