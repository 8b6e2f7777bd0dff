# A dataset of 0.3.0 could not be prepared again under its name

- **Found by** an independent test of the method's fixes.
- **Symptom.** The identical `site prepare` exited with 2 and asked for another name.
- **Cause.** The new lineage checks change the digest without a new format version, so the dataset counted as other
  content.
- **Fix.** Equal source content and options with other lineage findings supersede the dataset, as a corrected
  declaration does.
- **Test.** `tests/site/storage/test_new_lineage_calls.py`.
