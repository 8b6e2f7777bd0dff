# An exclusion hides half of a corrected swap from the withdrawal

**Kind:** LEAK.

**Promise.** After `--reassign-donors`, "each stored cell that the source has then belongs to the person whom the source
names" (`docs/persons.md`), and a withdrawal erases it.

**Steps.**

1. Prepare a source with `--exclude consent=no`, in which P1 and P2 are swapped. Complete a run.
2. P2 withdraws. Correct the ids in the source, and set the consent of P2 to `no`.
3. Prepare it with `--reassign-donors`, which prints that the cells of P2 now belong to P1.
4. Withdraw P2. The command refuses `--dataset`, and exits with 0 for the `--cohort` that it advises.

Nothing is erased. The run still exports all 417 cells of P2, which stay attributed to P1. The steward cannot repeat the
correction without the exclusion, because exclusions now belong to the name.

**Cause.** `plan_import` in `site/commands/plans.py` passes the source to `DonorAdmission.examine_source` after its
exclusions. The excluded rows are never joined, so `reassign_cells` sees no reason to move the stored cells of P1. It does not
make them a pool either, although the source shows that none of its P1's cells are among them.

**Control.** With the consent of P2 unchanged, the withdrawal erases these cells.
