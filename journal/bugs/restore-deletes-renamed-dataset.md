# A restore deleted a dataset that had been renamed

**Found by.** An independent test of restores.

**Symptom.** A dataset was removed and prepared under another name after a backup. Restoring that backup with the
surviving mirror deleted it, and its run no longer exported.

**Cause.** The erasure deleted each digest with a removed registration and no current one. The restored catalog lacked
the later registration.

**Fix.** A digest is not deleted while a remaining run with a committed round refers to it. Runs without a commit do not
count, so a refused submission cannot keep removed data.

**Test.** `test_removed_digest_is_kept_for_a_later_run_whose_registration_is_lost` in
`tests/site/governance/test_erasure.py`.
