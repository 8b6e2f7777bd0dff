# The list of withdrawals named a donor who never withdrew

**Found by** an independent test of upgrades.

**Symptom.** Two overlapping datasets numbered their donors differently. `site confirm-withdrawals` listed the requested id with
both, and repeating the list after the upgrade erased another person.

**Cause.** It printed a tombstone's `donor`, the id in the requested dataset, with `dataset_name`, the covered one. So did the
refusal of `site prepare`, for a tombstone of 0.3.0.

**Fix.** Both name the requested dataset, and only if a tombstone of that dataset has the id. The tombstones and the audit log
of 0.3.0 lack the request, but the oldest tombstone of an id is that of the requested dataset. The list says "unknown dataset"
for those of other datasets. A withdrawal that a restored site repeated from a server's token is listed with the id to which
the token resolved, because the request is lost.

**Test.** `tests/site/governance/test_withdrawal_list.py`.
