# A later source with fewer features brought back a withdrawn donor

**Found by** a review of the first fixes of withdrawals.

**Symptom.** `site prepare` accepted a withdrawn donor's cells under another id if the source lacked a feature in which they had
values.

**Cause.** A tombstone has one hash over all of a cell's features.

**Fix.** A hash is a sum of invertible terms, one for each value. The difference of two hashes therefore shows whether a cell
lacks exactly one value of a missing feature. If more are missing, the new cells are compared on the common features with the
donor's rows in the withdrawn dataset's source.

**Test.** `test_withdrawn_cells_are_refused_with_another_id_and_fewer_features` in
`tests/site/governance/test_withdrawal_successors.py`.

**Cost.** A preparation that lacks a feature of a dataset with a withdrawal reads that dataset's source twice.

**Still open,** as an expected failure of that test: every cell lacks two or more values, and the donor's rows have been deleted
from the first source. The site then holds nothing but the hashes. Two unknown 32-bit values can complete almost any cell to any
64-bit hash, so no test of the hashes can decide. Hashes of small groups of features would decide, but their values could be
enumerated, so the donor would not be erased.
