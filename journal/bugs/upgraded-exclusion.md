# An exclusion blocked the releases of an upgraded dataset

Found by an independent test of upgrades. 0.3.0 prepared two files with `--exclude doublet=True`, spelled `True` and `TRUE`.
After the upgrade, every label transfer failed.

**Cause.** The refusal of labels that 0.3.0 split by spelling also applied to exclusions, which had matched every spelling.

**Fix.** Exclusions read the column without that check.

**Test.** `tests/datasets/sources/test_earlier_interpretations.py::test_exclusion_still_matches_every_spelling`
