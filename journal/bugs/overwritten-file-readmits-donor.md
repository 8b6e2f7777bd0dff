# An overwritten file readmits a withdrawn donor

- **Found by** an independent test of withdrawals.
- **Symptom.** After overlapping pseudonyms and a withdrawal, a second visit under the original ids was saved at the same path,
  and `site prepare` accepted the person's cells. Release 0.3.0 omits both ids.
- **Cause.** `list_suppressed_ids` knows a file by its path alone, and one path exempts the whole source.
- **Fix.** None was tried.
- **Test.** `test_overlapping_pseudonyms_keep_the_original_id_out_of_an_overwritten_file`, an expected failure.
- **Since then.** 0.5.0 removed `list_suppressed_ids` and that test. An import now omits a withdrawn person by cohort and id, whatever
  the path. `test_pseudonyms_from_the_range_of_the_ids_need_their_own_cohort` covers overlapping pseudonyms.
