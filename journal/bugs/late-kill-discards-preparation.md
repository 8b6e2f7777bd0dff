# A kill during the copy to the mirror discarded a preparation

- **Found by** an independent test of the kernels.
- **Symptom.** The repeated command projected, partitioned and assigned all cells again.
- **Cause.** The checkpoints were deleted once the dataset was written, and the next start deleted the dataset.
- **Fix.** The finished dataset replaces the checkpoints in their directory, and is used again if its arrays pass their
  checksums.
- **Tests.** The last test of `tests/site/commands/test_resumption.py`.
- **Cost.** A kill between the renames of the installation and the registration still repeats the preparation.
