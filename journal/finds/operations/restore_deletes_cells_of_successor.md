# A restored site deletes the only copy of every donor's cells

**LOSS. An ordinary fault:** a site is restored without its mirror, after a withdrawal.

**Promises.** Deleting or detaching a source affects no earlier run (docs/cell-store.md). A withdrawal erases no other person's
cells. A restored site repeats the withdrawal, and replays later runs (docs/backup.md).

**Steps.**

1. The steward detaches and deletes the source, and takes a backup with `--include-cells`.
2. A donor withdraws, and a run succeeds on the successor.
3. The steward removes the superseded version by its digest. With `--variant automatic`, the serving site does so by itself.
4. The site loses both disks, and is restored and started. Within seconds it deletes the name and all its cells.
5. `site datasets` lists nothing, `site withdraw` prepares no successor, and the run's export exits with 2, "restore the site
   from a backup". Each further restore ends alike, because the servers hold the removal.

**Cause.** `_repeat_removals` (`site/daemon/restrictions.py`) applies the removal of one digest to the version that is current
in the restored catalog. `list_removed_registration_names` (`site/storage/catalog.py`) then deletes the registration, and
`delete_unreferenced_cells` the cells, before a successor has been prepared from them. The same functions delete a restored
name's earlier versions; here nothing remains from which the dataset could be prepared again.

**Control.** If the superseded version stays, the repeated `site withdraw` prepares the successor, and the export is equal.

**Fix.** The removal of a superseded digest must keep the name and its cells until the successor exists again.
