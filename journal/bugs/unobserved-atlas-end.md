# An atlas that completed without a client was paused once a site stopped

- **Found by** an independent test of atlases.
- **Symptom.** The status was `paused` and the map was refused, although every site had completed its part.
- **Cause.** Only a client's request made a server collect the sites' progress.
- **Fix.** Each server polls the sites of every unfinished version, and stores what they report.
- **Tests.** `test_end_that_no_client_has_seen_needs_no_particular_site` in `tests/simulator/cluster/test_atlas_decisions.py`.
- **Cost.** One poll a second for each server and unfinished atlas, or one for every 100 runs, which slows to one in 30 s while
  nothing changes.
