# One version of an atlas mixed old and corrected labels

- **Found by** an independent test of atlases.
- **Symptom.** After a site had corrected its labels, an update gave a new partner the new ones and kept the old ones at
  the others.
- **Cause.** A label edit keeps the dataset's digest, so the transfer's request was the same, and its earlier delivery
  counted.
- **Fix.** The catalog has a digest of each dataset's imported files, and every transfer names it. A transfer or a map
  under another digest is refused, and `atlas update` then sends the labels again. The generation was the first choice,
  but a superseded dataset follows later imports without a new one.
- **Other columns.** The first fix also refused after an edit of an unrelated column, as an independent check showed. A
  catalog cannot have a digest for each column without disclosing their names. The sender therefore stores the digest of
  the atlas's column for each import that it reads, and accepts a later import with the same one.
- **Tests.** `test_version_has_the_labels_of_one_import` in `tests/atlas/test_pinned_inputs.py`.
- **Cost.** After an import with other labels, the map needs an update. `run transfer-labels` no longer changes an
  atlas, and a partner stores the labels of each import that an atlas has used.
