# A server's restart turned a paused run into a queued one

- **Found by** a review of the documented limits.
- **Symptom.** A run with an absent site was `paused` one round deadline late.
- **Cause.** Each server measures the absence from its own start.
- **Fix.** The client prefers the reply of a server that has waited long enough. If all have restarted, the status exits
  with 3 and names the site.
- **Test.** `test_restart_of_a_server_does_not_restart_the_round_deadline` in
  `tests/simulator/cluster/test_catch_up.py`.
