# Matching 3 million cells on one machine needed more than 4 GiB

- **Found by** a test of the documented commands at full size.
- **Symptom.** `fedmatch.match` on backed objects peaked at 4.8 GiB of anonymous memory.
- **Cause.** anndata loads a backed matrix to write it. Both files were prepared at once, and glibc kept 1.2 GiB that
  their threads had freed.
- **Fix.** HDF5 copies a backed matrix itself. The files are prepared in turn, and freed memory is returned after each.
  The command writes its outputs in parts, one after the other, and `fedmatch.match` hands its arrays to the user's
  objects without a copy.
- **Test.** `tests/datasets/sources/test_anndata_objects.py` and `tests/results/test_annotate.py`.
  The full size completes on one core under `prlimit --data` at 4 GiB.
  On two or four cores, `fedmatch.match` exceeds that limit, which also counts an arena of 1 GiB
  that Arrow reserves but hardly uses. Returning freed memory between the stages did not suffice on four cores.
- **Cost.** The two preparations no longer overlap.

**Second fix.** On four cores the data segment peaked at 4.37 GiB while the results were built, which held a second copy of
6 million names as Python strings. They now share the caller's names, and the run completes under the limit with the same version. The peak,
3.97 GiB with 2.65 GiB of anonymous resident memory, is now in the RNA preparation, so the margin under `prlimit --data` is small.
Arrow's arena stays: replacing its allocator would change the caller's whole process.
Test: `tests/results/test_export.py::test_anndata_shares_loaded_names_only_if_they_are_equal`.

**Open.** A later run of `fedmatch.match` on four busy cores failed under the limit, at an allocation of 286 MiB in `_store_cells`.
The command passed. No further fix was tried.
