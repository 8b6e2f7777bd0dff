# A second withdrawal erased a pool's last member

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** After two members of a pool of three were withdrawn, the third had no cells.

**Cause.** An id counted as the donor's if it shared a fifth of its cells and nothing divided it. The first withdrawal erased
what had divided it.

**Fix.** Under another id, only cells with the donor's values are erased, and the rest are undecided. A superset under
pseudonyms therefore needs a second command. See [the rule](../withdrawal-coverage.md).

**Test.** `test_last_member_of_a_pool_is_kept` in `tests/site/governance/test_withdrawal_certainty.py`.
