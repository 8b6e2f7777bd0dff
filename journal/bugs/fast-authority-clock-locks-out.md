# A list from a CA with a fast clock locked out every node

- **Found by** an independent test of operations.
- **Symptom.** After `install-crl`, the server refused all peers.
- **Cause.** OpenSSL refuses every peer under a list that is not yet valid.
- **Fix.** A list is valid from the start of the CA's own validity.
- **Tests.** `test_list_of_an_authority_with_a_fast_clock_locks_no_other_node_out` in `tests/transport/test_revocations.py`.
- **Cost.** None.
