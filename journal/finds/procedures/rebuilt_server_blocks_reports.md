# A rebuilt server blocks the reports of a retired site's runs

**Kind:** HANG, a regression from 0.5.0. The server can never get the missing catalog.

**Promise.** A command shows what a policy governs if "the site, or each server that could have the edit, has answered"
(`docs/architecture.md`). Retiring a site that has left is the remedy for waiting on it (`docs/recovery.md`).

**Steps.** Complete a run on three servers, and retire one of its sites. Replace one server's data directory with an empty one.
All servers run and have caught up. `run report` of the run's own researcher,
and a colleague's `run status`, exit with 3: "hub-3 may know of an edit; start the absent nodes". No node is absent but the
retired site. `run list` shows the run to the colleague.

**Cause.** The rebuilt server gets no catalog from the retired site, so it answers `GetSites` with `NotFoundError`.
`_check_catalogs` in `replication/client.py` discards the errors, and counts that server as silent.

**Smallest fix.** Count that reply as the catalog's version 0, as `unconfirmed_catalogs` in `server/reads.py` does.

**Control.** Both commands work if the server keeps its directory, and with 0.5.0 if it does not. They also work after
`cluster change-servers` has replaced the server (`--variant replaced`).
