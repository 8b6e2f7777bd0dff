# A stopped site exported the donor of a killed withdrawal

**Found by.** An independent test of access control.

**Symptom.** After a kill between two tombstones, the second dataset exported all of the donor's cells.

**Cause.** Exports did not look for pending requests.

**Fix.** Exports and messages use one check for pending, deferred and undecided searches.

**Test.** `test_pending_request_stops_exports_and_messages_of_every_dataset` in
`tests/site/governance/test_withdrawal.py`.
