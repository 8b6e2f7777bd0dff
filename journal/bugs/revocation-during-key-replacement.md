# A new list had no effect during a key replacement

**Found by** an independent reading of the access code. `install-crl` exited with 0 while the node kept accepting the
revoked peer.

**Cause.** A node reloaded all four PEM files or none.

**Fix.** Revocations load on their own, and both ends check them after each handshake.

**Test.** `tests/transport/test_revocations.py`.
