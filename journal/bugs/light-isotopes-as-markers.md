# Unused mass channels were markers

Found by an independent test of the readers. One was `75As`.

**Cause.** The isotope table began at yttrium.

**Fix.** It has the trace elements.

**Test.** `tests/datasets/sources/test_fcs_misreads.py::test_unused_channels_of_light_isotopes_are_no_markers`
