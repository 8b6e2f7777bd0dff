# Background rows and unused channels were read, and some names linked nothing

Found by an independent test of the readers. CosMx's unassigned transcripts were cells, and `75As` was a marker. Markers
in `$PnN` beside detectors in `$PnS`, and genes with a genome suffix, had no links.

**Cause.** The isotope table began at yttrium, and nothing checked the other three.

**Fix.** Bright rows with the id 0 are refused, the table has the trace elements, the keyword with more known markers
names the channels, and a suffix that a third of the genes share is removed.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_rows_of_unassigned_transcripts_must_be_excluded`
