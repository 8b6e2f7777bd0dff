# A withdrawal after a corrected sample swap erased the other person

**Found by** an independent test of a steward's ordinary edits.

**Symptom.** Two ids were exchanged in the source after the preparation. `site withdraw` erased the cells with the stored
id, kept those of the person who had withdrawn, and exited with 0.

**Cause.** Nothing compared the stored ids with the source's present column.

**Fix.** The site cannot tell a correction from new pseudonyms, so it refuses before it erases anything if cells have gained
or lost the named id. A whole id with a new, unused name is unambiguous. Once another dataset stores the present ids, the
steward chooses by naming a dataset. Repetitions, also after a restore, only report the difference. The search now always
reads the named dataset's source.

**Not covered.** A swap with a donor whom the dataset excludes is not detected. The person's former id stays in the
tombstone, so later preparations leave it out, and say so.

**Test.** `tests/site/governance/test_corrected_donors.py`.

An independent test of the fix found two cases that still erase by the earlier ids: a swap in the sample sheet, which only the
preparation reads, and a corrected source that already has a second dataset. [A second fix](undetected-donor-swaps.md) covers those and the
two cases above.
