# A server of 0.3.0 confirmed a removal that it did not store

**Found by** an independent test of upgrades.

**Symptom.** `site remove-dataset` exited with 0, and a restore published the dataset again.

**Cause.** Any reply counted, and that release ignores the field with the removals.

**Fix.** Only a reply that lists the removals counts.

**Test.** `test_server_that_ignores_a_removal_does_not_confirm_it` in `tests/site/governance/test_server_replies.py`.

**Cost.** Removals exit with 3 until most of the site's servers are upgraded.
