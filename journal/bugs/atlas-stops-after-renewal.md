# An atlas stopped when the certificate that had signed it expired

- **Found by** a review of the promises.
- **Symptom.** After a renewal, its remaining runs were refused and its releases paused until `atlas update`.
- **Cause.** The sites compared the certificate's expiry with their present time.
- **Fix.** They compare it with the atlas's submission, as for an ordinary run. A revocation still stops everything, and
  a map needs a current certificate.
- **Tests.** `test_atlas_proceeds_after_the_expiry_of_its_certificate_unless_that_is_revoked` in
  `tests/simulator/cluster/test_atlas_gates.py`.
- **Cost.** The time of the submission is the signer's own claim. An expired key cannot connect, so only a server could
  submit a backdated atlas, as it could a run.
