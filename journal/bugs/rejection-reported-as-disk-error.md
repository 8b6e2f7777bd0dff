# A site's rejection of a record was reported as a disk error

- **Found by** an independent test of revocations.
- **Symptom.** A removal signed with a revoked key gave `could not write run to its disk`.
- **Cause.** The server discarded the site's reason.
- **Fix.** The error has it.
- **Test.** `test_unconfirmed_submit_has_the_reason_of_the_site` in `tests/simulator/cluster/test_catch_up.py`.
