# Cells of a second file got their neighbours' ids

Found by an independent test of the readers. A file with `Cell ID` beside one with `CellID` was numbered from 0 and lost
its coordinates. After a join by name, its label accuracy was 0.06 instead of 0.89.

**Cause.** The union of all files' columns was classified once, with one id and one pair of coordinates.

**Fix.** Each distinct header is classified and stored on its own, and the features and their compartments must agree.
Classifying every file alone was rejected: it repeats the work for each file, and a file of a few cells has too little
evidence.

**Test.** `tests/datasets/sources/test_several_files.py::test_split_dataset_keeps_every_cell`
