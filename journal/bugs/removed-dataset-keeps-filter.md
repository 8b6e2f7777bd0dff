# A removed dataset kept its filters

Found by an independent test of removals. Two names had one digest. One was removed and prepared again from corrected labels,
and its first filtered run was refused as edited.

**Cause.** Masks are stored by name, but were deleted only with their digest.

**Fix.** Their file names end in a hash of the dataset's name, and a removal deletes those files. A backup does not count that as a loss.

**Test.** `tests/site/governance/test_retired_datasets.py`
