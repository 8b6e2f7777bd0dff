# R's `NA` renamed a marker

Found by an independent test of the readers. A panel file that R had saved linked a marker `NA` to a gene `NA`.

**Cause.** Only cell tables knew the spellings of a missing value.

**Fix.** Panels, links files and sample sheets use the same list.

**Test.** `tests/datasets/sources/test_table_misreads.py::test_missing_values_in_panels_links_and_sample_sheets`
