# One donor could dominate a capped pool

**Found by** an independent test of outgoing arrays.

**Symptom.** In 0.2% of the pools, one donor gave over two thirds of the signal.

**Cause.** A pool was validated before its two largest values were capped, so two bright cells of other donors could make it
valid.

**Fix.** The three largest values carry their donor's group, and a pool has to be valid both before and after its cap.

**Test.** `test_no_donor_dominates_a_pool_after_the_cap` in `tests/privacy/test_threshold_limits.py`.

**Cost.** A dataset with a donor floor gets another digest than in 0.3.0; `has_strict_floors` in its manifest tells them apart.
Existing datasets keep their pools, because a release with other pools could be subtracted from their links. Repeating `site prepare`
under their name keeps them too, unless it changes their lineage calls.
