# After a killed backup, a site depended on the backup volume

- **Found by** an independent test of operations.
- **Symptom.** With that volume frozen, the site did not start. If the partial file was root's, the service user's withdrawals and
  backups exited with 3.
- **Cause.** The site deleted the partial output itself, without a timeout, and counted a failure as an incomplete erasure.
- **Fix.** A child process deletes it. After a failure or 2 s, the site names the file, goes on and tries again later.
- **Tests.** `test_partial_output_that_cannot_be_deleted_is_named_and_deleted_later` in `tests/site/storage/test_scratch.py`.
- **Cost.** None.
