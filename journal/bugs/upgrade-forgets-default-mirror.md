# A default mirror that 0.5.0 had left kept a withdrawn donor

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A site moved its mirror to a second disk under 0.5.0. After the upgrade, a withdrawal exited with 0, and
  `mirror/` in the node directory kept the donor's values.
- **Cause.** 0.5.0 recorded only the configured directories.
- **Fix.** `data/` and `mirror/` of the node directory count as former directories if they hold the secret or cells. A first version
  lacked that condition, and a further test found that it advised deleting a steward's own `data/datasets/`. Nothing records the other paths
  that 0.5.0 has left, so the changelog tells the steward to delete those.
- **Test.** `test_default_mirror_that_an_earlier_release_has_left_is_named`, and
  `test_own_files_under_a_default_name_are_no_former_directory`.
- **Cost.** Such a site starts only after the steward has deleted the directory.
