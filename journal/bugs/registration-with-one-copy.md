# A registration had one copy and no checksum

**Found by** an independent test of the operator's tools. One flipped bit stopped the site. After a restore with a
surviving mirror, later datasets stayed unregistered and kept one copy.

**Cause.** `catalog/` existed only in the node directory.

**Fix.** It is a mirrored store. Of two intact copies, the later write counts.

**Test.** `tests/site/storage/test_bit_flips.py`; `test_later_registration_wins_over_a_restored_copy` in
`tests/site/storage/test_registered_sources.py`.
