# Waiting clients locked out the shard that they waited for

- **Found by** an independent test of the limits.
- **Symptom.** 1,200 long polls held all 1,024 descriptors of a server, so its restarted shard could not connect. The
  server logged nothing.
- **Cause.** The server kept the soft limit, and researchers' connections were unbounded.
- **Fix.** Every node raises its soft limit to the hard one. Researchers get at most half of it and 4,096 connections, and
  then a 503 and a line in the log. A researcher with fewer than eight is still admitted.
- **Tests.** `tests/server/test_connections.py`.
- **Cost.** Beyond the limit, a waiting client polls instead of holding a request.
