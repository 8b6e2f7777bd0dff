# Matching 3 million cells on one machine needed more than 4 GiB

- **Found by** a test of the documented commands at full size.
- **Symptom.** `fedmatch.match` on backed objects peaked at 4.8 GiB of anonymous memory.
- **Cause.** anndata loads a backed matrix to write it. Both files were prepared at once, and glibc kept 1.2 GiB that
  their threads had freed.
- **Fix.** HDF5 copies a backed matrix itself. The files are prepared in turn, and freed memory is returned after each.
  The command writes its outputs in parts, one after the other, and `fedmatch.match` hands its arrays to the user's
  objects without a copy.
- **Test.** `tests/datasets/sources/test_anndata_objects.py` and `tests/results/test_annotate.py`.
  The full size was measured by hand.
- **Cost.** The two preparations no longer overlap.
