# Three slow partners blocked a fourth

- **Found by** a review of the documented limits.
- **Symptom.** Their runs held a site's 32 leases and its reserve, against "a slow site delays only its own runs".
- **Cause.** All pairs of sites without an open run shared one reserved run, at a site and at a server.
- **Options.** Preempting a slow run discards its round, so it may never finish. Admitting every pair's first run at a
  server would remove its limit in a burst, in which most pairs have one run.
- **Fix.** A site opens each partner's first run, up to four times its limit. A full server starts a pair's first run
  once the full site or the server has started none for 2 s; if runs do end, that pair is already first in the queue.
- **Tests.** `tests/site/daemon/test_slow_partners.py` and `tests/server/test_slow_sites.py`.
- **Cost.** A site with about 100 busy partners holds up to 1.5 GiB between steps instead of 384 MiB, and a server with
  only slow runs drives up to 192 instead of 48. Beyond that, memory takes precedence and runs wait.
- **Open.** `test_run_opens_while_stalled_runs_hold_the_memory_limit` is an `xfail`. Enough stalled runs reach any memory limit,
  so only preemption would pass it.
