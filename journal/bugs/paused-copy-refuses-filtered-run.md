# A paused copy of the source refuses a filtered run (open)

- **Found by** a review of the known issues.
- **Symptom.** A run whose filter reads a half-written source is refused, and stays so after the copy has ended.
- **Cause.** A run waits if the source changes during the read. A copy that pauses for the whole read looks like a truncated file.
- **Not fixed.** Only the file's age could separate them. A limit on it would delay every refusal after an edit, and a longer
  pause would still exceed it. Nothing is lost, and a new run succeeds.
- **Test.** `test_filtered_run_waits_for_a_paused_copy_of_its_source` (xfail) in `tests/site/daemon/test_source_changes.py`.
