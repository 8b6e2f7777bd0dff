# A panel without a mononuclear marker lost its monocytes as granulocytes

- **Found by** an independent test of [the rule on granulocytes](../site-only-types.md), before its release.
- **Symptom.** Without CD14 and HLA-DR, no monocyte of `cytof_blood` was matched, although the file had no granulocytes.
- **Cause.** The granulocyte markers were compared with the highest mononuclear one, which was 0, so their background was evident.
- **Fix.** A panel without a mononuclear marker calls no granulocytes, as a panel without CD4 or CD8 calls neither.
- **Test.** `test_monocytes_are_matched_without_a_mononuclear_marker`.
- **Cost.** Such a panel's neutrophils get only the capped score.
- **Open.** With CD14 but no HLA-DR, pDCs have no mononuclear marker of their own, and 91% stay unmatched in a sample without
  granulocytes. `test_pdcs_are_matched_without_hla_dr` is an expected failure.
