# A site sent scores to a partner that it had revoked

**Found by** an independent reading of the access code. If the server lacked the list, the run succeeded.

**Cause.** Sites connect only to servers, and a revocation list holds serial numbers, not names.

**Fix.** `Step` and `Accept` carry the serial number with which the partner is connected to the server, and the site
rejects a revoked one. The run pauses, so that it resumes if the partner returns with a new key.

**Test.** `tests/system/test_revocation.py`.

**Cost.** One more field in two messages. A server of 0.3.0 omits it.
