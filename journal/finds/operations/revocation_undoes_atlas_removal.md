# A revocation undoes a confirmed `atlas remove` at absent sites

**LEAK. An ordinary fault:** two sites are down while a departing researcher removes an atlas.

**Promises.** `atlas remove` deletes the results and labels of all its runs, and prints "A site that is absent deletes its
results when it returns". A confirmed request survives while one of its copies does.

**Steps.** An atlas of four sites succeeds. A protein site and an RNA site stop, and `atlas remove` exits with 0. The operator
then revokes the researcher, and the two sites return. `site atlases` lists nothing there, but both keep the run between them,
whose export exits with 0 and has 4,890 received labels. The revoked researcher cannot repeat the command.

**Cause.** `AtlasRunner._store_commands` (`site/daemon/atlas_runs.py`) skips every command whose certificate is revoked by now,
and reports the work as done. Unlike a run's tombstone, an atlas's removal has no time that shows that it preceded the revocation.

**Control.** Without the revocation, both sites delete the run. So they do if the researcher gets a new key and repeats the
removal (`--variant new-key`).

**Fix.** Store the time at which a server accepted the command, and treat it like `RunRecord.removed_at`.
