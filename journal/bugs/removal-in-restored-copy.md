# A removal in a test restore deleted the original site's result

**Found by** an independent test of restores.

**Symptom.** The steward cleaned up a second copy with `site remove-run` and `site remove-dataset`. The serving site later
repeated both.

**Cause.** The commands stored the removals at the servers under the site's identity.

**Fix.** A restored or copied directory that has not caught up deletes its own files, sends nothing and exits with 3.

**Test.** `test_restored_copy_sends_no_removal` in `tests/site/governance/test_server_replies.py`.
