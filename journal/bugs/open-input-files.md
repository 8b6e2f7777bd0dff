# Preparation kept every HDF5 file open

Found by an independent test of the readers. The 1,020th file exceeded the descriptor limit, and 500 RNA files needed
6.7 GiB.

**Cause.** Each reader held its file, with HDF5's caches, and its own list of genes.

**Fix.** A pool keeps eight files open, readers hold only paths, and files with one header share its columns.

**Cost.** 300 gzipped files of 660 cells and 36,601 genes took 214 s and 1.6 GiB, against 135 s and 4.4 GiB (one run each, three
threads on shared cores). With `prlimit --data` at 4 GiB and 1,024 descriptors, 500 such files needed 1.8 GiB, and 1,100 protein
files 0.65 GiB. Under the same limits on four cores, 1,100 simulated files of 1,000 cells needed 1.7 GiB for RNA and 0.95 GiB for proteins.

**Test.** `tests/datasets/sources/test_several_files.py::test_few_hdf5_files_are_open_at_a_time`
