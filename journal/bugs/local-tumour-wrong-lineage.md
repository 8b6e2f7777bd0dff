# Tumour cells were matched with stroma if both sites keep most of theirs local

**Found by** an independent test on real tissue. With correct declarations and the donor floor, `mibi_breast` against half of the RNA of
`mibi_dcis` gave up to 77% of the tumour cells a wrong lineage, depending on the site secret. 0.3.0 did too.

**Cause.** The RNA site shared a few other cells with ambient epithelial transcripts, which kept the lineage common. It was unconfirmed,
but the verdict counts only the partner's shared meta-cells, and nine tenths of that tumour are local.

**Fix.** In RNA, an epithelial population needs 0.4 of the dataset's best ratio, or the dataset does not share the lineage. The runs with over
a fifth of the tumour wrong had 0.24 to 0.33. I first left out the local cells of any large lineage that is unconfirmed at the partner. That
unmatched most of a correctly matched tumour with four of eight random halves.

**Test.** `test_ambient_transcripts_do_not_stand_for_a_local_tumour` in `tests/method/test_lineage_checks.py`.

**Cost.** Some runs below the limit were mostly right. Their tumour now stays unmatched, and the status says so.
