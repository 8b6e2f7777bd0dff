# A briefly full disk destroyed a dataset during a withdrawal

**Found by** an independent test of withdrawals on full disks.

**Symptom.** `site withdraw` replaced both copies of a dataset by redacted ones with a truncated array. Its runs could no longer be exported.

**Cause.** `np.save` writes through the C library, and ignores an error in flushing its last buffer. The checksum came from
memory. `site prepare` used the same function.

**Fix.** `write_array` writes the same bytes through a Python file, which raises every error. The package has no other use of `np.save` or `tofile`.
A withdrawal also reads both redacted copies before it deletes the originals.

**Test.** `tests/datasets/test_array_writes.py` and `tests/site/governance/test_redaction_verification.py`.
