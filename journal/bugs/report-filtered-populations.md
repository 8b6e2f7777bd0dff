# A report called populations matched that a filter leaves out

Found by an independent test of the pages in a browser. A filtered run showed "0 of 64 populations unmatched" where 49
had no matched cell, and its verdict named no filter.

**Cause.** The recorded flag covered the support and the partner's filter, but not the site's own.

**Fix.** The final round records which populations have a selected meta-cell. A site's report takes the results of its
own populations from its cells. Earlier runs lack the record, so their pages say "at least" and "matched if selected".
The verdict lists both filters.

**Test.** `tests/report/test_export_agreement.py`.
