# A corrected sample sheet kept the old labels

**Found by** an independent test of a site's storage. After `site prepare` with a corrected sheet, transfers and new
filters used the old values.

**Cause.** The cache of labels was keyed by the data files' metadata only. A superseded dataset also kept its own copy
of the sheet and of the path.

**Fix.** The key includes the source options, and that of the verification also the interpretation. Predecessors with
the same content follow the new registration's source.

**Test.** `test_labels_follow_a_corrected_sample_sheet_also_in_a_predecessor` in
`tests/site/storage/test_registered_sources.py`.
