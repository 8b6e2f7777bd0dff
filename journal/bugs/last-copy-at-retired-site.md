# A request whose last copy is at a retired site is lost (open)

- **Found by** a review of the promises.
- **Symptom.** After the servers and the partner have lost their disks, a run of a retired site is unknown.
- **Cause.** Retiring a site declares that it will not return, so the servers stop waiting for it.
- **Fix.** None is possible from the remaining nodes, whose state is the same as if the run had never been submitted.
  Waiting for the site would make every unknown id unavailable for good. Backups are the remedy, and retiring a site
  only while the servers hold its runs.
- **Tests.** `tests/simulator/cluster/test_retired_copy.py` is a strict `xfail`.
- **Cost.** None.
