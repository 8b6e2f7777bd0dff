# An edit of one batch drops another batch with the same cell names

**Kind:** LOSS, a regression from 0.5.0.

**Promise.** Only the steward replaces or detaches a batch (`journal/persons-corrections.md`). After a change of
annotations, repeating `site prepare` keeps the cells, and earlier runs transfer the new labels (`docs/cell-store.md`).

**Steps.**

1. Prepare the first visit of nine donors, whose cells are named `P1_1`, `P1_2` and so on.
2. Add their second visit and three new donors, named in the same way. As the refusal advises, pass `--unrelated-to` with the
   dataset's name. Release 0.5.0 adds this batch too.
3. Add an annotation column to the second file, and repeat `site prepare` for it.

The command exits with 0, and the current version has 2,600 instead of 4,400 cells. No line says that the first batch is gone,
because no donor is. Both earlier versions also refuse the column `label`, which nobody has edited. The same happens
after an upgrade to two batches that 0.5.0 has stored.

**Cause.** `_VersionJoiner._join_batch` in `site/donors/joins.py` decides for each batch alone. It joins the first batch by
names and donors, although the path and all values show that the source is the second one. That batch's `name_prefix` also
records that the equal names are other cells. `insert_batch` replaces both, and `update_version` compares the labels of
unrelated cells. `docs/cell-store.md` lists "most cell names and donors" as a reason for a replacement, but the steward has
already denied it for these two files, and `--unrelated-to` lasts for one command.

**Control.** With other cell names in the second visit, or with 0.5.0, both batches stay.
