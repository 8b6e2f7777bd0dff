# Markers in `$PnN` had no links

Found by an independent test of the readers. The file had its detectors in `$PnS`.

**Cause.** `$PnS` always named a channel.

**Fix.** The keyword with more known markers names the channels.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_markers_and_detectors_may_be_exchanged`
