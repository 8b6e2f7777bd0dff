# Pseudonyms from an overlapping range readmitted a withdrawn donor

**Found by** an independent test of [the fix that caused it](undetected-donor-swaps.md).

**Symptom.** Each id Pn became Pn+1, and the source was prepared under a second name. After the withdrawal of P4, a source of
other cells with the original ids was prepared with P3, the same person.

**Cause.** Any former id that the source had given to somebody else counted as a mislabel, and was never suppressed.

**Fix.** That holds only if the changes involve two ids. Otherwise the tombstone lists the other person's files, and only a source
with one of them keeps the id. The field is optional, so no format version changes.

**Rejected.** The rule of the files for a swap too: every later copy of the corrected source would lose the other donor.

**Cost.** After pseudonyms or several corrections, a source in other files loses both ids, and `site prepare` says so. The site
cannot tell which ids it uses.

**Test.** `test_overlapping_pseudonyms_keep_the_original_id_out_of_other_sources`.
