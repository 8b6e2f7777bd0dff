# A dataset that excluded a withdrawn donor kept their row of the sample sheet

**Found by** an independent test of a steward's ordinary edits.

**Symptom.** The diagnosis stayed in that dataset's registration and manifest. Deleting the donor's file ended its releases.

**Cause.** Only datasets with a withdrawal lost annotations or tolerated a missing file.

**Fix.** A dataset loses the annotations of each file that it excludes and that a withdrawal has emptied in another dataset,
under the same path. It is reread without missing files, and its hash decides. A donor whom every dataset excludes still
cannot be withdrawn.

**Test.** The last two tests in `tests/site/governance/test_withdrawal_exclusions.py`.
