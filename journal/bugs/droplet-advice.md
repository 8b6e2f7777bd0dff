# The refusal of empty droplets gave wrong advice

Found by an independent test of the readers. `match` advised `--min-counts` for the protein file, to which it does not
apply. Three aggregates also made a filtered matrix look unfiltered.

**Cause.** One message served all commands, and the typical total was weighted by counts.

**Fix.** `match` asks for the filtered matrix; one threshold does not suit both genes and antibodies. The 50 largest
totals are capped.

**Test.** `tests/datasets/sources/test_matrix_misreads.py::test_match_advises_no_option_that_skips_the_protein_file`
