# A few withdrawn cells stay in a dataset without donors

- **Found by** an independent test of withdrawals.
- **Symptom.** In a second dataset with renumbered rows and no donor column, 202 of the donor's 208 cells were erased, and no
  dataset was reported as undecided.
- **Cause.** Not traced. The donor had 6 empty cells.
- **Fix.** None was tried.
- **Test.** None.
- **Since then.** 0.5.0 removed the search that erased too few cells. An import of a known person's cells without a donor column
  is refused instead; see [the registry](../persons-registry.md).
