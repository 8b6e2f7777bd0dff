# A power loss undid a policy edit that the servers held

- **Found by** an independent test of the core.
- **Symptom.** After the restart, `policy.toml` had its earlier content, and the site applied it as a new edit.
- **Cause.** The site flushed the edit's number, but not the policy.
- **Fix.** It flushes the file and its directory before it numbers an edit.
- **Tests.** `tests/site/daemon/test_policy_flush.py`.
- **Cost.** Two flushes for each edit and each start.
