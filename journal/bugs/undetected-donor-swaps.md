# Three kinds of corrected swap still erased the other person

**Found by** an independent test of [the first fix](withdrawal-after-corrected-ids.md).

**Symptom.** `site withdraw` exited with 0 and erased the cells that had the id at the preparation. After the advised withdrawal
from the corrected dataset, later preparations left out both donors.

| Case | Cause | Fix |
|---|---|---|
| The sample sheet is corrected | Only the preparation read it | The registration has the sheet's path, which a successor inherits |
| One donor is excluded, or already erased | The source was read with the dataset's exclusions, so the swap looked like a deletion or a new name | It is read without them. An id counts as renamed only if no row of the source or sheet, and no withdrawal from the dataset, uses it |
| The corrected source has a second dataset | Its existence counted as the steward's choice | That exception is deleted |
| Later preparations | The person's former id was suppressed like a pseudonym | The tombstone records that the source had given it to somebody else. The cells' hashes still refuse an uncorrected source |

An unreadable source skipped the check silently. It now gives a note; a refusal would prevent withdrawals without a source.

**Cost.** A source with exclusions or an edited sheet is hashed once more, and so is that of a dataset with a pseudonym. Both new
fields are optional, so no format version changes.

**Not covered.** Other ids in a copy of the source cannot be told from pseudonyms. Release 0.3.0 stored no sheet's path.

**Test.** `tests/site/governance/test_corrected_donors.py`.
