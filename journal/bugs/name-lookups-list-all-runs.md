# A lookup by name listed the whole history

- **Found by** an independent test of the limits, and one of daily use.
- **Symptom.** With 3,000 stored runs, 40 concurrent `run wait NAME` timed out. 95 runs with long filters blocked a
  server. One unreadable run disabled every name.
- **Cause.** The client listed 10,000 runs and filtered them. Each status escaped its filters in full, the list read again
  the status of runs that the query could not select, and the server went on for clients that had left.
- **Fix.** The ledger has indices by name and by id. A status has at most 500 characters of a filter and 4,000 of a
  reason. Only the runs that a query can select need a quorum. A list's timeout grows with its length, the server stops
  between pages once the connection has closed, and `wait_for_run` retries the lookup.
  `check` at a site or a researcher fails if its servers differ from the sites', which had caused the unreadable run.
- **Tests.** `tests/simulator/cluster/test_list_limits.py`; `count_instructions` in `tests/replication/test_ledger.py`
  shows that a lookup does not grow with the history.
- **Cost.** Two more indices. A list of 10,000 runs, or with the unfinished ones, waits up to 44 s for a hung server that
  its quorum needs.
