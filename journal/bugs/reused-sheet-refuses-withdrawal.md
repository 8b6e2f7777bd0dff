# A reused sample sheet refuses a correct withdrawal

- **Found by** an independent test of withdrawals.
- **Symptom.** The sheet was overwritten for another directory with the same file names, and `site withdraw` reported a swap.
  So did a renamed donor column beside a new column with similar numbers.
- **Cause.** The detection of swaps in edited sheets takes such a row for the moved file, and such a column for the renamed one.
- **Fix.** None was tried. The detection stays, because without it a withdrawal erased another person.
- **Test.** `test_sample_sheet_may_be_reused_for_other_files_with_the_same_names`, an expected failure.
- **Since then.** 0.5.0 removed the detection of swaps and that test. Any changed sheet now stops a withdrawal until the steward repeats
  `site prepare` or runs `site detach-source`.
