# A run at idle sites was "waiting for capacity"

**Found by** an independent test of statuses: 64 of 110 statuses said so while a filter's column was read.

**Cause.** After any `busy` rejection the server opened the run with blocking requests, each of which set that reason.

**Fix.** Only a rejected `Open` makes the next attempt block. The reason is cleared once both sites have opened the run.

**Test.** `tests/simulator/cluster/test_reported_causes.py`.
