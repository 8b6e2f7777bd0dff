# An inconclusive run's scores left under `accept_inconclusive = false`

- **Found by** an independent test of the guards.
- **Symptom.** After the policy was edited, an atlas's summary, its map and the `directions` of profiles still left for
  an inconclusive run.
- **Cause.** Only the rounds read the key.
- **Fix.** The egress applies it to every release that derives from latent scores, and `site atlases` names it.
- **Tests.** The column `inconclusive` of `tests/site/daemon/test_egress_table.py`.
- **Cost.** None.
