# A correction of one batch gives another batch's cells to the wrong persons

**Kind:** LEAK and LOSS, a regression from 0.5.0.

**Promise.** After `--reassign-donors`, "other batches keep their persons" (`docs/persons.md`). A withdrawal erases the
person's cells and no others (`docs/governance.md`).

**Steps.**

1. Prepare a first visit whose cells are named `cell_0`, `cell_1` and so on, and complete a run.
2. Add a second visit of mostly the same donors, named in the same way, with the advised `--unrelated-to`. P1 and P2 are
   swapped in it.
3. Correct the second file, and prepare it with `--reassign-donors`.
4. Withdraw P5, who had no part in the swap.

Step 3 gives most cells of the first visit to whoever has the same number in the second, and drops the first batch from the
current version. Step 4 exits with 0. The run still exports all 250 cells of P5, and has lost 167 cells of other donors for
good.

**Cause.** That of [the dropped batch](repeated_visit_drops_other_batch.md): `_join_batch` in `site/donors/joins.py` joins
one source row to a cell of each batch, by its values in one and by its name alone in the other. The version from before the
addition has only the first batch, so a fix within one version does not reach it.

**Control.** With other cell names in the second visit, the run loses exactly the cells of P5. Release 0.5.0 refuses
step 3, and changes nothing.
