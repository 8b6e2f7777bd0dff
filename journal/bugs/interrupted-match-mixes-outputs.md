# A repeated `match` mixed the outputs of two runs, or replaced an edited one

- **Found by** an independent test of the commands' outputs.
- **Symptom.** After Ctrl-C, the two result files had the pair ids of different runs. Without a fault, a column that the
  user had added to an output was lost.
- **Cause.** Each file was synced and renamed in turn. Only a matrix marked a file as the user's.
- **Fix.** All three files are synced first. The old ones are deleted before the first rename, and `run.json` is renamed
  last. Ctrl-C completes the renames. An h5ad file is replaced only if it has no element that an export lacks; anndata
  adds some at every save.
- **Test.** `tests/deploy/test_match_outputs.py`.
- **Cost.** SIGKILL between the renames leaves some outputs missing. Exchanging the directory instead would move the
  user's other files.
