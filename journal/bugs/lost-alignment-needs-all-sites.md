# A site that lost both disks could not regain its alignments

- **Found by** a review of the promises.
- **Symptom.** It regained only the newest version's, only if all other sites answered, and not at all after a
  withdrawal.
- **Cause.** An alignment had two copies, and computing it again needs every site's summary.
- **Fix.** The node directory has a third copy, like a filter's masks. An alignment holds no cell. After the loss of all
  three, a backup or the other sites remain the remedy.
- **Tests.** `test_alignments_of_all_versions_survive_both_disks_without_another_site` in `tests/atlas/test_faults.py`.
- **Cost.** About 20 KB and 4 KB a run for each version, in the node directory.
