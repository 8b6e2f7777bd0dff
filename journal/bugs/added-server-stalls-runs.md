# An added server never counted for a site

- **Found by** an independent test of the two levels.
- **Symptom.** After a successful `change-servers --add` with 0.2 s of latency, its runs stayed paused.
- **Cause.** The link's first exchange of withdrawals was in flight when the site adopted the final membership. Nothing
  repeated it, so every pull was discarded.
- **Fix.** An exchange is due whenever its membership version is not the current one.
- **Test.** `test_site_catches_up_with_a_server_whose_first_reply_follows_the_final_membership` in
  `tests/simulator/cluster/test_membership.py`.
