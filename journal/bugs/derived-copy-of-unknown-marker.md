# A derived copy of an unknown marker becomes a feature

- **Found by** an independent test of files as users save them. Release 0.3.0 has it too.
- **Symptom.** With `NAME` and `NAME_lag` for each marker, `phospho.S6_lag` was a feature. The effect on accuracy was not measured.
- **Cause.** `_group_channels` groups the columns of an unknown marker only by a core with two capitals.
- **Fix.** None was tried.
- **Test.** `test_derived_copy_of_an_unknown_marker_is_no_feature`, an expected failure.
- **Since then.** Fixed in 0.5.0, which takes a column as a marker only by the built-in table, metadata or a convention.
  `test_derived_copy_of_an_unlisted_marker_is_no_feature` passes.
