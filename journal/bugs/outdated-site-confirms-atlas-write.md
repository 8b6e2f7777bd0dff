# A site that had lost a write still confirmed it

- **Found by** an exhaustive model of the replicated record.
- **Symptom.** A repeated `atlas cancel` was confirmed by two copies, and after a second lost disk the status was `running`.
- **Cause.** A server counted each site whose last exchange had the right digest, also if it had since restarted with an old
  disk.
- **Fix.** Servers and sites have an epoch that changes whenever they may have lost a record. A node counts only if it answers
  the read after the write with the epoch in which it stored the write.
- **Tests.** `test_site_that_has_lost_a_write_does_not_confirm_it` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** One more message to each site for each write. A repeated command needs its sites again.
