# A new filtered run used outdated meta-cell labels

**Found by** an independent test of releases. After one unrelated label was corrected, 59 of 616 partner cells of a new
run got a label outside the filter.

**Cause.** Any edit draws other voters, which changes close votes. Only the cell mask was compared, and the first
meta-cell mask was reused.

**Fix.** A run stores the current meta-cell mask at its admission, in `selections/`. This mask and the cell masks have a
third copy in the node directory, so a run can also be replayed after an edit and the loss of both disks, which used to
lose its result.

**Test.** `test_new_run_selects_metacells_by_their_current_labels_and_an_earlier_run_keeps_its_own` in
`tests/site/daemon/test_source_changes.py`; the first test of `tests/system/test_filter_recovery.py`.

**Cost.** In the node directory, one byte for each cell and filter, and one for each meta-cell and filtered run.
