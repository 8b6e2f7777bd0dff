# A site's report omitted the warnings of its export

Found by an independent test of the pages in a browser. The page was a green "Succeeded" where the export warned of
unmatched selected cells or was refused for a lost release.

**Cause.** The page showed only the warning of the run record; these two arise at the site.

**Fix.** Both are in the verdict, which changes its heading and colour, in `--json` and on standard error.

**Test.** `tests/report/test_export_agreement.py`.
