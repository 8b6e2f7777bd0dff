# RNA monocytes were labelled as neutrophils

**Found by** an independent test of the matching.

**Symptom.** In whole blood against PBMC, 42% of the RNA monocytes were labelled as neutrophils. A filter without the granulocytes left 52% of them unmatched.

**Cause.** Neutrophils are `myeloid`, so the rounds fitted them to the monocytes. A filter acts only in the last round, when they already are the monocytes' counterpart.

**Fix.** A declared run leaves them out before round 0, unless the partner declares `granulocyte`; see [site-only types](../site-only-types.md).

**Tests.** The first three of `tests/method/test_site_only_types.py`.

**Cost.** An RNA dataset that has granulocytes must declare them. Each run reads all of the protein site's stored marker means.
