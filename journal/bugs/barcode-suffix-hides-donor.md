# Renumbered barcode suffixes hid a withdrawn donor

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** A subset had one marker fewer, a deleted source, and other suffixes for all donors but the first. It stayed in use
with the donor.

**Cause.** Twenty common names, of any donor, counted as proof that a common cell has one name.

**Fix.** Names count only if all cells of the searched dataset, or most of the withdrawn donor's, have a counterpart.

**Test.** `test_renumbered_barcode_suffixes_do_not_hide_the_donor` in `tests/site/governance/test_withdrawal_evidence.py`.
