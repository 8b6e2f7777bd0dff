# `match_label` was not the column that was transferred last

- **Found by** an independent test of the clients.
- **Symptom.** After transfers of the columns A, B and A, `match_label` held B.
- **Cause.** A repetition with equal content keeps `received_at`, so that it outdates no backup, and the order used that
  field.
- **Fix.** A release of labels also stores `delivered_at`, which exceeds that of the others and orders the columns.
  Earlier releases ignore the field.
- **Test.** `tests/site/storage/test_release_order.py`.
