# Preparation kept every HDF5 file open

Found by an independent test of the readers. The 1,020th file exceeded the descriptor limit, and 500 RNA files needed
6.7 GiB.

**Cause.** Each reader held its file, with HDF5's caches, and its own list of genes.

**Fix.** A pool keeps eight files open, readers hold only paths, and files with one header share its columns.

**Test.** `tests/datasets/sources/test_several_files.py::test_few_hdf5_files_are_open_at_a_time`
