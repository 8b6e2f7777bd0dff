# A swap with a withdrawn person could not be corrected

- **Found by** an independent test of a steward's commands.
- **Symptom.** The returning cells counted as an addition below the donor floor. The refusal discarded the reassignment,
  so the withdrawn person stayed published.
- **Cause.** `check_added_persons` compared cell counts, and a reassignment was stored only with the new version.
- **Fix.** Cells that the dataset has had are no addition. A reassignment that gives a cell to a withdrawn person is
  committed even if the new version is refused. A new person now counts against the floor even if the cell count does
  not rise.
- **Tests.** `tests/site/donors/test_histories.py`, `tests/site/commands/test_additions.py`.
- **Cost.** None.
