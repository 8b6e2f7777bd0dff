# A waiting run was refused although its researcher had renewed

**Found by** an independent test of access control. A site that returned after the earlier certificate's expiry refused
the run.

**Cause.** The certificate in the request was compared with the current time.

**Fix.** It is compared with `submitted_at`, which the server sets. The time at which the site first stores the request
would not do, because the site may be down until after the expiry.

**Test.** `tests/site/daemon/test_revoked_researcher.py`.
