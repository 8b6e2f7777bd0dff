# A file that was replaced during preparation mixed two versions

An independent test of the readers listed it as a lead. An FCS or text file that was replaced after it had been opened was
read on without an error, and closing HDF5 files between reads would have extended that to them.

**Cause.** Each pass opens such a file by its path.

**Fix.** Sizes and modification times are compared when an HDF5 file is reopened, and for other files before the manifest is
written. A change is an error that can be retried.

**Test.** `tests/datasets/sources/test_several_files.py::test_file_that_is_replaced_between_reads_is_detected`
