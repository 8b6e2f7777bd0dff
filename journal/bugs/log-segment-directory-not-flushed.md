# A log segment's directory was not flushed before a send

**Found by** the fault check, seed 503: 3 messages in 2,411 runs left with one durable copy of their audit entry. Each was the first
after an idle period, and the message right behind it had two.

**Cause.** Only the thread that created a segment flushed its directory. With several groups in flight, the second group's thread
could create the file. The first group then found it, skipped the directory, and completed first. A power loss in that moment could
have taken the file from that disk. The simulator completes writes in order, so it could not show this.

**Fix.** The write at offset 0 always flushes the directory, and groups complete in order. A lock closes the same race for the log's own directory.

**Test.** `test_first_write_flushes_the_directory_of_a_file_that_a_later_one_has_created`.
