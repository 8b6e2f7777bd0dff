# Exports keep the row numbers from before a deletion

- **Found by** an independent test of exports. Release 0.3.0 has it too.
- **Symptom.** After a withdrawn donor's rows were deleted from a table without ids, `annotate` on a subset of the edited table
  gave 17% of the cells the right label instead of 79%. On the whole table it raises an error.
- **Cause.** The successor is prepared before the deletion, and stores the cells' names as they were then.
- **Fix.** None in the code; two were considered and not built. Reading the names from the source at each export would make
  exports need the source, and would break joins with copies from before the deletion. Refusing the edited source would end the
  releases again, but leave the exports as they are. The manual now says how to join, and to prepare the edited source again.
- **Test.** `test_successor_names_its_cells_by_the_row_numbers_after_a_deletion`, an expected failure.
- **Since then.** `annotate` and the recipe for R [refuse renumbered names](renumbered-cell-names.md) where the names show it.
