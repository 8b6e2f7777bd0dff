# A silent site counted for an answer

- **Found by** a review of the documented limits, an independent check of recorded requests and an independent test of
  disk and clock faults.
- **Symptom.** A status lacked a cancellation for 3 s after a cut. After a server's suspension, or with its disk frozen,
  an ended run was unfinished for much longer.
- **Cause.** A recent heartbeat made a site a witness.
- **Fix.** Every read merges the record with the sites anew, and a list pulls them anew unless all servers answer.
- **Test.** `ask_a_server_whose_sites_have_just_gone_silent` and `fail_to_store_a_record` in
  `tests/simulator/cluster/test_safeguards.py`.
- **Cost.** One round trip to the sites for each status, and up to 3 s while one is silent.
