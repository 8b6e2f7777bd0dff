# A site could not start on a full or read-only mirror

**Found by** an independent test of a site's storage. Every start exited with 1, so the site could not free space
either.

**Cause.** Two repairs at the start raised `OSError`.

**Fix.** The site serves, and retries them every second.

**Test.** The last two tests of `tests/site/daemon/test_full_mirror.py`.
