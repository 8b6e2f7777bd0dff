# The first upgraded server failed runs of the previous release

- **Found by** an independent test of restores and upgrades.
- **Symptom.** 6 of 12 runs failed after the restart of a shard; with five servers, 6 of 48 without any fault.
- **Cause.** With no ready holder, the upgraded server became the owner, and failed every older run.
- **Fix.** It does so only if a site is newer than the run, or if the run has no other server.
- **Test.** `tests/server/test_upgrades.py`.
- **Cost.** If all of several servers are newer, the run waits and names the sites to upgrade, and fails after that.
