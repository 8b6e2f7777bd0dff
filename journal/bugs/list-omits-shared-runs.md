# A list omitted the runs of other researchers

- **Found by** an independent test of the servers, in two ways.
- **Symptom.** A colleague's `run list` was empty and exited with 0: after a restart of the servers while none reached both
  sites, and after the replacement of a server if one site was retired.
- **Cause.** A server shows such a run only by [catalogs received since its start](old-catalog-shows-hidden-runs.md). The
  quorum of a list did not require one server to have both, and a retired site's copied catalog did not count as received.
- **Fix.** The quorum requires it, and that catalog counts.
- **Test.** `tests/simulator/cluster/test_shared_runs.py`.
- **Cost.** In that partition, every researcher's list exits with 3.
