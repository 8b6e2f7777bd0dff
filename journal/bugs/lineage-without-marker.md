# A missing lineage was matched if the panel has no marker for it

**Found by** an independent test of the method. `mibi_dcis` without its epithelial markers, against RNA without epithelium and
with right declarations, succeeded and matched 88% of the epithelial cells.

**Cause.** Those cells were *unknown*, for which every lineage is likely, so they always had a common one.

**Fix.** A site tells which of its lineages it has no features for, and the run is inconclusive if the partner lacks one. A panel
with only a partial marker, such as CD138 or CK5, had the same fault, so a meta-cell is now also left out if any of its likely
lineages is one that the partner lacks. The status names every such lineage.

I tried to succeed if under 10% of the meta-cells are unknown, and removed each lineage's markers from six datasets. The cells
are often called as another lineage instead: 72% of the T cells of `mibi_breast` and 99% of the marrow's progenitors were matched. So
the rule has no exception.

**Test.** The first two in `tests/method/test_lineage_checks.py`.

**Cost.** Such a run fails even if the lineage is rare, or declared by mistake. With a partial marker, the cells that are clearly
called as a common lineage are still matched: under 20% of the tumour of `mibi_breast` with only CD138, instead of 71%.

**Partial markers.** Since 0.5.0, a lineage that has a pan marker needs one in the panel, or the run is inconclusive. The rule reads only
the markers' names, so it also holds for stored datasets. Requiring the lineage to be *covered* would also catch a failed stain, but it
refuses every image with over 25% unknown meta-cells, and every dataset of 0.3.0.
