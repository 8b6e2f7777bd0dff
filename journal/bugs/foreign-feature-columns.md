# Genes, hashtags and clinical scores were read as features of the wrong kind (partly open)

**Found by** independent tests of inputs.

**Symptom.** Fewer than 50 untyped genes beside a few antibodies were all read as markers. Hashtags named `Tonsil` and
`Blood` were markers too. A clinical score with many levels beside the genes was a gene.

**Cause.** Tags separated antibodies only from 50 genes on. The other two have names that prove nothing.

**Fix.** Gene symbols need a decision if only other columns have an antibody tag, or if two markers appear under both
spellings (`CD20`, `MS4A1`). Asking whenever both kinds of spelling occur refused a real CODEX panel. A tagged marker is
never a gene. Unknown antibodies need a decision if nearly every cell has exactly one of them. An outer gene of a table is
refused if it has one value for each file, donor or sample; that identity holds in any order of the rows and for any number
of levels. None of these checks assigns a role. Open: a score in a table without any such column, or one that varies within a
donor, has the name and the values of a gene. So has an untagged panel of genes and antibodies for different markers.

**Tests.** `tests/datasets/sources/test_foreign_columns.py`, with an expected failure for the score.

**Cost.** A table of genes has its donor and sample columns parsed when it is opened.
