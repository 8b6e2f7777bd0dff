# Going back to the previous release left a site that could not start

- **Found by** an independent test of upgrades.
- **Symptom.** After the documented restore with the surviving mirror, the earlier release exited at a file of a later
  format.
- **Cause.** One page said to restore the backup, and another to name the old mirror, which the upgrade had migrated.
- **Fix.** The procedure asks for a new mirror and the earlier release's `restore`. The failing programs are released,
  so only the procedure can change.
- **A bug of that fix.** An independent review of the documents followed it with 0.3.0. The empty mirror lacked a later
  withdrawal, and the export held all 640 of the donor's cells. 0.3.0 reads the mirror of 0.4.0, so the procedure now keeps
  it. For older releases, it repeats the withdrawals and removals.
- **Test.** `tests/archives/test_going_back.py` follows the procedure with 0.3.0, and fails with an empty mirror.
