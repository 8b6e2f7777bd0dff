# Latent scores leave after an inconclusive round 0

**Found by** an independent test that recorded what a server receives. It remains open.

**Symptom.** With shuffled links and `--accept-inconclusive`, 10 of a site's 12 messages held latent scores. The privacy page said
without a condition that none leaves before round 0 has passed.

**Cause.** The option exists to finish such a run, and a matching needs the scores. The site's policy does not read it.

| Option | Why it was not built |
|---|---|
| A policy key that forbids the option by default | The documented option would fail at every existing site, also in runs that pass, and unfinished runs would pause at the upgrade |
| A key that allows it by default | The default would be unchanged |

Neither protects much: the same researcher gets the scores of the same meta-cells from any run that passes. The privacy page now
states the exception.

**Test.** `test_no_latent_score_leaves_after_an_inconclusive_round_0` in `tests/privacy/test_disclosure.py` passes without the option,
and is an expected failure with it.
