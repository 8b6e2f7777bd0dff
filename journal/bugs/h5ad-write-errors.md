# An h5ad export ignored failed writes

- **Found by** an independent test of a site's storage.
- **Symptom.** After a briefly full disk, a readable file with genes of zeros replaced a good export, and the process
  crashed at its exit.
- **Cause.** HDF5 buffers small writes until a dataset is closed, and h5py closes it in a destructor, which drops the
  exception.
- **Fix.** `storage/hdf5.py` gives HDF5 a file object that records the first error, and raises it after the close. It
  runs outside the main thread, because Ctrl-C would otherwise raise inside such a write. Exports, `match`, `simulate`
  and the input copies of `fedmatch.match` use it.
- **Test.** `test_h5ad_writer_raises_the_error_of_a_full_disk` in `tests/results/test_export.py`, at ten file sizes.
- **Cost.** Ctrl-C ends an h5ad export only after its temporary file is complete.
