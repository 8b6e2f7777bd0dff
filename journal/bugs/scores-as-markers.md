# Scores became markers, and transcripts cells

Found by an independent test of the readers. `GEP18`, `Iso` and `FMO` after the last marker were features, and a table
of transcripts had the genes `qv` and `overlaps_nucleus`.

**Cause.** The form of a name counted as evidence, and no form tells `GEP18` from `ITLN1`.

**Fix.** Outside the known markers' range, a numbered symbol must be one of 19,397 protein-coding genes, or the command
stops with a panel file; so does an antibody such as `ERTR7` after the last marker. A narrow table with a text column of features and no feature
named like a gene is refused.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_appended_symbol_of_no_gene_is_unknown`
