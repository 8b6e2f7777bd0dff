# A swap stayed in place if the corrected source excluded the person

- **Found by** an independent test of the rules for imports, before their release.
- **Symptom.** The source had the right ids, and `consent=no` for the person. Their withdrawal exited with 0, and the
  earlier run kept their cells.
- **Cause.** Only the rows that an import keeps were compared with the stored cells.
- **Fix.** If an earlier version has cells that those lack, it is joined with the excluded rows too. And if the source
  lacks all cells of an id that has taken another's, those become a pool of the two.
- **A first attempt** took any excluded value for a person, so a remark such as `consent revoked` in place of an id took that
  person's cells. Only a known or mapped id counts now.
- **Tests.** `tests/site/donors/test_corrections.py`.
- **Cost.** Such an import hashes the source once more.
