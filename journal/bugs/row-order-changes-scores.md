# In a sampled dataset, the order of the rows changed the scores

**Found by** an independent test of determinism.

**Symptom.** Sorting 620,000 cells by label changed `match_score` by up to 0.008, and `match_label_score` by up to 0.019.

**Cause.** The cells outside the sample were stored in input order within their meta-cell, and three statistics sample by stored position. Above 100,000 cells, the landmarks of imputed genes
sampled the input order itself.

**Fix.** Those cells are stored by hash and donor. New releases of genes sample the stored order, and stored ones keep their values.

**Tests.** `test_thread_count_blocks_and_row_order_change_no_metacell`, and `tests/releases/test_row_order.py`.

**Cost.** A sampled dataset gets another digest, and its preparation sorts the other cells twice. Earlier datasets keep their order until they are prepared again.
