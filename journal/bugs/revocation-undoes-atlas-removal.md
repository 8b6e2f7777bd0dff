# A revocation undid a confirmed removal of an atlas at absent sites

- **Found by** an independent test of operations.
- **Symptom.** Two sites that returned after the revocation kept the result of their run.
- **Cause.** They skipped each command of a revoked certificate, because nothing showed that the removal had preceded the
  revocation.
- **Fix.** The record has the earliest time at which a server accepted the removal, as a run's record has.
- **Tests.** `test_revocation_does_not_undo_a_removal_at_absent_sites` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** One appended field. A removal by 0.5.0 has no such time.
