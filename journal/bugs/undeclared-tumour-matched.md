# An undeclared tumour is partly matched with RNA that lacks it

- **Found by** an independent test of the lineage calls.
- **Symptom.** `mibi_breast` against the non-epithelial RNA of `mibi_dcis` succeeds without a warning. Up to 24% of the protein
  cells get a wrong lineage. In eight of nine subsets of the RNA, 15% to 29% of the tumour cells are matched; the ninth is refused.
- **Cause.** Without declarations, only detected lineages are left out, and the run fails only above a share of such
  meta-cells. These inputs are just below it.
- **Fix.** A lower limit would also refuse more correct runs on images. [Traces of a lineage](../lineage-traces.md) now count as absent.
- **Test.** `test_undeclared_tumour_is_not_matched_with_rna_that_lacks_it`.
