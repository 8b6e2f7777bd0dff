# A bundle with a mistyped name renamed a node

**Found by** an independent reading of the access code. `certs install` accepted a renewal with another name or role.

**Cause.** Only the key and the CA were compared.

**Fix.** The identity must equal that of the installed certificate.

**Test.** `tests/transport/test_revocations.py`.
