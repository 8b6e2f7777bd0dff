# A cancellation that no site had stored blocked the run's status

- **Found by** a test that failed under load, and was then changed to avoid the case.
- **Symptom.** If both sites died while a server stored a cancellation, every status and list exited with 3 until a site
  returned.
- **Cause.** No report quorum held the cancellation, and the client could not omit it, because it needs that server for
  its read quorum.
- **Fix.** Like its own last commit, a server omits a cancellation that it has stored from a client until it knows of a
  site's copy. It has confirmed nothing until then, and never counts as a holder, so no status goes back. The cancellation
  applies when a site returns.
- **Tests.** `tests/simulator/cluster/test_unconfirmed_cancellation.py`.
  `test_cancellation_holds_and_shows_while_sites_are_down` cancels without its wait again.
- **Cost.** None.
