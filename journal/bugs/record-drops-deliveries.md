# A record's merge dropped deliveries and notices

- **Found by** an independent test of the guards.
- **Symptom.** After 4,096 gene requests, a run's record had lost its label deliveries, and no site could export the
  atlas. Over 1,024 withdrawals would have displaced notices likewise.
- **Cause.** The merges kept the first entries in sorted order.
- **Fix.** No merge drops an entry. The receiver refuses a new request after 1,024 of one kind, and a site names at most
  500 withdrawals in a record; its servers hold all of them. A site lists the lost deliveries again when it starts.
- **Tests.** `tests/site/daemon/test_delivery_limit.py`, and `test_many_withdrawals_displace_no_notice` in
  `tests/site/daemon/test_notice_signatures.py`.
- **Cost.** A node of 0.5.0 cannot decode a repaired record with over 4,096 deliveries.
