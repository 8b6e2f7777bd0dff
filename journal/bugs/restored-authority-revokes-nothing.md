# A restored CA reported a revocation that revoked nothing

- **Found by** an independent test of operations.
- **Symptom.** `certs revoke` exited with 0, and the key that had been certified after the backup kept its access.
- **Cause.** The CA revokes only the certificates in `issued/`.
- **Fix.** The command exits with 2 if it adds nothing, and names the remedy, which the manual now has too. A CA that has lost the
  earlier revocation as well still cannot tell.
- **Tests.** `test_revocation_that_adds_nothing_fails` in `tests/transport/test_revocations.py`.
- **Cost.** A repeated `certs revoke` exits with 2.
