# A restored node accepted a revoked peer

- **Found by** an independent test of access control.
- **Symptom.** A node that was restored from before a revocation, or had never got the list, accepted the revoked peer. Such a
  server showed that peer's removal of a run as done, although both sites had refused it.
- **Cause.** Only `certs install-crl` distributed the list.
- **Fix.** Both ends of a connection send their lists before any message, and again after a change. The receiver verifies the
  CA's signature, keeps the union and stores it. A site must hear from its servers before it sends data, and a server from a
  site before it stores a request, so both have the lists by then. The server checks the researcher again after that wait. A
  client names the digest of its revocations in each request, and gets the lists instead of a reply if the server's differs.
- **Rejected.** A field in the pages of a pull would miss the shards, and follow a connection's first messages. Keeping only
  the newest list would lose revocations after a restore of the CA.
- **Tests.** `tests/transport/test_revocations.py`, `tests/simulator/cluster/test_revoked_removal.py` and
  `tests/system/test_revocation.py`.
- **Cost.** A new kind of frame, which only a peer that announces it in the handshake is sent.
- **Limit.** A node that reaches only the revoked peer cannot learn of the revocation. A restored server that no site or
  shard has reached yet shows that peer what its backup holds.
