# Pulse heights were read as areas

Found by an independent test of the readers. An FCS file that listed a stain's height before its area contributed
heights.

**Cause.** Columns of one name were matched between files by their order.

**Fix.** They are matched by detector, as are two antibodies of one marker. A file with only heights beside one with
areas is refused.

**Test.** `tests/datasets/sources/test_several_files.py::test_pulse_areas_are_read_in_any_order_and_never_mixed_with_heights`
