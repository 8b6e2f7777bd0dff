# A renumbered metadata table was joined if one file's name began another's

- **Found by** an independent test of the fixes of joins.
- **Symptom.** With `tonsil.csv` and `tonsil_2.csv`, a filtered and renumbered table gave the cells of `tonsil` other annotations.
- **Cause.** The second file's names, such as `tonsil_2_1`, counted as ids of the first, which then seemed to have gaps.
- **Fix.** Only a number after the file's prefix is one of its ids.
- **Test.** `test_renumbered_ids_of_one_file_are_refused`.
- **Cost.** None.
