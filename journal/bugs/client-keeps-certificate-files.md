# A running client ignored renewals and revocations

**Found by** an independent test of access control. A dashboard failed when its earlier certificate expired, and went on
using a revoked server.

**Cause.** `ServerPool` created one TLS context for its lifetime.

**Fix.** It shares the nodes' reloading credentials, and checks the server's certificate before it reuses a connection.

**Test.** `tests/transport/test_revocations.py`.

**Cost.** Every client command imports `cryptography`: 65 ms in one measurement on a busy machine.
