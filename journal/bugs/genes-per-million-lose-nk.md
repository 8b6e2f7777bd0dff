# RNA in counts per million lost its NK lineage

**Found by** an independent test of the clients.

**Symptom.** With `teaseq` in CPM or its logarithm, no RNA cell was called NK, and the protein NK cells stayed unmatched.

**Cause.** The tables assume that an expressed gene has a normalised value of about 2. With 7, a few stray T transcripts saturate the T program.

**Fix.** If the median nonzero value of the programs' genes exceeds 2, the calls scale all means down to it.

**Test.** `test_genes_per_million_show_the_nk_lineage`.

**Cost.** Such datasets can get other calls and digests. Earlier ones keep theirs until they are prepared again.
