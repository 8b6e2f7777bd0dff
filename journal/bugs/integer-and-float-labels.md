# One missing value split every cluster in two

Found by an independent test of the readers. Two files gave the labels `1` and `1.0`, and a filter omitted half of its
cells.

**Cause.** Each file's categories were converted to text by their own type.

**Fix.** Whole floats become integers if another file has integers, and booleans get one spelling. Text such as `1`
beside `1.0` in one file stays distinct.

**Test.** `tests/datasets/sources/test_several_files.py::test_only_the_data_types_of_annotations_are_unified`
