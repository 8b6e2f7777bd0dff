# A restored server cancelled a succeeded run

- **Found by** an independent test of the servers' core.
- **Symptom.** `run cancel` printed `cancelled`, and an intact site deleted its result. With the server's clock behind,
  the loss was permanent.
- **Cause.** All servers could settle a cancellation without any site and without having caught up.
- **Fix.** It needs a site and a read quorum; see [the levels](../catch-up-levels.md). Ranking a success above an earlier
  cancellation was tried and rejected, because a reported cancellation would then give way.
- **Test.** `test_reverted_server_does_not_cancel_a_succeeded_run` in `tests/simulator/cluster/test_catch_up.py`.
- **Cost.** No cancellation while both sites are down.
