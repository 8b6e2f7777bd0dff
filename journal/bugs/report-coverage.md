# A report's coverage omitted the excluded lineages

Found by an independent test of the pages in a browser. With different declared lineages the page gave a coverage of
99.6% where the export had 58.3% matched cells.

**Cause.** `metacell_counts` of the final round counts only the meta-cells that take part.

**Fix.** The denominator is all shared meta-cells, derived from that count and the lineage shares of round 0, so that
stored runs are corrected too. The shares have four decimals; a count that they do not determine is marked "about".

**Test.** `tests/report/test_export_agreement.py`, and
`test_coverage_includes_the_metacells_that_declared_lineages_exclude`.
