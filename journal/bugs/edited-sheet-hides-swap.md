# A second edit of the sample sheet hid a corrected swap

**Found by** an independent test of [the previous fix](undetected-donor-swaps.md), and a review of its code.

**Symptom.** `site withdraw` erased the other person if the corrected sheet also had another header for the donor column, other
paths or a row without a file, or if the source could not be read. With the donor's row deleted it refused, but the advised
dataset had no such donor.

**Cause.** The sheet was read by the strict rules of a preparation, and a file without a match silently kept its stored id. The
ids reached the cells only through the source.

**Fix.** If the donor column is absent, each new column with at least half of the stored ids replaces it. A file without a row
takes an unmatched row that ends with its relative path. Cells that the source lacks get their file from their names. All of
this can only cause a refusal; it never selects cells. A file without an id gets a note. The advice says to restore the donor's rows.

**Rejected.** Refusing every sheet without the column: the column may come from `--name-pattern`, which is not stored. Refusing
every unlisted file: stewards delete the row of a donor who withdraws.

**Not covered.** Files with new names cannot be matched, so a swap among them only gives the note.

**Test.** `test_swap_is_refused_after_further_edits_of_the_sample_sheet` and the two tests after it.
