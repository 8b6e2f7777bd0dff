# A frozen mirror keeps runs visible to an unlisted researcher

**LEAK,** to a researcher who was listed before, for as long as the disk is frozen. **An ordinary fault:** the mirror hangs, as a
network file system does. The node directory is healthy, and the site serves and reaches all its servers.

**Promises.** An edit of the policy takes effect at once, and a researcher sees only the runs and reports for which the policies
list them. A site whose disk is full tells the servers that its catalog is outdated, and they then refuse these requests.

**Steps.** A run succeeds. The site's mirror is frozen with `fsfreeze`, and the steward removes another researcher from
`policy.toml`. 25 s later, that researcher's `run status` and `run report` exit with 0, and `run list` has the run.

**Cause.** `_Site._publish_catalog` (`site/daemon/service.py`) waits for the flush of the catalog's audit entry, and sets
`is_catalog_outdated` only if that flush fails. A flush that blocks never sets it. `_follow_files` waits with it, so no later edit
is noticed either. The servers get `is_disk_blocked`, but `RunReader._check_listed` and `ListReader` ignore that.

**Control.** Without the freeze, both commands exit with 6, and the list omits the run.

**Repeated** in 2 of 2 runs.

**Fix.** Report the catalog as outdated from the moment at which a change is read until it has been sent, and read the policy in a
task that waits for neither the data directory nor the mirror.
