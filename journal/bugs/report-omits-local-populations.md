# The report did not say which populations it lists

Found by an independent test of the reports. It listed 64 of the 128 values of `match_population`, and gave shares "of
the meta-cells".

**Cause.** Local populations never leave a site, so no round report has them. The figures were right for the shared
meta-cells.

**Fix.** The report and the reference say so.

**Test.** `tests/report/test_report_page.py::test_filtered_run_without_a_recorded_selection_claims_no_match`
