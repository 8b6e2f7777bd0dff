# Latent scores left after an inconclusive round 0

**Found by** an independent test that recorded what a server receives.

**Symptom.** With shuffled links and `--accept-inconclusive`, 10 of a site's 12 messages held latent scores, against the privacy
page.

**Cause.** The lead shard alone applied the verdict and the researcher's option. A first attempt only stated the exception in the
documents.

**Fix.** The report of round 0 says if only the option let it pass. A site then ends the run before its first scores, unless its
policy has `accept_inconclusive = true`. Refusing the option itself would also have stopped the runs that pass.

**Test.** `test_no_latent_score_leaves_after_an_inconclusive_round_0` in `tests/privacy/test_disclosure.py`.
Three scripts of withdrawals, whose set-up needs an inconclusive run, were ported by adding the key to their policies.

**Cost.** Existing sites have to add the key to allow such runs. `fedmatch match` and new local clusters, which have one
custodian, set it. A site relies on the shard's report, as it does for a failed verdict.
