# A withdrawal published a private cohort

**Found by.** An independent test of site governance.

**Symptom.** A pipeline had overwritten the source with another cohort. The withdrawal prepared that cohort as the
successor, and its labels reached the partner.

**Cause.** The successor was whatever lay at the source's path.

**Fix.** An automatic successor must have exactly its predecessor's features and the hashes of its remaining cells. It
keeps the value scale, and takes the floors of the present policy.

**Test.** `test_changed_source_gives_no_successor` in `tests/site/governance/test_withdrawal_successors.py`.

**Cost.** After a source has grown, the steward has to run `site prepare`.
