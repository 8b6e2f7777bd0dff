# Going back to the previous release left a site that could not start

- **Found by** an independent test of upgrades.
- **Symptom.** After the documented restore with the surviving mirror, the earlier release exited at a file of a later
  format.
- **Cause.** One page said to restore the backup, and another to name the old mirror, which the upgrade had migrated.
- **Fix.** The procedure asks for a new mirror and the earlier release's `restore`. The failing programs are released,
  so only the procedure can change.
- **Test.** The finder's script passes with a new mirror, as the page now says.
