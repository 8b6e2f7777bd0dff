# A cluster that did not become ready left no evidence

Found by an independent test: four times on a busy machine, a local cluster did not become ready, and its logs were
deleted with its temporary directory.

**Cause.** The timeout's error named only the pending nodes.

**Fix.** `wait_until_ready` first logs the last 20 lines of each node's log. The hang has [its own entry](port-collision.md).

**Test.** `tests/deploy/test_ready_timeout.py`
