# A default mirror that 0.5.0 had left kept a withdrawn donor

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A site moved its mirror to a second disk under 0.5.0. After the upgrade, a withdrawal exited with 0, and
  `mirror/` in the node directory kept the donor's values.
- **Cause.** 0.5.0 recorded only the configured directories.
- **Fix.** `data/` and `mirror/` of the node directory always count as former directories. Nothing records the other paths
  that 0.5.0 has left, so the changelog tells the steward to delete those.
- **Test.** `test_default_mirror_that_an_earlier_release_has_left_is_named`.
- **Cost.** Such a site starts only after the steward has deleted the directory.
