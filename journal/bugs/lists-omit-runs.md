# Lists omitted runs without a warning

- **Found by** an independent test of requests.
- **Symptom.** A list was empty although the researcher had a run behind three hidden ones. A filtered list with
  `include_unfinished` lacked the newest run and an unfinished one.
- **Cause.** The index of runs knew a dataset's digest but not its name, so the server dropped hidden runs after the
  limit, and the client took a short reply for the whole list. The search counted the appended unfinished runs towards
  `count`.
- **Fix.** The index's keys cover the name, so it selects exactly the visible runs. A reply states the sort time at which
  it was cut off, and neither the merge nor the search infers that from a length. The search counts and cuts only the
  newest runs.
- **Tests.** `tests/simulator/cluster/test_list_limits.py` and `tests/replication/test_search.py`.
- **Cost.** The ledger has format 5. Its migration decodes every record once. A server of 0.5.0 still has the first fault.
