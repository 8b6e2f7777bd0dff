# A restore kept a corrupt redacted dataset and deleted the intact one

**Found by.** An independent test of restores.

**Symptom.** After a withdrawal, the mirror's only redacted copy had a flipped bit. The restore deleted the backup's
intact original, and the export failed.

**Cause.** The existence of a redacted directory was taken for a complete redaction.

**Fix.** Outdated directories are deleted only after their replacement has been read completely. Unless both of its
copies are intact, it is redacted again from any intact version.

**Test.** `test_restored_original_replaces_a_corrupt_redacted_dataset` in `tests/site/governance/test_erasure.py`.

**Cost.** One more reading of the dataset when an outdated copy returns.
