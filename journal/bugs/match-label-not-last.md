# `match_label` was not the column that was transferred last

- **Found by** independent tests of the clients and of clock steps.
- **Symptom.** After transfers of the columns A, B and A, `match_label` held B. After the receiver's clock had stepped
  back between A and B, it held A.
- **Cause.** `received_at` orders the columns, but rose only within one request, and only if its content changed.
- **Fix.** A delivery of labels gets a time above those of the run's other columns, unless it is the last one already
  and unchanged. A first fix kept the order in a separate field, so that no backup became outdated; an independent test
  showed that a restore then reverted `match_label` in silence.
- **Test.** `tests/site/storage/test_release_order.py`.
- **Cost.** After a restore from before such a repetition, the transfer has to be repeated.
