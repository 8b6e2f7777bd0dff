# A snapshot from before a change of servers exported a withdrawn donor

**Found by** an independent test of restores.

**Symptom.** The first export succeeded although all servers were up.

**Cause.** They all answered that the servers have changed, which counted as no answer.

**Fix.** The check repeats its request with the new membership.

**Test.** `test_snapshot_asks_again_after_it_has_learned_of_other_servers` in `tests/site/governance/test_server_replies.py`.
