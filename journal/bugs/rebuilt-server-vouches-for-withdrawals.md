# A rebuilt server vouched for withdrawals

- **Found by** three independent tests, of the core, the requests and restores.
- **Symptom.** A restored site matched 722 cells of a withdrawn donor.
- **Cause.** A directory without an anchor file was taken for one that had lost nothing. A snapshot looked the same.
- **Fix.** A server vouches only for what its process has received from a site that had caught up. A site that was
  restored or copied needs such servers or its steward.
- **Test.** `test_restored_site_needs_its_steward_if_two_servers_were_replaced_too` in `tests/server/test_catch_up.py`.
- **Cost.** A site that has lost all three directories needs `confirm-withdrawals` if two of its servers restart before
  it returns.
