# The third withdrawal missed a normalized copy

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** The steward deleted each donor's rows after the withdrawal, from a table without cell names. The third donor stayed
in a normalized copy.

**Cause.** The newest successor had other row numbers than the copy. Its predecessors were skipped, because they have the same
cells, and positions were compared only without common names.

**Fix.** A version with other cell names is searched too, and datasets of equal size are always compared by position.

**Test.** `test_normalized_copy_is_recognized_after_deleted_rows_have_renumbered_the_source` in
`tests/site/governance/test_withdrawal_evidence.py`.

**Cost.** One more comparison with all datasets for each renumbered version.
