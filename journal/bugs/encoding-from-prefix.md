# A Windows-1252 table was refused if it began with ASCII

**Found by** an independent test of inputs.

**Symptom.** A table whose first accent came after 64 KiB ended in "invalid UTF8 data". A decimal comma after row 200 got no
advice.

**Cause.** The encoding was taken from a prefix.

**Fix.** The whole file decides, once for each version of it. Mixed encodings and late decimal marks are refused with their
remedies.

**Tests.** The first three tests of `tests/datasets/sources/test_input_errors.py`.

**Cost.** One more pass over each text file. For a table of 142 MB, it adds 0.03 s of CPU time to the 2.1 s of opening it, and
0.76 s to 2.6 s if the file is gzipped (one measurement each).
