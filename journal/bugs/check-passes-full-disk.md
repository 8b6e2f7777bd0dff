# `check` and the dashboard passed a node with a full disk

**Found by** an independent test of statuses. With 0 free bytes, `check` printed "storage: writable" at a site and passed at a server.
The dashboard showed that server as online, and its errors did not name it.

**Cause.** The probe was an empty file, which needs no block, and servers had none. An overview lacked the state of the ledger.

**Fix.** `check` writes and flushes 64 KiB in each directory of a site or server, with a timeout. The dashboard shows a server that
cannot write its ledger as `failed`, and the researcher API adds the server's name to ledger errors.

**Test.** `tests/deploy/test_storage_check.py` and `tests/simulator/cluster/test_reported_causes.py`.

**Left.** A site that starts on a full data disk dials no server until its ledger opens, so statuses call it unreachable; `check`
names the cause. `site remove-run` needs space for its tombstone. On a frozen disk `check` prints the finding, but cannot exit before
the write returns.
