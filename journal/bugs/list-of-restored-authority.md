# A list from a restored CA undid a revocation

**Found by** an independent test of access control. After the CA was restored and another name revoked, `install-crl`
re-admitted the first name. Its reading of the code added that any list could replace a corrupt one, and that a restored
CA could not revoke a later renewal.

**Cause.** The longer list counted as the newer one, and a revocation covered only the serial numbers in `issued/`.

**Fix.** A list must have every revocation that the node has retained. `install-crl --authority` merges a node's list
into the CA's, so that the refusal has a remedy. A renewal keeps all but the last 64 bits of the serial number, and
nodes compare that prefix, which has 95 random bits.

**Test.** `tests/transport/test_revocations.py`.

**Cost.** A renewal that 0.3.0 signed has an unrelated serial number, and a key certified after the backup is unknown to
the restored CA. Copy such a certificate to `issued/NAME/` before revoking.
