# A server with an empty disk hides the runs of an absent or retired site

- **Kind.** PROMISE, and a regression: release 0.5.0 answers.
- **Promise.** A command shows what a policy governs if each server that could have an edit has answered
  (docs/architecture.md, Visibility). A server's data directory is optional when its machine is replaced (docs/recovery.md).
- **Steps.** A run succeeds. One of its sites stops, or is retired. One of three servers restarts with an empty data
  directory. All servers are up.
- **Result.** The researcher's own `run report`, and a colleague's `run status`, exit with 3: "server-1 may know of an edit;
  start the absent nodes". No server is absent, and `run list` shows the run. For a retired site, this does not end.
- **Cause.** `QuorumClient._check_catalogs` in `replication/client.py` discards the errors of `GetSites`. A server without a
  catalog of the site replies with `NotFoundError`, and so counts as one that has not answered.
- **Control.** `--control` restarts the server with its data, and both commands succeed.
