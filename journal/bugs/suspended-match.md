# `fedmatch match` failed after a suspension

**Found by** an independent test that suspended the command and its nodes for 130 s, as a batch scheduler does. The command exited
with 3: "cannot reach server server-1: timed out".

**Cause.** The clock advances during a suspension, so requests and links time out. `match` gave up at the first unavailable node or
paused status, and counted the suspension towards the timeout of its cluster's start.

**Fix.** It repeats each request up to 30 times unless a node has exited; all are idempotent. One poll adds at most 30 s to the start's timeout.

**Test.** `tests/deploy/test_suspension.py`.

**Cost.** A lasting pause, as on a full disk, is reported about 20 s later.
