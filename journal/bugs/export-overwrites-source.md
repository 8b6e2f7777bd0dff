# An export replaced a file of a source with several files

- **Found by** an independent test of the clients.
- **Symptom.** `site export --output batch1.h5ad` exited with 0 and destroyed raw data of which the site has no copy.
- **Cause.** The output was compared only with the registration's path, which is then the files' common directory.
- **Fix.** It is compared with every file that the readers list for any registration, by resolved path and by inode.
- **Test.** `tests/site/test_export_targets.py`.
