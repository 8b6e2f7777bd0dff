# A failed quality check showed only passing numbers

Found by an independent test of the pages in a browser. A run that failed on its lineages had a section "Quality check"
in which everything passed.

**Cause.** The section showed the link test as if it were the whole check.

**Fix.** It names the part that did not pass, and says whether the link test did.

**Test.** `test_quality_section_names_the_part_that_failed`.
