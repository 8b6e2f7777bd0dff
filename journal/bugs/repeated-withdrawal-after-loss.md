# Repeating a withdrawal after the loss of its dataset stopped the site

- **Found by** `make faults` with seed 102, whose steward repeats each withdrawal before `site confirm-withdrawals`.
- **Symptom.** Without a successor, the command failed and every dataset of the site stayed blocked. With one, it said
  that the dataset has no such donor.
- **Cause.** A request whose dataset is lost stays pending, because other datasets may hold the donor. That also applied to
  a request that had been searched before. The search for the donor ignored the tombstones of lost versions.
- **Fix.** A repetition leaves no pending request, and its earlier tombstone counts as finding the donor. The withdrawal of
  a new donor from a lost dataset still blocks the site until that is restored or removed.
- **Test.** `tests/site/governance/test_repetition_after_loss.py`.
