# A successor accepted a source whose annotations were reordered without the values

**Found by** an independent reading of [an earlier fix](deleted-donor-rows-break-successor.md).

**Symptom.** After `obs` was sorted without `X`, the source passed its verification, so cells got other cells' labels.

**Cause.** A successor ignored all cell names, because deleting the donor's rows can renumber them.

**Fix.** Names are ignored only if the source has one that the dataset lacks. Rows that are both renamed and reordered still
cannot be told from edited labels.

**Test.** `test_source_of_a_successor_is_refused_if_its_names_have_moved_without_their_values`.

**Second fix.** An independent test showed that one changed suffix of a repeated barcode switched off the check. A source is now
also refused if stored names have changed their order, apart from such suffixes. A first attempt ignored all digits, and so
missed `cell_0` to `cell_N`. Names that differ only in a final `-N` still cannot be checked
(`test_renumbered_names_with_a_hyphen_hide_no_permutation`, an expected failure). The second attempt newly refuses shared barcodes
whose `_N` has changed, as 0.3.0 does; it was kept because the first one accepted wrong labels. Test: `test_changed_suffix_of_one_barcode_hides_no_permutation`.
