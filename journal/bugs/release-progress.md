# The progress of a release showed the number of local cells

**Found by** an independent test of what leaves a site.

**Symptom.** The researcher received fractions such as 8/73 and 10/73. With the catalog's count, 73 blocks gave the site's 20,434
local cells within one block.

**Cause.** The worker reported the share of the source's blocks that it had read, and the site forwarded it.

**Fix.** A pending release always reports 0. Rounding would still distinguish sources of few blocks. The duration of a release still
depends on the size of its source.

**Test.** `test_pending_job_does_not_report_the_blocks_of_its_source` in `tests/site/daemon/test_published_counts.py`.

**Cost.** The progress bar of a release shows only the elapsed time until it ends.
