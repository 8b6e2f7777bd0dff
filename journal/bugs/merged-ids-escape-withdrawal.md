# A withdrawal kept the cells of an id that the source had merged

- **Found by** an independent test of a steward's commands.
- **Symptom.** After a link and a source with one id for both, the person's second 500 cells stayed in the prepared
  dataset and its exports.
- **Cause.** The merged source gave the same digest. Its attribution was replaced, but the outdated record of each row's
  donor still counted, and an unknown id read as erased.
- **Fix.** An attribution names its record by digest. An older record counts only if the attribution has all its ids.
- **Tests.** `tests/site/donors/test_histories.py`, "merged ids".
- **Cost.** None.
