# File names as ids hid a withdrawn donor

**Found by** an independent test of withdrawals on real tissue.

**Symptom.** With `--donor-column sample`, the donor's second visit stayed in use in two other datasets.

**Cause.** Every source of several files has that column, so the name of any other file counted as the id of somebody else.

**Fix.** A file name rules a cell out only if it is another id of the named dataset. No column does if it gives the donor's
own cells another id.

**Test.** `test_file_names_as_ids_do_not_hide_the_donor_in_other_files` in
`tests/site/governance/test_withdrawal_certainty.py`.
