# A withdrawal changes other donors' atlas labels (open)

- **Found by** an independent test of persons.
- **Symptom.** 5 of 4,381 other cells got another `atlas_label` in the same version.
- **Cause.** The label is the one with the largest sum of `match_label_score`. Each export computes those scores from
  the remaining cells and their redacted embedding, so close votes change.
- **Fix.** None yet. Storing the label model does not help, because the embedding changes too. A vote by `match_score`,
  which a withdrawal keeps, would be exact, but [lowers the accuracy](../atlas-consensus.md#the-vote) by 0.002: more
  cells than the 0.001 that change, none of which becomes less likely to be right. What remains is to store each
  version's winners before the redaction. That is a new kind of file with its own erasure, and delays the withdrawal by
  an export of each version.
- **Tests.** `tests/atlas/test_withdrawal_labels.py` is a strict `xfail`.
- **Cost.** None.
