# A raised donor floor was not applied

**Found by** an independent test of access rules. After the floor rose from 1 to 3, one donor's gene still left.

**Cause.** The policy was compared with the smallest counts that the meta-cells happened to have. Pooling and noise
follow the floors of the preparation.

**Fix.** It is compared with those floors.

**Test.** `test_floor_that_the_metacells_meet_only_by_chance_is_not_met` in
`tests/site/daemon/test_dataset_identity.py`.

**Cost.** Such datasets have to be prepared again.
