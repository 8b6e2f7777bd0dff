# The lineage check refused correct imaging runs

**Found by** the accuracy benchmark, and reproduced by an independent test. Most undeclared runs on simulated `imaging` tissue failed.

**Cause.** Autofluorescence lifts every marker, so true lineages had ratios that spillover reaches in a bright image, and the protein site
detected few of them.

**Fix.** An undeclared dataset is called again without the common background, with a limit relative to its own contrast. Of 20 biologies, the
check passed 4 before, 11 with the subtraction alone and 18 with both. Of 40 runs on 20 other biologies, 39 succeed. All 42 rescaled real
datasets succeed, instead of 40.

Applied to every dataset, the subtraction turned spillover into epithelium in `mibi_dcis` without its tumour, and that run succeeded with 49%
of a site wrong. So the new calls count only below a contrast of 5.5, and above it both calls must agree. That also stops the worst undeclared
run, which had 59% wrong.

**Test.** `test_undeclared_images_with_a_high_background_pass_the_lineage_check` in `tests/method/test_lineage_checks.py`. Its second case is
the run that still fails. Its endothelium is distinct in 1% of the meta-cells, but so is an epithelium that the tissue lacks, so a
lower limit on that share is no fix.
