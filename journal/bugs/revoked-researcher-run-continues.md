# A revoked researcher's run went on

**Found by** an independent test of access control. A paused run resumed after the revocation, and the RNA site sent ten
more data messages.

**Cause.** Sites checked the request's certificate only until round 0 was committed.

**Fix.** They check it when a run opens and before each step. A started run fails instead of pausing, since a revocation
is permanent. Replays are exempt: they repeat earlier messages, and refusing them would lose a site's result.

**Test.** `tests/site/daemon/test_revoked_researcher.py`.

**Cost.** A researcher who replaces a key submits their unfinished runs again.
