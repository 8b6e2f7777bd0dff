# A filtered table is refused although both files have cell ids

**Kind:** PROMISE. A regression, whose second remedy does not work.

**Promise.** "The names are in the source's id column if the table has it" (`docs/formats.md`), and each error names its remedy.

**Steps.** Inspect the unchanged MCMICRO export with a table of `CellID` and `phenotype` for the cells that passed a quality check, `--id-column CellID` and `--exclude phenotype=NA`.

**Result.** The command exits with 2: "the source's cell names are row numbers … or give both files a column of unique ids". Both files have one, and the option declares it.
Only the other remedy works, padding the table. The same source without one of its middle rows is not positional. A segmentation numbers its cells from 1 without a gap, so this is the usual case.

**Cause.** `FileSource._iterate_part_names` takes a named id column with the values 1 to n for positions, also with `--id-column`, and `CellMetadata.check_names` then requires the same set.
A table with gaps cannot have been numbered again.

**Control.** A table with every cell is joined. Release 0.5.0 joins both.
