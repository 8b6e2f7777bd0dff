# A repeated submit made an old run the newest

- **Found by** an independent check of clients' requests under load.
- **Symptom.** With four servers, one run moved ahead of 23 later ones in `run list`, for good.
- **Cause.** The repetition reached a server that lacked the record and had just started. Until a site reported, that server took
  itself for the only one, and assigned a logical time. The original had none, so the merge kept the new one.
- **Fix.** The server decides after its last wait for the sites. It assigns no logical time if they have reported more than three
  servers, or the run itself.
- **Rejected.** A merge of the minimum `sort_time` would erase the logical time with each copy from a site of 0.3.0, which drops
  the field. Keeping that of the earliest `submitted_at` would let a repetition at a server with a slow clock erase it.
- **Test.** `test_repeated_submit_to_a_starting_server_keeps_the_order_of_four_servers` in `tests/simulator/cluster/test_clock_spike.py`.
- **Cost.** One more read of the ledger for each submit, with up to three servers.
