# A restore that was killed while it wrote its marker could not be repeated

- **Found by** an independent test of restores.
- **Symptom.** The repetition exited with 2: "not empty".
- **Cause.** The marker's temporary file counted as content.
- **Fix.** It is ignored, and deleted with the other temporary files.
- **Test.** `tests/deploy/test_restore_marker.py` repeats a restore from its state at each flush.
